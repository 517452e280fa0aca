// Package compat says which cluster versions this binary works with.
//
// A cluster version names everything that members must agree on: the layout of their folders, the catalog's
// records, the commands in shards' logs and the calls between them. The catalog holds the active version.
// Every member behaves as that version, so nothing is written that another member cannot read.
//
// A release that adds a command, a field or a format raises Newest and leaves Oldest at its predecessor's Newest.
// It always reads the new thing, and writes it only once Active allows: a field gets a tag that Permit goes by, and a
// format or a rule another of its Steps. Replicas learn of a version at different moments, so what a log entry does
// must follow from the entry alone. test/upgrade builds such a release.
//
// # What each version adds
//
//   - Version 1 (0.1.0): plain entries.
//   - Version 2 (0.2.0, 0.3.0): runs.
//   - Version 3 (0.4.0): runs of deletions.
//   - Version 4 (0.5.0): joint changes of members in shards' logs. In the catalog: which weights a column's keys hold,
//     whether its default was dropped, a job's collation, sql_mode, variables, account and stalls, a node's starts and
//     how far its logs have come, what a named lock waits for, and receipts-from. In a table's loaded files: the job
//     that a reload displaced, where a copy's parts begin and came from, and notes of renumbering.
//   - Version 5 (0.6.0): the records below.
//   - Version 6 (0.7.0): a table's identity across restores, the jobs that are closing it, and whether a load generated
//     keys. Keys for a table's newest sharers. More records of loaded files. The names of the tables of a very large
//     restore, apart from their records. A job's mark that it is committing, and its end in the log of the past. A
//     loss's broken constraints, and when it was mended. In a plan: a copy's overlap, what a query read, LOAD DATA's
//     variables, the sums of its file, an undo's count of columns, a lake's nested fields, and whether its input is an
//     export or has a column list.
//   - Version 7 (0.8.0): each row's origin, ticket and first key, which upgrade finish adds to every table. Jobs'
//     tickets, the queue of those, and a condition's line. The ledger of files. Retirements. The setting
//     opaque_etag_buckets. In a plan: its origins and ticket, a lake's id, the ledger's verdict, and the new options of
//     dialects.
//   - Version 8 (0.9.0): views, standing tasks, and the databases of temporary tables. Imports that amend rows, and
//     their drafts of partial rows. Imports' bad rows. A retirement's reason. The global values of three session
//     variables. BIT, FLOAT(M,D), and the collations of utf8mb3 and ascii. In a plan: an object store's profile,
//     an export's past time, and what a copy spares or an undo looks for. The past that a short disk has given up. A
//     table's predecessors under its name. In the ledger: a file's traits, ending and shape, and the rows that a
//     correction met. The index of labels by job, which earlier members ignore. The tables whose rows a query gave to
//     another, and the files that it inherits. A job's WHERE, and the keys that it overwrote or left to later imports.
//     A table's last ticket. Which expressions and unique indexes this version has made. A node's marks that it is
//     crowded or overtaxed. A draft that is only sorted. The calls that date an arrival, and that relay a hot key's
//     reads. The metas' terms, and the names that tables have vacated. A table's marks that its rows were renumbered or
//     put back. Old labels in the ledger, paged reads, and what failed backups have left.
//
// Version 5 adds:
//
//   - Loads that share a table: their sharers, rivals and second version, the jobs that a load overtook, and ticks with
//     each member's ticket. On each shard, their inline files and markers of those that have ended.
//   - Imports: SET, WHERE and the count of filtered rows. A table's loaded files by digest, with the WHERE under which
//     each was loaded. The partners and offers of an import of several tables.
//   - Index builds: slices, whose versions are no load's, and the unfinished indexes in a prewrite. A build's
//     reservation, cursor, checkpoint, pause and heir. A table's unproven constraints.
//   - Rewrites: the jobs and their passes, whose inline files may hold deletions, a table's former ids, and the table
//     that a backfill replaced.
//   - Other jobs: those for UPDATE, INSERT … SELECT, undo, backup, restore and export. A job's parent, and a restore's
//     hidden tables. In a plan, the kinds of task and a secret seed.
//   - Tables: the shard count, sources, former names, last import and time of restore.
//   - The past: the retention clock, tables' safe points, durable pins, the log of tables' past states and loads, the
//     times of commits, and the last backup to each place.
//   - Shards: markers of runs that are stored but not yet linked, and the version that a prewrite follows. Each table's
//     last commit, safe point and garbage queue. The old shared queue is split at the first start.
//   - Runs: bounds, periods, masks and the versions of entries.
//   - The cluster: its version, the list of metas, and the numbers of replicas and shards. A node's zone, boot id,
//     processors, room and newest version. Salted passwords ($B$…).
//   - Recovery: losses, disputes, each node's cutoffs, and the shards that have each table's last load.
package compat
