package stage

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog"
)

// Publish is step 7, the commit point. It is fault.Conflict if the job must Contend first.
func (c *Pipeline) Publish(ctx context.Context, p catalog.Publication) (err error) {
	defer func() { c.mayHaveRivals = fault.Is(err, fault.Conflict) }()
	c.Progress.Enter(job.PhasePublish)
	defer timeline.Begin(ctx, "publish")()
	testhook.Wait(ctx, "before-publish")
	err = c.commit(ctx, c.Completed(p))
	if errors.Is(context.Cause(ctx), job.ErrPublished) {
		return nil
	}
	return err
}

func (c *Pipeline) commit(ctx context.Context, p catalog.Publication) error {
	if c.Job.IsJoint() {
		return c.Catalog.PublishJointly(ctx, c.Hold, p, c.checkStaged)
	}
	if err := c.checkStaged(ctx); err != nil {
		return err
	}
	return c.Catalog.Publish(ctx, c.Job.Hold(), p)
}

// checkStaged looks for damage to the files since they were verified, which may have been hours ago.
// The job can still fail cleanly, whereas a published load that cannot be linked stops its table.
func (c *Pipeline) checkStaged(ctx context.Context) error {
	if !c.stagedOnDisk {
		return nil
	}
	defer timeline.Begin(ctx, "hash staged files")()
	layout, _ := c.Catalog.Map()
	var shards []int
	for shard := range layout.Shards {
		if c.WithFiles.Has(shard) {
			shards = append(shards, shard)
		}
	}
	for {
		err := c.Store.CheckStaged(ctx, shards, c.checkedBy, c.Job.Table, c.Job.Version, c.Progress.Beat)
		if fault.Is(err, fault.Corrupt) {
			return NotVerified(err)
		} else if !fault.Is(err, fault.Unavailable) || ctx.Err() != nil {
			return err
		}
		wait.Sleep(ctx, time.Second) // an outage that lasts ends the job
	}
}

// Completed adds what every publication has.
func (c *Pipeline) Completed(p catalog.Publication) catalog.Publication {
	p.Progress, p.Phases, p.Staged = c.Progress.Now(), c.Progress.LatestPhases(), c.WithFiles
	p.Progress.Phase, p.Progress.Fraction = job.PhaseDone, 1
	p.Removes = c.Spec.Removes
	return p
}
