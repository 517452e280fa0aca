package job

import (
	"context"
	"slices"
	"sync/atomic"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/storage/txn"
)

// Deletion is a DELETE that is too large for a transaction.
type Deletion struct {
	Table    *schema.Table
	Where    schema.Condition
	Access   catalog.Access
	Patience Patience
}

// Delete starts a job as Import does. The rows go all at once when that publishes, and none if it fails.
func (s *Service) Delete(ctx context.Context, d Deletion) (catalog.Job, error) {
	if _, err := sqltype.NewMatcher(d.Table, d.Where); err != nil {
		return catalog.Job{}, beyondWorkers(err)
	}
	job := catalog.Job{Kind: catalog.Delete, Access: d.Access, Source: "WHERE " + d.Where.Text(), Shared: true, Statement: d.Patience.Statement}
	return s.submit(ctx, job, d.Table, d.Patience.addTo(plan.Spec{Removes: &d.Where, Rules: rules()}))
}

// rowsForJob returns how many of a DELETE's rows one shard must have for a job to be the better way.
func rowsForJob(indexes, shards, fasterFrom int) int {
	const (
		// A job takes about as long as a transaction of fasterFrom rows, and longer with many shards.
		fasterFromOnShard = 25

		leastPerEntry = 44 // bytes of a transaction
		leastSample   = 1000
		margin        = 1.2
	)
	tooLarge := max(int(margin*float64(txn.MaxSize/leastPerEntry/indexes/shards)), leastSample)
	return min(tooLarge, max(fasterFrom/shards, fasterFromOnShard))
}

// SuitsJob reports whether a job should delete the rows that meet a condition.
func (s *Service) SuitsJob(ctx context.Context, name catalog.Name, where schema.Condition) (bool, error) {
	const fasterFrom, fasterFromIfLarge = 10_000, 2000
	return s.sample(ctx, name, where, func(req *worker.SampleRequest) {
		indexes, shards := len(req.Table.Indexes), req.Table.Shards
		req.Enough = rowsForJob(indexes, shards, fasterFrom)
		req.EnoughIfLarge = rowsForJob(indexes, shards, fasterFromIfLarge)
	})
}

// HasRows reports whether about so many rows, or more, meet a condition.
func (s *Service) HasRows(ctx context.Context, name catalog.Name, where schema.Condition, rows int) (bool, error) {
	const leastSample = 25
	return s.sample(ctx, name, where, func(req *worker.SampleRequest) {
		req.Enough = max(rows/req.Table.Shards, leastSample)
	})
}

// sample reports whether one shard has enough rows that meet a condition. Rows are placed by hash, so it stands for all.
func (s *Service) sample(
	ctx context.Context, name catalog.Name, where schema.Condition, setEnough func(*worker.SampleRequest),
) (bool, error) {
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
	setEnough(&req)
	isHere := func(shard placement.Shard) bool { return slices.Contains(shard.Holders(), s.Node) }
	req.Shard = max(slices.IndexFunc(layout.Shards[:table.Shards], isHere), 0)
	var enough atomic.Bool
	err = s.txns.OnShards(ctx, []int{req.Shard}, func(ctx context.Context, addr string, _ []int) error {
		has, err := worker.Sample.Call(ctx, s.Client, addr, req)
		if err == nil {
			enough.Store(has)
		}
		return err
	})
	return enough.Load(), err
}

// runDelete is an import that reads no files. Its tasks find the rows that go.
func (c *coordinator) runDelete(ctx context.Context) error {
	p, err := c.claimForStatement(ctx, func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error) {
		return plan.Deletion(t, c.spec.Removes, origin)
	})
	if err != nil {
		return err
	}
	l, err := c.stageAndVerify(ctx, p.Correcting())
	if err != nil {
		return err
	}
	l.countCorrections()
	if err := c.noteEmptied(ctx); err != nil {
		return err
	}
	return c.publish(ctx, catalog.Publication{})
}

// claimForStatement is steps 1 and 2 for a job that lists no files, and so can plan anew for any table.
func (c *coordinator) claimForStatement(
	ctx context.Context, planFor func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error),
) (*plan.Plan, error) {
	p, err := c.savedPlan(ctx)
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
		c.progress.enter(phasePlan)
		p = new(plan.Plan)
		if table, err := c.table(ctx); err != nil {
			return nil, err
		} else if err := replan(table); err != nil {
			return nil, err
		}
	}
	return p, c.claim(ctx, p, replan)
}
