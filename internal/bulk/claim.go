package bulk

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// claim is step 2: it passes the fence. Each time the table turns out to have changed,
// replan fits the plan to it, while the job keeps its place in the queue.
func (c *coordinator) claim(ctx context.Context, p *plan.Plan, replan func(*schema.Table) error) error {
	testhook.Wait(ctx, "before-claim")
	c.progress.enter(phaseClaim)
	deadline := time.Now().Add(c.spec.LockWait)
	for !c.job.Claimed {
		// The plan is saved first, so that a claimed job always has the one that it claimed with.
		encoded, err := wire.Marshal(p)
		if err != nil {
			return err
		}
		if err := c.Catalog.SavePlan(ctx, c.job.Hold(), encoded); err != nil {
			return err
		}
		claim := catalog.Claim{Generation: p.Generation, Deadline: deadline}
		if p.IndexBuild {
			claim.During = p.Table
		}
		job, table, err := c.Catalog.Claim(ctx, c.job.Hold(), claim)
		if fault.Is(err, fault.SchemaChanged) {
			c.log.Info("re-planning", "generation", table.Generation)
			err = replan(table)
		} else if err == nil {
			c.job = job
		}
		if err != nil {
			return err
		}
	}
	testhook.Wait(ctx, "after-claim")
	return nil
}
