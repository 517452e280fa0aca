package job

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/storage/txn"
)

// Deletion is a DELETE that is too large for a transaction.
type Deletion struct {
	Table    *schema.Table
	Where    schema.Condition
	Access   catalog.Access
	LockWait time.Duration
}

// Delete starts a job as Import does. The rows go all at once when that publishes, and none if it fails.
func (s *Service) Delete(ctx context.Context, d Deletion) (catalog.Job, error) {
	if _, err := sqltype.NewMatcher(d.Table, d.Where); err != nil {
		return catalog.Job{}, err
	}
	job := catalog.Job{Kind: catalog.Delete, Access: d.Access, Source: "WHERE " + d.Where.Text(), Shared: true}
	return s.submit(ctx, job, d.Table, plan.Spec{Removes: &d.Where, LockWait: d.LockWait, Rules: rules()})
}

// rowsForJob returns how many of a DELETE's rows one shard must have for a job to be the better way. On a busy table
// a job would wait for its turn, so only what is clearly too large for a transaction becomes one.
func rowsForJob(indexes, shards int, busy bool) int {
	const (
		// A job takes about as long as a transaction of fasterFrom rows, and longer with many shards.
		fasterFrom, fasterFromOnShard = 10_000, 25

		leastPerEntry = 44 // bytes of a transaction
		leastSample   = 1000
		margin        = 1.2
	)
	tooLarge := max(int(margin*float64(txn.MaxSize/leastPerEntry/indexes/shards)), leastSample)
	if busy {
		return tooLarge
	}
	return min(tooLarge, max(fasterFrom/shards, fasterFromOnShard))
}

// SuitsJob reports whether a job should delete the rows that meet a condition. Rows are placed by hash, so it asks
// one shard.
func (s *Service) SuitsJob(ctx context.Context, name catalog.Name, where schema.Condition, busy bool) (bool, error) {
	now, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return false, err
	}
	table, err := view.Find(name)
	if err != nil {
		return false, err
	}
	layout, _ := s.Catalog.Map()
	req := worker.SampleRequest{Table: table, At: now, Where: where}
	req.Enough = rowsForJob(len(table.Indexes), table.Shards, busy)
	node := s.Node
	if req.Shard = slices.IndexFunc(layout.Shards[:table.Shards], func(shard placement.Shard) bool { return slices.Contains(shard.Holders(), s.Node) }); req.Shard < 0 {
		req.Shard, node = 0, layout.Shards[0].Holders()[0]
	}
	return worker.Sample.Call(ctx, s.Client, layout.Nodes[node].Addr, req)
}

// runDelete is an import that reads no files. Its tasks find the rows that go.
func (c *coordinator) runDelete(ctx context.Context) error {
	p, err := c.savedPlan(ctx)
	if err != nil {
		return err
	}
	origin, _, err := c.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	replan := func(t *schema.Table) error {
		fresh, err := plan.Deletion(t, c.spec.Removes, origin)
		*p = *fresh
		return err
	}
	if p == nil {
		c.progress.enter(phasePlan)
		p = new(plan.Plan)
		if table, err := c.table(ctx); err != nil {
			return err
		} else if err := replan(table); err != nil {
			return err
		}
	}
	if err := c.claim(ctx, p, replan); err != nil {
		return err
	}
	l, err := c.stageAndVerify(ctx, p.Correcting())
	if err != nil {
		return err
	}
	l.countCorrections()
	return c.publish(ctx, catalog.Publication{})
}
