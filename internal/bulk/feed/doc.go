// Package feed runs changefeeds. Each step of one is an export of the net change between two snapshots of its table.
//
// A step is written under names that no other attempt uses, and then decided by one write to the catalog, which only the
// feed's owner can make. Its marker comes last, and follows from that decision alone. So whatever a node writes late
// is either a file that no marker lists, or the marker that is already there.
// Start reading at feed.go.
//
// # A step
//
// A step is no job. An idle feed only takes a timestamp, which tells of commits and loads, and asks the shards once a
// minute.
//
//   - Plan (owner). Take a snapshot, and stop it short of the table's end. A durable pin holds the last one, and
//     follows the table through rewrites.
//   - Compare (a replica of each shard). Find the keys that were written since, as an incremental backup does, and
//     leave out those whose rows are as they were. After a migration, compare all rows.
//   - Write (owner, replicas). A shard sends a few changes to the owner, which puts all into one file, and writes more
//     by itself. Each try has its own names.
//   - Decide (catalog). One fenced write records the files and moves the pin.
//   - Mark (owner). Write _SUCCESS, which follows from that record alone. So a late one is the same.
//
// A step after a rewrite, or after a column was dropped or renamed, reads the whole table. If the table is rewritten
// while a value that an export refuses stops the feed, the next step does not ignore that migration. A change of the
// primary key includes its columns' names, and any change of type that could alter or respell a value.
package feed
