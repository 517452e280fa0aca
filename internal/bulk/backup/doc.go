// Package backup reads and writes the files of a backup. They are a released format:
// never remove or rename a field, and let the absence of a new one mean what it did before.
//
// # Versions
//
// This is format 4. Format 3 had no views or standing tasks, and fewer types. The rows of format 2 had no provenance,
// and format 1 had only full backups. test/backup/testdata has a backup of each format, which every release must restore.
//
// Each attempt gives its files new names, so a backup's folder may have some that nothing refers to. The key ids/ID is
// created only if absent. On a store that ignores If-None-Match, two backups may share an id, but their random tokens
// keep them apart.
//
// # The manifest
//
// A JSON object with format, backup_id, taken_at, kind, scope, rows, bytes, a reference to the contents, and a sum. An
// incremental backup also has base, the token of the backup that it follows. A reference is a file's name, size and
// sum. The manifest's own sum is the XXH3-64 of its other values in that order, with the time in Unix microseconds,
// joined by spaces and ended by a line feed.
//
// # Files of frames
//
// Every other file is a series of frames. Numbers are big-endian.
//
//	length (4) | length, inverted (4) | sum (8) | bytes
//
// The sum is the XXH3-64 of the bytes, seeded with the previous frame's sum, or with 0. The last one is the file's.
// Records are CBOR maps, with the field names of the Go types.
//
//   - contents-…: joined, one Contents. The snapshot, the chain with a sum of each of its folders' listings, the
//     databases and their views, a reference to each table's record, and for a cluster its accounts, settings and standing tasks.
//   - table-…: joined, one Table. The definition as the catalog has it, the next AUTO_INCREMENT value, references to
//     the files below, and to the records of the Earlier backups that it builds on.
//   - shard-…: each a page. Rows of one shard in key order, with no table id or version. A file is about 2 to 128 MiB.
//     Its reference has the rows' count and digest (verify.Hasher.Rows), their first and last key, and their number of
//     fields. One that Deletes has only keys.
//   - labels-…: each a list of jobs. The jobs that labels attach to.
//   - history-…: each a list of the ledger's records, or before 0.8.0 of digests. The files and labels that the table
//     has loaded. A new file begins after 128 MiB.
//
// Indexes are not stored. A restore keeps each row's origin and first key, makes its ticket 0, and gives hidden keys
// new values.
//
// # Chains
//
// An incremental backup has each key whose newest version its snapshot sees and its base's does not: the row, or the
// key alone if the row is gone. A table's Earlier records come oldest first, and the first has all rows. Of the entries
// with one key, the newest backup's counts. Older rows lack the columns that were added since, and read as the
// definition's Backfill, or as what its Generated expression gives. Labels and history add to those of the files that
// the record lists as earlier.
//
// They are written whole again after an undo, a job that began again, an UPDATE that gave loaded rows other keys, or
// once the table was emptied. A restore cuts each shard's keys into ranges, and merges the files of each range, eight
// backups at a time.
package backup
