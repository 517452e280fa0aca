// Package snapshot has the jobs that write tables at one timestamp to a place outside the cluster, or bring them back:
// backups, restores and exports. Packages backup and export have the formats of their files.
// Start reading at backup.go.
//
// # How each differs from an import
//
//   - BACKUP, EXPORT: nothing is claimed or loaded. A durable pin holds one snapshot, a replica of each shard writes
//     its rows, and the catalog keeps which shards are done. An incremental backup reads only the runs and blocks that
//     have newer versions than the last.
//   - RESTORE: each table is made under a hidden name, and filled by an import whose tasks read the backup's pages. One
//     write names them all.
//
// Once a backup or an export is writing its last file, it can no longer be cancelled. If the store takes that file and
// then fails, the job fails, and its node tries for ten minutes to remove that file. For a backup, so does the next
// BACKUP, SHOW BACKUPS or DROP BACKUPS at the place: see fence.Leftover.
//
// RESTORE CLUSTER warns if the backup had more shards or replicas than it can set. If another account has taken a
// role's name, the role's restored members get its privileges from the backup as their own. A restored label attaches
// to a job with a new id.
package snapshot
