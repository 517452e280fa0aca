package catalog

import (
	"context"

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
