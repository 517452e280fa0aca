package job

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Claim is step 2: it passes the fence. Each time the table turns out to have changed, or another
// to have its name, replan fits the plan to it, while the job keeps its place in the queue.
func (c *Coordinator) Claim(ctx context.Context, p *plan.Plan, replan func(*schema.Table) error) error {
	testhook.Wait(ctx, "before-claim")
	c.Progress.Enter(PhaseClaim)
	defer timeline.Begin(ctx, "claim")()
	if err := c.awaitUnrecorded(ctx); err != nil {
		return err
	}
	for !c.Job.Claimed {
		if !p.WritesRows() && p.Table.ID != c.Job.Table && !c.Spec.Change.OnlyIndexes() {
			return fault.New(fault.SchemaChanged, "another table has taken the name %s, so the statement must be read again", c.Job.Name())
		}
		encoded, err := wire.Marshal(p)
		if err != nil {
			return err
		}
		claim := catalog.Claim{Table: p.Table.ID, Generation: p.Generation, Removes: p.Removes, Permit: c.PermitFor(c.Job.Access), Wait: c.LockWait()}
		claim.Bytes, claim.Throttled = p.Bytes, c.isThrottled(p)
		if c.Spec.Serializable { // transactions must keep off the later rows too, since its publication can only wait for loads
			claim.Removes = new(*p.Removes)
			claim.Removes.Line = 0
		}
		if !p.WritesRows() {
			claim.During, claim.Ranges = p.Table, p.Ranges()
		}
		job, table, err := c.claimWithPlan(ctx, claim, encoded)
		if fault.Is(err, fault.SchemaChanged) {
			c.Log.Info("re-planning", "generation", table.Generation)
			testhook.Wait(ctx, "before-replan")
			err = replan(table)
		} else if err == nil {
			c.Job = *job
			c.room.noteClaim(time.Now())
		}
		if err != nil {
			return err
		}
	}
	if c.Job.Kind == catalog.Import { // whose first look at its files is no wait for the table
		c.Progress.Enter(PhaseEncode)
	}
	testhook.Wait(ctx, "after-claim")
	return nil
}

// claimWithPlan sends no plan that the catalog has. After readBesideBuild, all nodes would idle meanwhile.
func (c *Coordinator) claimWithPlan(
	ctx context.Context, claim catalog.Claim, encoded []byte,
) (*catalog.Job, *schema.Table, error) {
	if xxh3.Hash128(encoded) == c.savedPlanHash {
		return c.Catalog.Claim(ctx, c.Job.Hold(), claim)
	}
	c.savedPlanHash = xxh3.Uint128{}
	return c.Catalog.ClaimWithPlan(ctx, c.Job.Hold(), claim, encoded)
}

// IsBrief reports whether an import's input takes only a second or two.
func (c *Coordinator) IsBrief(p *plan.Plan) bool {
	return catalog.Claim{Bytes: p.Bytes, Throttled: c.isThrottled(p)}.IsBrief()
}

func (c *Coordinator) isThrottled(p *plan.Plan) bool {
	perSecond := c.Catalog.Settings().RateLimit * int64(len(c.Participants.Active))
	return perSecond > 0 && p.Bytes > 2*perSecond
}

// SavePlan stores a plan for later coordinators.
func (c *Coordinator) SavePlan(ctx context.Context, p *plan.Plan) error {
	encoded, err := wire.MarshalStrict(p)
	if err != nil {
		return err
	}
	if err := c.Catalog.SavePlan(ctx, c.Hold, encoded); err != nil {
		return err
	}
	c.savedPlanHash = xxh3.Hash128(encoded)
	return nil
}

// Permit refuses the job if its user lacks one of its privileges among these accounts.
func (c *Coordinator) Permit(users catalog.Users) error { return c.recheck(c.Job.Access, users) }

// PermitFor is that of a claim.
func (s *Service) PermitFor(needs catalog.Access) access.Permit {
	return access.Granted(func(users catalog.Users) error { return s.recheck(needs, users) })
}

func (s *Service) recheck(needs catalog.Access, users catalog.Users) error {
	if len(needs.Privileges) == 0 {
		return nil
	}
	return s.Recheck(needs, users)
}

// ClaimForStatement is steps 1 and 2 for a job that lists no files, and so can plan anew for any table.
func (c *Coordinator) ClaimForStatement(
	ctx context.Context, planFor func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error),
) (*plan.Plan, error) {
	p, err := c.SavedPlan(ctx)
	if err != nil {
		return nil, err
	}
	origin, _, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	replan := func(t *schema.Table) error {
		fresh, err := planFor(t, origin)
		*p = *fresh
		return err
	}
	if p == nil {
		c.Progress.Enter(PhasePlan)
		p = new(plan.Plan)
		if table, err := c.Table(ctx); err != nil {
			return nil, err
		} else if err := replan(table); err != nil {
			return nil, err
		}
	}
	return p, c.Claim(ctx, p, replan)
}

// SavedPlan returns the plan of an earlier coordinator, or nil.
func (c *Coordinator) SavedPlan(ctx context.Context) (*plan.Plan, error) {
	if c.Job.Epoch == 1 {
		return nil, nil
	}
	stored, err := c.Catalog.Plan(ctx, c.Job.ID)
	if err != nil || stored == nil {
		return nil, err
	}
	p, err := plan.Decode(stored)
	if err == nil && c.isAbandoned(p.Drafted) {
		p.Drafted = nil
	}
	if err != nil || p.Origin != 0 {
		return p, err
	} else if !c.Job.Claimed { // an earlier release's, which is as well made again
		return nil, nil
	}
	p.Origin = c.Job.Version
	return p, nil
}

// TriedWait is the LockWait of a job that is only tried, and ends it if its table proves busy. No session's is so short.
const TriedWait = 500 * time.Millisecond

// LockWait is 0 for no limit. Once a tried job that changes stored rows has claimed its table, others count on its
// coming first, so it must not leave its place to a later transaction.
func (c *Coordinator) LockWait() time.Duration {
	hasClaimed, changesRows := c.Job.Claimed || c.Job.Abandoned != nil, c.Spec.Removes != nil || c.Job.Corrects
	if c.Spec.LockWait == TriedWait && hasClaimed && changesRows {
		return c.Spec.ClaimedWait
	}
	return c.Spec.LockWait
}
