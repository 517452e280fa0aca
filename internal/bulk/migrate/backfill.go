package migrate

import (
	"crypto/rand"

	"bulkhead/internal/bulk/change"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// A backfill is an UPDATE that runs as a rewrite. Its passes apply SET to the rows that WHERE picks, and copy the
// others as they are. So it holds no row still, and takes effect on the table as it is at the swap.
//
// Every row keeps its key and its shard, which lets an undo compare the two tables shard by shard.

func (c *migrating) isBackfill() bool { return c.Spec.Selects != nil }

// planBackfill is planRewrite for one.
func (c *migrating) planBackfill(t *schema.Table, whole plan.RewritePass) (*plan.Plan, error) {
	if change.MayChangeKeys(c.Spec, t) {
		return new(plan.Plan), change.KeysHaveChanged(c.Name)
	}
	whole.Secret = rand.Text()
	return plan.Rewrite(c.specOf(whole), t, t)
}

// countBackfilled gives the job the counts of an UPDATE, once its last pass has ended.
func (r *rewriting) countBackfilled(state fence.Rewriting) {
	r.Progress.Update(func(p *catalog.Progress) { p.Rows = state.Picked })
	change.CountUpdated(r.Progress, state.Picked, state.Changed)
}
