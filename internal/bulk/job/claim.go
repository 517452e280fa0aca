package job

import (
	"context"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// claim is step 2: it passes the fence. Each time the table turns out to have changed, or another
// to have its name, replan fits the plan to it, while the job keeps its place in the queue.
func (c *coordinator) claim(ctx context.Context, p *plan.Plan, replan func(*schema.Table) error) error {
	testhook.Wait(ctx, "before-claim")
	c.progress.enter(phaseClaim)
	for replanned := false; !c.job.Claimed; replanned = true {
		if !p.WritesRows() && p.Table.ID != c.job.Table && !c.spec.Change.OnlyIndexes() {
			return fault.New(fault.SchemaChanged, "another table has taken the name %s, so the statement must be read again", c.job.Name())
		}
		encoded, err := wire.Marshal(p)
		if err != nil {
			return err
		}
		claim := catalog.Claim{Table: p.Table.ID, Generation: p.Generation, Removes: p.Removes, Permit: fence.Granted(c.permit), Wait: c.lockWait()}
		claim.Bytes, claim.Throttled, claim.Replanned = p.Bytes, c.isThrottled(p), replanned
		if !p.WritesRows() {
			claim.During, claim.Ranges = p.Table, p.Ranges()
		}
		job, table, err := c.claimWithPlan(ctx, claim, encoded)
		if fault.Is(err, fault.SchemaChanged) {
			c.log.Info("re-planning", "generation", table.Generation)
			testhook.Wait(ctx, "before-replan")
			err = replan(table)
		} else if err == nil {
			c.job = job
		}
		if err != nil {
			return err
		}
	}
	if c.job.Kind == catalog.Import { // whose first look at its files is no wait for the table
		c.progress.enter(phaseEncode)
	}
	testhook.Wait(ctx, "after-claim")
	return nil
}

// claimWithPlan sends no plan that the catalog has. After readBesideBuild, all nodes would idle meanwhile.
func (c *coordinator) claimWithPlan(
	ctx context.Context, claim catalog.Claim, encoded []byte,
) (catalog.Job, *schema.Table, error) {
	if xxh3.Hash128(encoded) == c.savedPlanHash {
		return c.Catalog.Claim(ctx, c.job.Hold(), claim)
	}
	c.savedPlanHash = xxh3.Uint128{}
	return c.Catalog.ClaimWithPlan(ctx, c.job.Hold(), claim, encoded)
}

// isBrief reports whether an import's input takes only a second or two.
func (c *coordinator) isBrief(p *plan.Plan) bool {
	return catalog.Claim{Bytes: p.Bytes, Throttled: c.isThrottled(p)}.IsBrief()
}

func (c *coordinator) isThrottled(p *plan.Plan) bool {
	perSecond := c.Catalog.Settings().RateLimit * int64(len(c.participants.active))
	return perSecond > 0 && p.Bytes > 2*perSecond
}

func (c *coordinator) savePlan(ctx context.Context, p *plan.Plan) error {
	encoded, err := wire.MarshalStrict(p)
	if err != nil {
		return err
	}
	if err := c.Catalog.SavePlan(ctx, c.hold, encoded); err != nil {
		return err
	}
	c.savedPlanHash = xxh3.Hash128(encoded)
	return nil
}

func (c *coordinator) permit(users catalog.Users) error {
	if len(c.job.Access.Privileges) == 0 {
		return nil
	}
	return c.Recheck(c.job.Access, users)
}
