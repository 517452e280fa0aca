// Package shard is the replicated state machine of a node's shards: versioned
// keys, Percolator's locks and records, and prepared loads, in one Pebble store.
// It has no clock, socket or background work, and touches files only through the
// store's vfs.FS, so a simulation can drive it. What it cannot decide alone it
// reports as Blocked.
//
// # Retiring rows
//
// Every entry of every index holds its row's primary key. So a load removes a range of rows by a retirement: intervals
// of that key's first field, and the version at which its job read the table. Each shard keeps one record for each
// index, among its state, and the rows' has the job's condition for CHECK TABLE. An entry that is no newer and lies in
// an interval then reads as a tombstone, whether a load, an index build or a statement wrote it. Earlier snapshots
// still see it.
//
// A reader leaves out the runs whose bounds lie within one interval, and decodes one more column of those that reach
// into one. Once every reader sees the retirement, each replica drops the former unread and masks the latter. It then
// reads the index's plain entries, deletes those that are retired, and forgets the record.
//
// # Removing rows
//
// Rows that are not retired get deletions. A run whose file number has its top bit set holds deletions. Each ends the
// older versions of its key, and comes before an entry that the same job adds. A row's deletion holds its indexed
// columns, and NULL for the rest. The deletions of small loads are unpacked into tombstones, and their run then only
// lists what to purge. Once every reader sees them, each replica purges what they cover, checks that by count and
// digest, and then drops the deletions. A run that loses all its entries is dropped. In any other the entries are only
// masked.
//
// Collecting an old version also masks it, if its run has 32,768 entries or more and no page of it has changed.
// Otherwise the page is rewritten, and a shard's runs are compacted once a tenth of their bytes are such pages. A run
// with masks is rewritten later:
//
//   - Over a sixth of an index's bytes on a shard are masked: those that have lost the largest share.
//   - A run has lost over seven eighths of its entries: that run.
//   - The index takes at most 8 MiB on the shard: those with over a thirty-second of their entries masked.
//   - 61% of erase_deleted_seconds, 17 days by default, have passed since a run first lost an entry. If that was by a
//     rewritten page, a restart also ends the wait: that run.
//
// A purge reads all of an index's union filters, so steady expiry is purged every fourth night. That is, large
// deletions wait for up to three more, and for at most a seventh of erase_deleted_seconds since the last purge, if
// eight runs overlap and the deletions are under a sixteenth of the index. In each quarter of erase_deleted_seconds, a
// node also compacts every file that may still hold deleted records, cuts its shards' logs, and has Pebble begin new
// write-ahead logs and a new MANIFEST.
//
// Retired rows are masked every fourth night in the same way, by a clock of their own, if the runs that have them among
// others hold over half a million entries.
//
// A run that goes whole needs no room. Masks, and the copy of a run that is at least half masked, may take the room that
// jobs must leave, so a disk that is too full for jobs can free itself.
//
// # Merging
//
// Each replica merges runs by itself, with no log entry, and a node merges up to four indexes at once. A load has
// settled once garbage is collected up to a later load of that index, which takes version_retention_seconds. No reader
// can then tell its versions apart, so a merged run has one. Loads that come faster than they settle are merged too,
// and each page then has the version of each entry. Small ones are merged each second, through the memtable, and wait
// for no other merge. If such loads share a key, its older versions become plain entries.
//
// While small imports keep coming, disk space is given back only every 30 seconds. While a job or CHECK TABLE keeps a
// node busy, merges of over half a million entries wait, unless more than 48 large runs overlap in one of its indexes.
// One that has begun waits for at most 30 minutes.
//
// The nights of a unique index or a primary key are never merged, since a union filter names the night of a key. So a
// scan of a range of such an index opens a page of each. That holds for a load of at least 32,768 entries and a 128th
// of the index on its shard, so a table that keeps more nights than that merges them all. A node of under 600 MiB keeps
// fewer nights of rows apart.
//
// A merge's result is a window if it has a thirty-second of its index. Later loads are not merged into it, so rows that
// expire by age empty one window after another.
//
//   - Eight settled loads since the newest window overlap, and together are eight times their largest: they are merged.
//     If more wait, the oldest go first, so that the window stays short.
//   - Four neighbouring windows of like size overlap, in an index that is not unique: they are merged, since no filter
//     spares a read any of them. A year is so rewritten 2.3 times.
//   - More than 14 windows overlap: up to 16 neighbours in time are merged, or eight if the index has masks, but not
//     the oldest. A year of like nights is so rewritten 1.9 times.
//   - Settled loads of under 32,768 entries together are eight times their largest: they are merged, to save files.
//   - More than 24 settled loads overlap: as many loads of like size are merged.
//   - Of the loads that have not settled, more than 16 overlap, or more than 64 have under 32,768 entries: some of like
//     size are merged, with their versions, and at most 17 large ones. A day of 50,000 like batches is so rewritten 5.1
//     times.
//   - More than 48 large runs overlap while a long rewrite is under way: the oldest of the other loads are merged
//     between its slices.
//   - More than four runs overlap among the loads that have deletions and under 32,768 entries: they are unpacked into
//     plain entries.
//   - More than 16 runs overlap among all loads that have deletions: the smallest load is unpacked, unless it has over
//     a million entries. Such loads slow reads until they are purged.
//   - More than 64 unpacked loads have lists of deletions: some of the lists are merged. Each then waits for its newest
//     deletion, which takes up to one more retention time.
//   - A run has lost over half its entries: it is unpacked.
//
// A page that is shrunk in its place is first read back, and compared with the old one by count and digest. A merge's
// copy is checked in the same way, and stored 16 MiB at a time, and the old runs go last. One that a restart cuts short
// is merged with its sources again. So a merge needs room for one shard's part of one index, and unpacking for three
// times that, or more if its first slice says so. A node without the room keeps the runs, and logs a warning.
//
// # The budget of upkeep
//
// An idle node merges, purges, filters and compacts at full speed. Beside statements or jobs all of that shares a fifth
// of each core, and cutting dead files out of the store holds up writes for at most a fifth of the time. The share
// rises evenly to the whole as upkeep falls behind, by the worst of these:
//
//   - Overlapping runs in one index, apart from the unmerged nights that a filter covers: from 32 to 64.
//   - The depth of flushed files at which Pebble begins to compact: from twice to four times.
//   - The disk's room, against the store's size: from a quarter to none.
package shard
