package catalog

import (
	"context"
	"crypto/rand"
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// Sharers lists, linearizably, the jobs that share a table.
func (c *Catalog) Sharers(ctx context.Context, table schema.TableID) ([]uint64, error) {
	return rehearsedResult(ctx, c, func(tx *kv.Tx) ([]uint64, error) { return fence.Sharers(tx, table), nil })
}

// Contend lets those of a sharer's rivals go first that must, and waits until they have left the table. It reports
// whether the job must look for rivals again: after a wait, and if one had left since the job met it.
// The wait is fault.LockWait after the limit, unless that is 0.
func (c *Catalog) Contend(ctx context.Context, hold Hold, rivals []uint64, limit time.Duration) (again bool, err error) {
	var job Job
	var left []uint64
	err = c.update(ctx, func(tx *kv.Tx) (err error) {
		job, left, err = fence.Contend(tx, hold, rivals)
		return err
	})
	if err != nil || len(job.Rivals) == 0 {
		return len(left) > 0, err
	}
	var deadline time.Time
	if limit > 0 {
		deadline = time.Now().Add(limit)
	}
	return true, c.takeTurn(ctx, func() time.Time { return deadline }, nil, func() (*fence.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (*fence.Blocker, error) { return fence.Outwait(tx, hold) })
	})
}

// OpenGroup is fence.OpenGroup, and returns the job with its Version.
func (c *Catalog) OpenGroup(ctx context.Context, member Hold, coordinator placement.NodeID) (group Job, _ error) {
	token := rand.Text()
	revision, err := c.commitThrough(ctx, &prefetcher{Catalog: c, insists: true}, func(tx *kv.Tx) (err error) {
		group, err = fence.OpenGroup(tx, token, member, coordinator, time.Now())
		return err
	})
	if err != nil {
		return Job{}, err
	}
	group.FillVersion(revision)
	return group, c.keepAllSeen(ctx)
}
