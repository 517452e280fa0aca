package job

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// runIndexBuild is an import whose source is the table. Its claim also adds the
// indexes as write-only, so writers keep them from then on and the scan covers the rest.
func (c *coordinator) runIndexBuild(ctx context.Context) error {
	if c.job.Claimed && c.mayBeginAgain() { // only a new scan can tell
		return fault.New(fault.Corrupt, "an earlier release's writers may have hidden a duplicate from it")
	}
	p, err := c.savedPlan(ctx)
	if err != nil {
		return err
	}
	replan := func(t *schema.Table) error {
		origin, _, err := c.Catalog.Now(ctx)
		if err != nil {
			return err
		}
		fresh, err := plan.IndexBuild(t, *c.spec.Change, origin)
		if err == nil {
			*p = *fresh
		}
		return err
	}
	if p == nil {
		c.progress.enter(phasePlan)
		p = new(plan.Plan)
		table, err := c.table(ctx)
		if err != nil {
			return err
		}
		if err := replan(table); err != nil {
			return err
		}
	}
	if err := c.claim(ctx, p, replan); err != nil {
		return err
	}
	// With IF NOT EXISTS, the table at the head of the queue may have the index already.
	if len(p.Shuffled()) > 0 {
		if _, err := c.stageAndVerify(ctx, p); err != nil {
			return err
		}
	}
	return c.publish(ctx, catalog.Publication{Final: p.Final})
}
