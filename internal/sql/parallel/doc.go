// Package parallel runs the large parts of queries on all nodes: scans, joins, groupings, windows and sorts.
//
// The gateway cuts a plan into stages (execution.go), and runs them one after another. In a stage, each node takes its
// share of the input through the same steps, a batch of columns at a time (task.go), and keeps the result in buckets,
// by the hash of the keys that the next stage needs together (output.go). That stage pulls its buckets from all nodes.
// So nothing waits for a consumer, every size is known before the next choice is made, and whatever outgrows its memory
// is split into more buckets on the disk. No table is read twice.
//
// Each stage must read exactly as many rows as the last one wrote. If a node is lost, the plan starts again.
// If a node cannot do something, as when an expression fails, the error is fault.Unsupported, and no row has been
// given yet. The caller then runs its own operators, which are the definition of what a plan means.
//
// # When a query counts as large
//
// A query counts as large once the client's node has read, or expects to read, 30,000 rows and 1/200 of its tables, or
// has run out of memory. A lookup counts as 200 rows, or 1,000 if it asks every node. The nodes then scan each table
// once. They send a side of a join to all nodes if it proves small, and otherwise exchange both sides.
//
// An index read of over 4,096 rows and 1/300 of the table becomes a scan. A sum of up to 100,000 DOUBLEs is left to the
// client's node, which adds them in MySQL's order.
//
// # Results that depend on order
//
// Some results depend on the order of rows, such as those of LIMIT, windows, GROUP_CONCAT and sums of DOUBLEs. A
// statement sees only one such order. The functions of one window settle ties alike. The client's node keeps the rows
// of such a common table if it is used twice, and of such a subquery outside WHERE and ON. It runs a correlated one by
// itself if that is a key of GROUP BY or DISTINCT.
//
// A GROUP BY or DISTINCT over case-insensitive text counts as such a table, since it may pick any spelling.
//
// # Joins on the client's node
//
// Such a join looks up each row, and after 128 lookups tries a hash table of up to 2 million rows. One with FOR UPDATE
// or FOR SHARE never does. A join after a lock, or under SERIALIZABLE, tries after 1,024 lookups, for a table of up to
// eight rows a lookup. It has then read all of that table with a lock.
package parallel
