package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

func noDeadline() time.Time { return time.Time{} }

// BeginStep waits for an index build's turn, and returns the job with the version of its next step.
func (c *Catalog) BeginStep(ctx context.Context, job Job, step fence.Step) (Job, error) {
	var got fence.Claimed
	err := c.takeTurn(ctx, noDeadline, nil, func() (*order.Blocker, error) {
		revision, err := c.commit(ctx, func(tx *kv.Tx) (err error) {
			got, err = fence.BeginStep(tx, job.Hold(), job.Version, step, time.Now())
			return err
		})
		got.Job.FillVersion(revision)
		return got.Blocker, err
	})
	if err != nil {
		return job, err
	}
	return got.Job, c.keepAllSeen(ctx)
}

// BeginNextSlice returns the job with a version for the slice after the present one, if it can have that at once.
func (c *Catalog) BeginNextSlice(ctx context.Context, job Job, until int) (Job, error) {
	next, err := result(ctx, c, func(tx *kv.Tx) (Job, error) {
		return fence.BeginNextSlice(tx, job.Hold(), job.Version, until)
	})
	if err != nil {
		return job, err
	}
	return next, nil
}

// CommitSlice keeps the slice that the job has staged and verified, and returns the job as it is then.
func (c *Catalog) CommitSlice(ctx context.Context, job Job, slice fence.StagedSlice) (Job, error) {
	next, err := result(ctx, c, func(tx *kv.Tx) (Job, error) { return fence.CommitSlice(tx, job.Hold(), job.Version, slice) })
	if err != nil {
		return job, err
	}
	return next, nil
}

// SaveCheckpoint replaces what a job has noted of its work, for a coordinator that takes over.
func (c *Catalog) SaveCheckpoint(ctx context.Context, hold Hold, checkpoint any) error {
	encoded, err := wire.Marshal(checkpoint)
	if err != nil {
		return err
	}
	return c.saveBlob(ctx, hold, fence.CheckpointBlob, encoded)
}

// Checkpoint decodes a job's checkpoint, if it has one.
func (c *Catalog) Checkpoint(ctx context.Context, job uint64, into any) error {
	encoded, err := c.readBlob(ctx, fence.Blob{Job: job, Name: fence.CheckpointBlob})
	if encoded == nil {
		return err
	}
	return wire.Unmarshal(encoded, into)
}

// QueueToPublish waits until an index build may make its indexes readable.
func (c *Catalog) QueueToPublish(ctx context.Context, hold Hold) error {
	return c.takeTurn(ctx, noDeadline, nil, func() (*order.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (*order.Blocker, error) { return fence.QueueToPublish(tx, hold, time.Now()) })
	})
}

// Pause stops an index build, whoever runs it. It is fault.BadInput for a job that has ended, or that holds its table.
func (c *Catalog) Pause(ctx context.Context, job uint64) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return fence.Pause(tx, job, time.Now()) }))
}

// Resume undoes Pause.
func (c *Catalog) Resume(ctx context.Context, job uint64) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return fence.Resume(tx, job) }))
}

// DormantHeir returns the one that this node knows to have reserved a table.
func (c *Catalog) DormantHeir(table schema.TableID) (heir Job, found bool) {
	jobs, _ := c.Unsettled()
	for _, job := range jobs {
		if job.Dormant && !job.Ended() && job.Table == table {
			return *job, true
		}
	}
	return Job{}, false
}

// DisplaceHeir is fence.Displace for a write. It asks the metas only if this node knows of a dormant heir.
func (c *Catalog) DisplaceHeir(ctx context.Context, table schema.TableID) (tried bool) {
	if _, found := c.DormantHeir(table); !found {
		return false
	}
	_ = c.update(ctx, func(tx *kv.Tx) error { // the write's next try will ask again
		fence.Displace(tx, table, "a write", time.Now())
		return nil
	})
	return true
}

// GiveWay is fence.GiveWay. The job's coordinator then finds it as it would one that is handed over.
func (c *Catalog) GiveWay(ctx context.Context, hold Hold) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.GiveWay(tx, hold) })
}
