// Package change has the jobs that change a table's rows by a statement: a DELETE, UPDATE, INSERT ... SELECT or
// CREATE TABLE ... SELECT that is too large for a transaction, and UNDO. Each is a load that lists no files. An UPDATE of
// most of a table is submitted here, but runs as a rewrite: see package migrate. Start reading at delete.go.
//
// # When a statement becomes a job
//
// A DELETE runs as a job only in autocommit. Its size decides, as a sample of one shard shows it:
//
//   - Up to about 10,000 rows: a transaction. In a table of over 256 MiB the limit is 2,000, and it is never less than
//     25 a shard.
//   - Up to about 100,000: a job. If that would wait for its table for half a second, it fails, and the transaction
//     runs instead and keeps its place.
//   - More: a job, which waits its turn.
//
// A transaction becomes a job if it proves too large, or has lost three conflicts with other writes over at least 5 s.
// A job that finds no room runs as a transaction, if it fits.
//
// An UPDATE or INSERT … SELECT runs as a job if it proves too large for a transaction, or if a sample shows over about
// 500,000 rows. So does an UPDATE of over 25 rows a shard that keeps losing. A statement with a join, a subquery or a
// LIMIT becomes one once it has updated or deleted 50,000 rows, but below 100,000 runs as a transaction after all if
// that job would wait.
//
// # How each differs from an import
//
//   - FROM TABLE: the tasks are the source's shards, read at the job's version. The table remembers that snapshot. A
//     RENAME that gives it the source's name freezes the source, and asks its shards for any later commit.
//   - DELETE, replace_where: stretches of rows that all go are retired. A task on each shard finds the others, which
//     become runs of deletions. The claim has writers apply the condition.
//   - UPDATE, INSERT … SELECT: FROM TABLE for the rows that meet a condition, through the statement's expressions. An
//     UPDATE copies into its own table, and removes the same rows as replace_where does.
//   - A statement with any other query: the gateway runs it at one snapshot, and diverts (gateway/divert.go) the rows
//     that it removes and adds to a file. The tasks read that file. The job fails if one of the removed rows has been
//     written since the snapshot.
//   - CREATE TABLE … SELECT: either kind of INSERT fills a hidden table, and one write names it.
//   - UNDO: a task on each shard finds the entries that have the earlier load's version, and compares each with the row
//     before it and the row now. Nothing guards those keys until they are staged, so a write in between fails the job.
//   - on_duplicate: the rows are first staged as a draft, whose keys the shards guard. A second pass compares it with
//     the stored rows, and adds unique entries and deletions. Under 'update' the draft's rows are partial, and that pass
//     lays them over the stored ones, judges them and writes them anew (plan/partial.go, encode/merge.go).
//
// A job with a condition holds its rows against writers from its claim. One with on_duplicate holds them from the end
// of its first build phase, shard by shard.
//
// # UNDO
//
// Where a table generates its primary key or has none, a row that was inserted since and meets the job's condition may
// be a removed row that was put back by hand, so the undo is refused without reload.
//
// Any inserted row counts if the job's rows came from a join or a subquery, if the job is older than 0.8.0, or if its
// condition reads a column that has been dropped.
//
// A later job that skipped rows or files may have relied on the undone one. So its label no longer attaches, and
// skip_loaded may refuse its files. An undone job's AUTO_INCREMENT values stay used.
//
// # Outdated copies
//
// A RENAME is checked whenever a copy, or a copy of it, takes a name that its source has had. A write that meets the
// RENAME either makes it fail or goes to the new table, and in an open transaction gets 1213. The RENAME also fails if
// it cannot tell: after the copy was undone or restored from a backup, or if its source was dropped and is no longer
// kept.
//
// # Jobs from a query
//
// No writer waits until such a job stages its files. The statement runs again if one has changed any of its rows by
// then, or if the schema has changed. So it does if another transaction has locked one of those rows without changing
// it, and what the statement read has changed.
package change
