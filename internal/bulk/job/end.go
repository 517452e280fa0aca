package job

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
)

// Abort needs only the catalog. If even that is out of reach, the job is adopted later.
func (c *Coordinator) Abort(ctx context.Context, cause error) {
	cause = c.AdviseOnRoom(cause)
	c.Log.Warn("aborting", "cause", fault.From(cause).Kind)                                 // the message may quote the user's data
	_ = c.Catalog.Report(ctx, c.Job.Hold(), c.Progress.Now(), c.Progress.LatestPhases()...) // only for the record
	if err := c.Catalog.Abort(ctx, c.Job.Hold(), cause); err != nil && ctx.Err() == nil {
		c.Log.Warn("cannot abort", "error", err)
	}
}

// Succeed ends a job that has claimed no table. A change, if any, is made in the same write.
func (c *Coordinator) Succeed(ctx context.Context, change func(*kv.Tx) error) error {
	return c.Catalog.Succeed(ctx, c.Hold, c.FinalProgress(), change)
}

// FinalProgress is that of a job which succeeds now.
func (c *Coordinator) FinalProgress() catalog.Progress {
	last := c.Progress.Now()
	last.Phase, last.Fraction = PhaseDone, 1
	return last
}
