package change

import (
	"context"
	"slices"
	"sync/atomic"

	"bulkhead/internal/bulk/job"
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
	// Serializable has the job fail if it would leave an import's row that meets the condition.
	Serializable bool
}

// Delete starts a job as Import does. The rows go all at once when that publishes, and none if it fails.
func (s *Service) Delete(ctx context.Context, d Deletion) (catalog.Job, error) {
	if _, err := sqltype.NewMatcher(d.Table, d.Where); err != nil {
		return catalog.Job{}, beyondWorkers(err)
	}
	record := catalog.Job{Kind: catalog.Delete, Access: d.Access, Source: "WHERE " + d.Where.Text(), Removes: &d.Where, Lender: d.Patience.Lender}
	return s.Submit(ctx, record, d.Table, d.Patience.addTo(plan.Spec{Removes: &d.Where, Serializable: d.Serializable, Rules: job.Rules()}))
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
	tooLarge := max(int(margin*float64(txn.UsualSize/leastPerEntry/indexes/shards)), leastSample)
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
	err = s.Txns.OnShards(ctx, []int{req.Shard}, func(ctx context.Context, addr string, _ []int) error {
		has, err := worker.Sample.Call(ctx, s.Client, addr, req)
		if err == nil {
			enough.Store(has)
		}
		return err
	})
	return enough.Load(), err
}

// runDelete is an import that reads no files. Its tasks find the rows that go.
func (c *changing) runDelete(ctx context.Context) error {
	p, err := c.ClaimForStatement(ctx, func(t *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error) {
		return plan.Deletion(t, c.Spec.Removes, origin)
	})
	if err != nil {
		return err
	}
	if err := c.CheckUnskipped(ctx, p.Table); err != nil {
		return err
	}
	l, err := c.StageAndVerify(ctx, p.Correcting())
	if err != nil {
		return err
	}
	l.CountCorrections()
	return c.publishWrite(ctx, l, catalog.Publication{})
}
