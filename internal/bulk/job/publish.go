package job

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
)

// publish is step 7, the commit point.
func (c *coordinator) publish(ctx context.Context, p catalog.Publication) error {
	c.progress.enter(phasePublish)
	testhook.Wait(ctx, "before-publish")
	p = c.completed(p)
	if c.job.IsJoint() {
		return c.Catalog.PublishJointly(ctx, c.hold, p)
	}
	return c.Catalog.Publish(ctx, c.job.Hold(), p)
}

// completed adds what every publication has.
func (c *coordinator) completed(p catalog.Publication) catalog.Publication {
	p.Progress, p.Phases, p.Staged = c.progress.now(), c.progress.latestPhases(), c.withFiles
	p.Progress.Phase, p.Progress.Fraction = phaseDone, 1
	return p
}

// abort needs only the catalog. If even that is out of reach, the job is adopted later.
func (c *coordinator) abort(ctx context.Context, cause error) {
	cause = c.adviseOnRoom(cause)
	c.log.Warn("aborting", "cause", fault.From(cause).Kind)                                 // the message may quote the user's data
	_ = c.Catalog.Report(ctx, c.job.Hold(), c.progress.now(), c.progress.latestPhases()...) // only for the record
	if err := c.Catalog.Abort(ctx, c.job.Hold(), cause); err != nil && ctx.Err() == nil {
		c.log.Warn("cannot abort", "error", err)
	}
}
