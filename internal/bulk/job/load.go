package job

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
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

// load is the pipeline that imports, dry runs and index builds share.
type load struct {
	*coordinator
	plan     *plan.Plan
	order    worker.Order
	snapshot mvcc.Snapshot // for a dry run

	results *plan.Results
	totals  plan.Totals
	firstID uint64 // of the generated ids, once they are known to be needed
	staged  []bool // by shard
	// unstaged counts the shards that the round under way has left.
	unstaged int
	built    worker.Built
	// rechecking is set once every shard has been staged and verified, and only their keys are checked again.
	rechecking bool
	// rechecked digests the rows that the latest such check has covered.
	rechecked verify.Digest
	// lost has the nodes whose outputs were given up since a shard was last staged.
	lost map[placement.NodeID]bool

	duplicates duplicates
	// ifDuplicates, if set, is the error for any, which are then neither located nor listed.
	ifDuplicates error
}

func (c *coordinator) startLoad(p *plan.Plan, version mvcc.Timestamp) *load {
	c.progress.update(func(progress *catalog.Progress) { progress.FileBound = p.FileBound() })
	c.meter.expect(p)
	c.withFiles = nil
	l := &load{coordinator: c, plan: p, order: c.orderFor(&p.Recipe, version), results: plan.NewResults(p.Tasks), staged: make([]bool, p.Table.Shards), lost: map[placement.NodeID]bool{}}
	l.order.Shared, l.order.Spares = c.job.Shared, c.removal
	l.order.Batch = c.isBatch(p) || p.IsUrgentPass()
	if c.mayBeBatch() {
		l.order.Generation = c.generation
	}
	return l
}

// stageAndVerify is steps 3 to 6, for a job that has claimed its table.
func (c *coordinator) stageAndVerify(ctx context.Context, p *plan.Plan) (*load, error) {
	l := c.startLoad(p, c.job.Version)
	if err := l.encodeBuildAndStage(ctx); err != nil {
		return nil, err
	}
	return l, l.verify(ctx)
}

// encodeBuildAndStage is steps 3 to 5. A worker that is lost during the build
// costs one more round, of its own tasks and of the shards not yet staged.
func (l *load) encodeBuildAndStage(ctx context.Context) error {
	l.progress.enter(phaseEncode)
	if err := l.acceptEarlierResults(ctx); err != nil {
		return err
	}
	for fruitless := 0; ; {
		if err := l.encode(ctx); err != nil {
			return err
		}
		before, whole := slices.Clone(l.staged), l.results.Clone()
		if err := l.build(ctx); err != nil || l.isStaged() {
			l.results = whole // later checks need what every task has read, also if its output has been lost since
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

// acceptEarlierResults takes those of the tasks that ran before the claim, or under another coordinator.
func (l *load) acceptEarlierResults(ctx context.Context) error {
	early, err := l.ahead.finish(l.plan)
	if err != nil {
		return err
	}
	if err := l.coverShards(ctx, l.plan.Table.Shards); err != nil {
		return err
	}
	if l.resumed {
		for _, results := range askAll(ctx, l.Service, worker.Inventory, l.order) {
			early = append(results, early...)
		}
	}
	for _, result := range early {
		l.results.Accept(result)
		l.meter.finish(result)
	}
	return nil
}

// isStaged reports whether every shard is.
func (l *load) isStaged() bool { return !slices.Contains(l.staged, false) }
