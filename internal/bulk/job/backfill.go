package job

import (
	"context"
	"crypto/rand"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// A backfill is an UPDATE that runs as a rewrite. Its passes apply SET to the rows that WHERE picks, and copy the
// others as they are. So it holds no row still, and takes effect on the table as it is at the swap.
//
// Every row keeps its key and its shard, which lets an undo compare the two tables shard by shard.

func (c *coordinator) isBackfill() bool { return c.spec.Selects != nil }

// suitsBackfill reports whether an UPDATE picks at least half of a large table. In place, it would write each of those
// rows and a deletion too, which costs more than a copy of all.
func (s *Service) suitsBackfill(ctx context.Context, spec plan.Spec, t *schema.Table) bool {
	const leastRows = 250_000
	jobs := s.Catalog.Claimed()
	mayNeverEnd := func(j *catalog.Job) bool { return j.Table == t.ID && j.ReservesTable() && j.Paused }
	if noteFor(spec, t) == loaded.Moved || slices.ContainsFunc(jobs, mayNeverEnd) {
		return false
	} else if testhook.On("backfill-any-rows") {
		return true
	}
	// A failure is left for the job to meet.
	tx, err := s.txns.Begin(ctx)
	if err != nil {
		return false
	}
	defer tx.Rollback()
	size, err := tx.EstimateSize(ctx, t)
	if err != nil || size.Rows < leastRows {
		return false
	}
	has, err := s.HasRows(ctx, fence.NameOf(t), *spec.Selects, max(leastRows, int(size.Rows/2)))
	return has && err == nil
}

// planBackfill is planRewrite for one.
func (c *coordinator) planBackfill(t *schema.Table, whole plan.RewritePass) (*plan.Plan, error) {
	if noteFor(c.spec, t) == loaded.Moved {
		return new(plan.Plan), c.keysHaveChanged()
	}
	whole.Secret = rand.Text()
	return plan.Rewrite(c.specOf(whole), t, t)
}

func (c *coordinator) keysHaveChanged() error {
	return fault.New(fault.SchemaChanged, "the keys of table %s changed while the job waited", c.name)
}

// countBackfilled gives the job the counts of an UPDATE, once its last pass has ended.
func (r *rewriting) countBackfilled(state fence.Rewriting) {
	r.progress.update(func(p *catalog.Progress) { p.Rows = state.Picked })
	r.countUpdated(state.Picked, state.Changed)
}
