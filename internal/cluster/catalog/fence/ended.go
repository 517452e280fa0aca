package fence

import (
	"cmp"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A job's Finished is taken before the write that publishes it, and that write gets its Moment afterwards. So the
// write leaves an entry in the log of the past, by which the time of its Moment can be found.

// End names the end of a job that has changed a table. The members of a tick have its end. Finished is in Unix microseconds.
type End struct {
	Table    schema.TableID
	Job      uint64
	Finished int64
}

// End reports whether the job has one.
func (j Job) End() (End, bool) {
	return End{j.Table, cmp.Or(j.Group, j.ID), j.Finished.UnixMicro()}, j.State == Succeeded
}

func (e End) key() string {
	return tables.LogPrefix + "ended/" + kv.Number(e.Table) + "/" + kv.Number(e.Job)
}

func logEnd(tx *kv.Tx, job Job) {
	if end, ok := job.End(); ok && (job.Claimed || job.Kind == Restore || job.Kind == Create) {
		tx.Put(end.key(), true)
		tables.StampSchema(tx) // only such a write is sure of a Moment
	}
}

// SeenFrom returns the first timestamp that sees what the job did, or 0 if it changed no table or that time is not kept.
func (e End) SeenFrom(tx *kv.Tx) mvcc.Timestamp { return mvcc.At(tx.WrittenAt(e.key()), 0) }
