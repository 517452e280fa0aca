package job

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
)

// Rules are those that a new job records.
func Rules() int {
	if testhook.On("earlier-rules") {
		return 0
	}
	return plan.Rules.Active()
}

// BeginAgain gives up the job's version and all that it has staged. It returns the error for its Resumer to return.
func (c *Coordinator) BeginAgain(ctx context.Context, because string) error {
	if err := c.Catalog.Restart(ctx, c.Hold); err != nil {
		return err
	}
	return fault.New(fault.Fenced, "job %d reads its input again, since %s", c.Job.ID, because)
}

// isAbandoned reports whether the job has begun again since it staged a draft.
func (c *Coordinator) isAbandoned(draft *plan.Drafted) bool {
	return draft != nil && c.Job.Abandoned != nil && draft.Version <= slices.Max(c.Job.Abandoned)
}
