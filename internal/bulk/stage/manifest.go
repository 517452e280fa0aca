package stage

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/placement"
)

// One output in mendedShare may be made again beside a round's builds. More would take so long that those had better wait.
const mendedShare = 8

// manifest tells builders which worker has each output. It is large, so each node gets it once.
type manifest struct {
	sources []plan.Source
	encoded []byte
	// number is that under which workers keep it.
	number  int
	briefed sync.Map // the nodes that are known to have it
}

func newManifest(results *plan.Results, number int) (m *manifest, err error) {
	m = &manifest{sources: results.Sources(), number: number}
	m.encoded, err = wire.Marshal(m.sources)
	return m, err
}

// outputsOn lists those that the manifest has on a node.
func (m *manifest) outputsOn(node placement.NodeID) []plan.OutputID {
	return m.outputsWhere(func(id placement.NodeID) bool { return id == node })
}

func (m *manifest) outputsWhere(isOn func(placement.NodeID) bool) (outputs []plan.OutputID) {
	for _, source := range m.sources {
		if isOn(source.Producer.Node) {
			outputs = append(outputs, source.Outputs...)
		}
	}
	return outputs
}

// mender keeps a round's manifest whole. Most owners have collected their entries before they build, so only a few
// builds miss a worker that is lost then. Those wait while its tasks run again elsewhere, and the others go on.
type mender struct {
	load *Load
	// ctx ends with the round.
	ctx    context.Context
	latest atomic.Pointer[manifest]

	// These belong to the scheduler's goroutine. So many more outputs may be made again, and builds may wait for them.
	outputsLeft, waitsLeft int
	mendings               map[placement.NodeID]*mending
	all                    sync.WaitGroup

	mu sync.Mutex
	// results are those of the latest manifest, and remade has all that tasks have given during the round.
	results *plan.Results
	remade  []plan.Result
}

// mending is the making again of one worker's outputs.
type mending struct {
	ended chan struct{}
	// mended says that the manifest no longer names the worker.
	mended bool
}

// wait is as in schedule.Postpone.
func (m *mending) wait(ctx context.Context) error {
	select {
	case <-m.ended:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !m.mended {
		return schedule.Abandon
	}
	return nil
}

func (l *Load) newMender(ctx context.Context) (*mender, error) {
	first, err := newManifest(l.Results, l.rounds)
	l.rounds++
	m := &mender{load: l, ctx: ctx, results: l.Results.Clone(), mendings: map[placement.NodeID]*mending{}}
	m.latest.Store(first)
	if !l.isTiedToKeepers() {
		m.outputsLeft, m.waitsLeft = len(l.Plan.Tasks)/mendedShare, len(l.Participants.Active)
	}
	return m, err
}

// isMending reports whether the node's outputs have been given up, so that a build which missed them had an older manifest.
func (m *mender) isMending(node placement.NodeID) bool {
	known := m.mendings[node]
	if known == nil {
		return false
	}
	select {
	case <-known.ended:
		return !known.mended || len(m.latest.Load().outputsOn(node)) == 0
	default:
		return true
	}
}

// mend has the tasks of a lost worker run again, unless they are too many with those of the nodes that have no lease.
func (m *mender) mend(lost placement.NodeID) {
	l, outputs := m.load, m.latest.Load().outputsOn(lost)
	layout, _ := l.Catalog.Map()
	inDoubt := m.latest.Load().outputsWhere(func(id placement.NodeID) bool { return id == lost || !layout.Nodes[id].Live })
	if delete(m.mendings, lost); len(inDoubt) > m.outputsLeft {
		return
	}
	m.outputsLeft -= len(outputs)
	beside, number, this := *l.Pipeline, l.rounds, &mending{ended: make(chan struct{})}
	beside.Coordinator, l.rounds, m.mendings[lost] = l.On(l.Fleet.Fork()), l.rounds+1, this
	beside.Fleet.Suspend(lost, time.Now())
	m.all.Go(func() {
		defer close(this.ended)
		// A fault that lasts comes again in the next round, which knows what to make of it.
		this.mended, _ = goroutines.Try("making outputs again", func() (bool, error) { return m.remake(&beside, outputs, number) })
	})
}

// remake puts out a new manifest if the tasks have made the same outputs as before.
func (m *mender) remake(beside *Pipeline, outputs []plan.OutputID, number int) (bool, error) {
	todo, made := make([]plan.Assignment, len(outputs)), []plan.Result(nil)
	m.mu.Lock()
	for i, output := range outputs {
		todo[i] = m.results.Assignment(output.Task())
	}
	m.mu.Unlock()
	err := beside.RunTasks(m.ctx, m.load.Order, FeedOf(todo), func(result plan.Result) error {
		made = append(made, result)
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.remade = append(m.remade, made...)
	differs := func(r plan.Result) bool { return !m.results.HasSame(r) }
	if err != nil || len(made) < len(outputs) || slices.ContainsFunc(made, differs) {
		return false, err
	}
	for _, result := range made {
		m.results.Accept(result)
	}
	next, err := newManifest(m.results, number)
	if err == nil {
		m.latest.Store(next)
	}
	return err == nil, err
}

// postpone is the fate of a build that has missed a worker whose outputs are given up. If a build
// for each node has, then the owners lack them too, and every build would fail in its turn.
func (m *mender) postpone(lost placement.NodeID) error {
	if m.waitsLeft--; m.mendings[lost] == nil || m.waitsLeft < 0 {
		return schedule.Abandon
	}
	return schedule.Postpone(m.mendings[lost].wait)
}

// finish waits for the tasks that still run, and leaves what they have made to the next round.
func (m *mender) finish() {
	m.all.Wait()
	for _, result := range m.remade {
		m.load.Results.Accept(result)
	}
}
