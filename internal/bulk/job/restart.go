package job

import (
	"context"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
)

// rules are those that a new job records.
func rules() int {
	if testhook.On("earlier-rules") {
		return 0
	}
	return plan.Rules.Active()
}

// runOrBeginAgain runs a job that stages a load. If an earlier release has staged part of it by other rules,
// verification fails. The job then begins again, once, by this release's alone. So does one that gives way to an index build.
func (c *coordinator) runOrBeginAgain(ctx context.Context, run func(context.Context) error) error {
	for _, version := range c.job.Abandoned {
		testhook.Wait(ctx, "after-restart")
		if !c.logOutcome(ctx, c.job, version, func() error { return nil }) {
			return ctx.Err()
		}
	}
	c.abandoned = uint64(len(c.job.Abandoned))
	err := run(ctx)
	if c.mustGiveWay(ctx, err) {
		return c.giveWay(ctx)
	}
	if again, failure := c.outlastsRefusal(ctx, err); failure != nil {
		return failure
	} else if again {
		return c.beginAgain(ctx, "another job has changed what is in its way")
	}
	if !fault.Is(err, fault.Corrupt) || !c.mayBeginAgain(compat.Newest) {
		return err
	}
	return c.beginAgain(ctx, "it began before an upgrade")
}

func (c *coordinator) beginAgain(ctx context.Context, because string) error {
	if err := c.Catalog.Restart(ctx, c.hold); err != nil {
		return err
	}
	return fault.New(fault.Fenced, "job %d reads its input again, since %s", c.job.ID, because)
}

// mayBeginAgain reports whether the job has rules from before a version, and has not yet begun again.
func (c *coordinator) mayBeginAgain(before compat.Version) bool {
	return c.spec.Rules < plan.Rules.At(before) && c.job.Abandoned == nil
}

// isAbandoned reports whether the job has begun again since it staged a draft.
func (c *coordinator) isAbandoned(draft *plan.Drafted) bool {
	return draft != nil && c.job.Abandoned != nil && draft.Version <= slices.Max(c.job.Abandoned)
}
