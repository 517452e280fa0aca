package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/bulk/dispatch"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/catalog"
	"bulkhead/internal/catalog/ledger"
	"bulkhead/internal/fault"
	"bulkhead/internal/mvcc"
	"bulkhead/internal/placement"
	"bulkhead/internal/schema"
	"bulkhead/internal/wire"
)

const (
	// maxRounds bounds how often lost outputs and moved shards may send a load back to encoding.
	maxRounds = 20
	// cutOffAfter is how long most nodes must fail before the coordinator suspects itself.
	cutOffAfter = 5 * time.Second
	// A handover takes two epochs, so a job gets two of them.
	lastHandOver = 4
	shunFor      = 20 * time.Second
)

var errCutOff = errors.New("the coordinator is cut off from most nodes")

// load is the pipeline that imports, dry runs and index builds share.
type load struct {
	*coordinator
	plan     *plan.Plan
	order    worker.Order
	snapshot mvcc.Snapshot // for a dry run

	ledger      *plan.Ledger
	totals      plan.Totals
	firstID     uint64 // of the generated ids, once they are known to be needed
	staged      []bool // by shard
	stagedCount int
	built       worker.Built

	// shunned nodes get no tasks for a while, since builders could not reach them.
	shunned      map[placement.NodeID]time.Time
	failingSince map[placement.NodeID]time.Time
}

// startLoad also watches the workers' pulse, until ctx ends.
func (c *coordinator) startLoad(ctx context.Context, p *plan.Plan, version mvcc.Timestamp) *load {
	c.progress.update(func(progress *catalog.Progress) { progress.FileBound = p.FileBound() })
	l := &load{
		coordinator: c, plan: p,
		order:   worker.Order{Hold: c.job.Hold(), Version: version, Recipe: &p.Recipe},
		ledger:  plan.NewLedger(p.Tasks),
		staged:  make([]bool, p.Shards),
		shunned: map[placement.NodeID]time.Time{}, failingSince: map[placement.NodeID]time.Time{},
	}
	go l.watchPulse(ctx)
	return l
}

// encodeBuildAndStage is steps 3 to 5. A worker that is lost during the build
// costs one more round, of its own tasks and of the shards not yet staged.
func (l *load) encodeBuildAndStage(ctx context.Context) error {
	if l.job.Epoch > 1 {
		l.takeInventory(ctx)
	}
	for round := range maxRounds {
		if err := l.encode(ctx); err != nil {
			return err
		}
		if err := l.build(ctx, round); err != nil || l.stagedCount == len(l.staged) {
			return err
		}
	}
	return fault.New(fault.Unavailable, "workers were lost %d times during the build", maxRounds)
}

// slots gives each node one, and so many more for each further worker. A shunned node gets none.
func (l *load) slots(perWorker float64) func(*placement.Map) func(placement.Node) int {
	return func(layout *placement.Map) func(placement.Node) int {
		workers := l.workers(layout)
		return func(node placement.Node) int {
			if time.Since(l.shunned[node.ID]) < shunFor {
				return 0
			}
			return 1 + int(perWorker*float64(workers(node)-1))
		}
	}
}

// takeInventory saves an earlier coordinator's finished tasks from running again.
func (l *load) takeInventory(ctx context.Context) {
	for _, results := range askAll(ctx, l.Service, worker.Inventory, l.order) {
		for _, result := range results {
			l.ledger.Accept(result)
		}
	}
}

// watchPulse keeps a job from being taken for stalled while its workers are deep in long tasks.
func (l *load) watchPulse(ctx context.Context) {
	quiet := func() time.Duration {
		return min(5*time.Second, cmp.Or(l.Catalog.Settings().StallLimit, ledger.DefaultStallLimit)/6)
	}
	last, mark := map[placement.NodeID]uint64{}, l.progress.now().Mark
	for sleep(ctx, quiet()) {
		if l.progress.now().Mark == mark {
			for node, pulse := range askAll(ctx, l.Service, worker.Pulse, l.order) {
				if pulse != last[node] {
					last[node] = pulse
					l.progress.beat()
				}
			}
		}
		mark = l.progress.now().Mark
	}
}

// failed notices the failures that retrying within this round cannot get past.
func (l *load) failed(node placement.NodeID, err error, began *placement.Map) error {
	l.log.Warn("a worker failed; trying again", "node", began.Nodes[node].Name, "error", err)
	layout, _ := l.Catalog.Map()
	if fault.Is(err, fault.NotLeader) && !slices.EqualFunc(layout.Shards, began.Shards, sameReplicas) {
		return dispatch.Drain
	}
	if !errors.Is(err, wire.ErrUnreachable) {
		delete(l.failingSince, node)
		return nil
	}
	if _, failing := l.failingSince[node]; !failing {
		l.failingSince[node] = time.Now()
	}
	others, lost := 0, 0
	for id, n := range layout.Nodes {
		if n.Live && id != l.Node {
			others++
			if since, failing := l.failingSince[id]; failing && time.Since(since) > cutOffAfter {
				lost++
			}
		}
	}
	if 2*lost > others && l.job.Epoch <= lastHandOver {
		return errCutOff
	}
	return nil
}

func sameReplicas(a, b placement.Shard) bool { return slices.Equal(a.Replicas, b.Replicas) }

// verify is step 6. It asks the catalog which indexes there are, not the plan.
func (l *load) verify(ctx context.Context) error {
	l.progress.enter(phaseVerify)
	table, err := l.table(ctx)
	if err != nil {
		return err
	}
	report := &l.built.Report
	if stored := report.Have[schema.PrimaryID]; stored != l.totals.Rows {
		err = errors.New(rowsDiffer(stored.Count, l.totals.Rows.Count))
	} else {
		err = report.Compare(table, plan.Built(table, l.plan.IndexBuild))
	}
	if err != nil {
		return fault.New(fault.Corrupt, "verification failed, so nothing was published: %v", err)
	}
	if l.built.Files > l.plan.FileBound() {
		return fault.New(fault.Internal, "the load staged %d files, but its plan allows %d", l.built.Files, l.plan.FileBound())
	}
	return nil
}
