package catalog

import (
	"context"
	"slices"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// LabelsAt returns the jobs that had loaded a table's labels as of a timestamp that the safe point has not passed.
func (c *Catalog) LabelsAt(ctx context.Context, at mvcc.Timestamp, table schema.TableID) (jobs map[string]uint64, err error) {
	err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { jobs = fence.Labels(tx, table) })
	return jobs, err
}

// JobsAt is fence.JobsByID as of a timestamp that the safe point has not passed. No job has the id 0.
func (c *Catalog) JobsAt(ctx context.Context, at mvcc.Timestamp, ids []uint64) (jobs map[uint64]Job, err error) {
	if ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id == 0 }); len(ids) > 0 {
		err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { jobs = fence.JobsByID(tx, ids) })
	}
	return jobs, err
}
