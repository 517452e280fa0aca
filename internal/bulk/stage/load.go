package stage

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// maxRounds bounds how often lost outputs and moved shards may send a load back to encoding with no shard staged in between.
// The first loss of each node does not count, so that all of a large cluster may restart in turn.
const maxRounds = 20

// Load is one plan on its way through the pipeline.
type Load struct {
	*Pipeline
	Plan     *plan.Plan
	Order    worker.Order
	snapshot mvcc.Snapshot // for a dry run

	Results *plan.Results
	Totals  plan.Totals
	firstID uint64 // of the generated ids, once they are known to be needed
	staged  []bool // by shard
	// unstaged counts the shards that the round under way has left.
	unstaged int
	Built    worker.Built
	// committed says where the staged shards have logged the load.
	committed placement.Positions
	// rechecking is set once every shard has been staged and verified, and only their keys are checked again.
	rechecking bool
	// rechecked digests the rows that the latest such check has covered.
	rechecked verify.Digest
	// screened counts the rows that meet its condition in the stretches that it retires.
	screened int64
	// lost has the nodes whose outputs were given up since a shard was last staged.
	lost map[placement.NodeID]bool

	duplicates duplicates
}

// StartLoad returns a load that has taken no step yet. The version is 0 before the claim.
func (c *Pipeline) StartLoad(p *plan.Plan, version mvcc.Timestamp) *Load {
	c.Progress.Update(func(progress *catalog.Progress) { progress.FileBound = p.FileBound() })
	c.meter.expect(p)
	c.WithFiles = nil
	l := &Load{Pipeline: c, Plan: p, Order: c.OrderFor(&p.Recipe, version), Results: plan.NewResults(p.Tasks), staged: make([]bool, p.Table.Shards), lost: map[placement.NodeID]bool{}}
	l.committed = placement.Positions{}
	if l.Order.Shared = c.Job.Shared; p.Pass == plan.FinalPass {
		l.Results.Input = c.drafted
	}
	l.orderRemovals()
	l.Order.Batch = c.isBatch(p) || p.IsUrgentPass()
	if c.MayBeBatch() {
		l.Order.Generation = c.generation
	}
	return l
}

// StageAndVerify is steps 3 to 6, for a job that has claimed its table.
func (c *Pipeline) StageAndVerify(ctx context.Context, p *plan.Plan) (*Load, error) {
	l := c.StartLoad(p, c.Job.Version)
	if err := l.EncodeBuildAndStage(ctx); err != nil {
		return nil, err
	}
	return l, l.Verify(ctx)
}

// EncodeBuildAndStage is steps 3 to 5. A worker that is lost during the build
// costs one more round, of its own tasks and of the shards not yet staged.
func (l *Load) EncodeBuildAndStage(ctx context.Context) error {
	l.Progress.Enter(job.PhaseEncode)
	if err := l.AcceptEarlierResults(ctx); err != nil {
		return err
	}
	if err := l.planRetirement(ctx); err != nil {
		return err
	}
	for fruitless := 0; ; {
		if err := l.Encode(ctx); err != nil {
			return err
		}
		before, whole := slices.Clone(l.staged), l.Results.Clone()
		if err := l.Build(ctx); err != nil || l.IsStaged() {
			l.Results = whole // later checks need what every task has read, also if its output has been lost since
			return err
		}
		if fruitless++; !slices.Equal(l.staged, before) {
			fruitless = 0
			clear(l.lost)
		}
		if l.forgetLostNodes(ctx); fruitless >= maxRounds+len(l.lost) {
			return fault.New(fault.Unavailable, "workers were lost %d times during the build", fruitless)
		}
	}
}

// AcceptEarlierResults takes those of the tasks that ran before the claim, or under another coordinator.
func (l *Load) AcceptEarlierResults(ctx context.Context) error {
	var early []plan.Result
	if l.Early != nil {
		var err error
		if early, err = l.Early(l.Plan); err != nil {
			return err
		}
	}
	if err := l.CoverShards(ctx, l.Plan.Table.Shards); err != nil {
		return err
	}
	if l.Resumed {
		for _, results := range job.AskAll(ctx, l.Service, worker.Inventory, l.Order) {
			early = append(results, early...)
		}
	}
	for _, result := range early {
		l.Results.Accept(result)
		l.meter.finish(result)
	}
	return nil
}

// IsStaged reports whether every shard is.
func (l *Load) IsStaged() bool { return !slices.Contains(l.staged, false) }
