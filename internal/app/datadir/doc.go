// Package datadir guards a member's data folder: one process at a time, one
// member for good, and only a format that this binary knows.
//
// # What else is stored
//
// Beside the rows, a cluster stores these. docs/storage-format.md says which files may be deleted.
//
//   - Job plans: in the catalog, up to 128 MiB compressed. Those from before 0.8.0 are not read: the upgrade ends their
//     jobs.
//   - The catalog's checksums: etcd's bucket bulkhead_checksums, added at a meta's first start.
//   - store/data/WATERMARKS, store/raft/log/WATERMARKS: the synced length and CRC of Pebble's MANIFEST and logs, since
//     Pebble takes damage there for the file's end. A power cut can lose their last seconds.
//   - Old labels and listings: beyond a table's last 110,000 of each, only the name and the job's id, in up to 4,096
//     keys under archive/ in the catalog. A label moves on to the table's ledger once its job cannot be undone.
//   - Raft entries: until every replica has them. One that is 256 MiB or 5 minutes behind gets a snapshot.
package datadir
