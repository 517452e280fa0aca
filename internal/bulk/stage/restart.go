package stage

import (
	"context"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
)

// RunOrBeginAgain runs a job that stages a load. If an earlier release has staged part of it by other rules,
// verification fails. The job then begins again, once, by this release's alone. So does one that gives way to an index build.
func (c *Pipeline) RunOrBeginAgain(ctx context.Context, run func(context.Context) error) error {
	if !c.logAbandoned(ctx) {
		return ctx.Err()
	}
	c.abandoned = uint64(len(c.Job.Abandoned))
	err := run(ctx)
	if failure := c.outwaitAfter(ctx, err); failure != nil {
		return failure
	}
	if c.mustGiveWay(ctx, err) {
		return c.giveWay(ctx)
	}
	if !fault.Is(err, fault.Corrupt) || !c.mayBeginAgain(compat.Newest) {
		return err
	}
	return c.BeginAgain(ctx, "it began before an upgrade")
}

// logAbandoned tells the shards of the job's earlier beginnings, and reports whether it has.
func (c *Pipeline) logAbandoned(ctx context.Context) bool {
	for _, version := range c.Job.Abandoned {
		testhook.Wait(ctx, "after-restart")
		if !c.LogOutcome(ctx, c.Job, version, func() error { return nil }) {
			return false
		}
	}
	return true
}

// mayBeginAgain reports whether the job has rules from before a version, and has not yet begun again.
func (c *Pipeline) mayBeginAgain(before compat.Version) bool {
	return c.Spec.Rules < plan.Rules.At(before) && c.Job.Abandoned == nil
}
