// Package schema describes tables, and the changes that migrations make to them.
// A Table that has been shared is never modified: change a Clone.
//
// # Provenance
//
// From format 7, every table has three hidden columns (internal/data/schema/provenance.go). They follow the columns
// that it had when it got them. SQL, dumps and exports never show them, and they count towards no limit. Digests cover
// them as they do any column.
//
//   - origin: which import or INSERT made the row. Set by: an import of files, and any INSERT. Kept by: UPDATE, FROM
//     TABLE, rewrites, restores and UNDO. A row that replaces another takes that one's.
//   - ticket: the place in the table's order of the import that last brought it, or 0. Set by: every import, FROM TABLE
//     too. A restore makes it 0. Kept by: UPDATE, REPLACE, rewrites and UNDO.
//   - first key: the primary key that it first had, without the prefix. It is NULL while the row has that key. Set by:
//     whatever gives the row another key. Kept by: as origin.
//
// The origin and the first key together tell a row from all others. An origin is one of these, where S is a number
// below 2^61 that is hashed from the cluster's id:
//
//   - The table's identity: those from before format 7. They end before the three columns, so the upgrade rewrites
//     none.
//   - S + job id × 2^21: an import's, if its input gives their primary key.
//   - The same + the file's number in the job: an import's other rows, and all of one with on_duplicate.
//   - 2^61 + S + a timestamp: those that a transaction has listed in VALUES or LOAD DATA.
//   - 2^62 + S + a timestamp: those that it has made from a query.
//   - 3 × 2^61 + S + a timestamp: the same, if the query may have made them from other rows of their table.
//
// A page holds a constant column once, so the three add 0.15% to the benchmark's table. An origin for each file adds
// about two bytes to a row, and a plain row has 11 more.
package schema
