package catalog

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// LabelsAt visits fence.Labels as of a timestamp that the safe point has not passed. Since is an earlier one, or 0.
func (c *Catalog) LabelsAt(ctx context.Context, at, since mvcc.Timestamp, table schema.TableID, visit func(label string, job uint64) error) error {
	return kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) {
		for label, job := range fence.Labels(tx, table, since.Revision()) {
			tx.Fail(visit(label, job))
		}
	})
}

// ArchivedTables is fence.ArchivedTables.
func (c *Catalog) ArchivedTables(ctx context.Context) ([]schema.TableID, error) {
	return result(ctx, c, func(tx *kv.Tx) ([]schema.TableID, error) { return fence.ArchivedTables(tx), nil })
}

// FinalLabels is fence.FinalLabels.
func (c *Catalog) FinalLabels(ctx context.Context, table schema.TableID, from string) (fence.ArchivePart, error) {
	return result(ctx, c, func(tx *kv.Tx) (fence.ArchivePart, error) { return fence.FinalLabels(tx, table, from), nil })
}

// ReleaseLabels is fence.ReleaseLabels, for labels that are in their table's ledger by now. It waits for the ticks under way.
func (c *Catalog) ReleaseLabels(ctx context.Context, part fence.ArchivePart) error {
	last, err := c.LastJobID(ctx)
	if err != nil {
		return err
	}
	for {
		released, err := result(ctx, c, func(tx *kv.Tx) (bool, error) { return fence.ReleaseLabels(tx, part, last) })
		if released || err != nil {
			return err
		} else if !wait.Sleep(ctx, time.Second/4) {
			return ctx.Err()
		}
	}
}

// JobsAt is fence.JobsByID as of a timestamp that the safe point has not passed. No job has the id 0.
func (c *Catalog) JobsAt(ctx context.Context, at mvcc.Timestamp, ids []uint64) (jobs map[uint64]Job, err error) {
	if ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return id == 0 }); len(ids) > 0 {
		err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { jobs = fence.JobsByID(tx, ids) })
	}
	return jobs, err
}
