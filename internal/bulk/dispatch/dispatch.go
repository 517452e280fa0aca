// Package dispatch spreads units of work over the live nodes. A node gets its
// next unit when it returns one, so fast machines do more; failed units and
// stragglers run again elsewhere, and exactly one attempt of each counts.
package dispatch

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
)

const (
	// tries bounds the attempts of a unit whose failure may or may not be its node's.
	tries = 3
	// patience is how long a unit waits for unreachable members. With a lease and
	// a last attempt on top, it stays well inside the promised two minutes.
	patience = 40 * time.Second
	sweep    = 100 * time.Millisecond
)

// Drain, returned by Done or Failed, starts no more units and lets the running ones end.
var Drain = errors.New("dispatch: drain") //nolint:staticcheck // a signal, like fs.SkipDir

// Work is a set of units and the way to run one.
type Work[R any] struct {
	// Hosts has an element for each unit: the nodes that may run it, best first, or nil for any.
	Hosts [][]placement.NodeID
	Map   func() (*placement.Map, <-chan struct{})
	// Slots is how many units a node runs at once. It may change at any time.
	Slots func(*placement.Map) func(placement.Node) int
	Run   func(ctx context.Context, node placement.Node, unit int) (R, error)
	// Guest, if set, says whether a node with nothing of its own left may run a unit
	// that it doesn't host. The result is dropped, and a host then runs what remains of the unit.
	Guest func(node placement.Node, unit int) bool
	// Stay lets a node in a crowd keep its turn while it has units, since its connections and buffers
	// serve the next one too. It is for units that leave nothing in the node's memory.
	Stay bool

	// Done gets each unit's one result. Calls of Done and Failed never overlap.
	Done func(unit int, node placement.NodeID, result R) error
	// Failed, if set, sees each failure that would be retried.
	Failed func(node placement.NodeID, err error) error
}

type attempt struct {
	unit int
	node placement.NodeID
}

type outcome[R any] struct {
	attempt
	result R
	err    error
}

type run[R any] struct {
	Work[R]
	ctx      context.Context
	queue    *queue
	cancels  map[attempt]context.CancelFunc
	outcomes chan outcome[R]
	layout   *placement.Map
	slots    func(placement.Node) int
	crowds   []*crowd
	crowdOf  map[placement.NodeID]*crowd
	draining bool
}

// Do runs the units until all are done, one fails for good, or the work is drained.
func (w Work[R]) Do(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run[R]{Work: w, ctx: ctx, queue: newQueue(w.Hosts), cancels: map[attempt]context.CancelFunc{}, outcomes: make(chan outcome[R])}
	ticker := time.NewTicker(sweep)
	defer ticker.Stop()
	lastBusy := time.Now()
	for r.fillAll(); r.queue.left > 0 && (!r.draining || len(r.cancels) > 0); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case o := <-r.outcomes:
			if err := r.settle(o); errors.Is(err, Drain) {
				r.draining = true
			} else if err != nil {
				return err
			}
			r.offer(o.node)
			lastBusy = time.Now()
		case <-ticker.C:
			if r.fillAll(); len(r.cancels) == 0 && time.Since(lastBusy) > patience {
				return fault.New(fault.Unavailable, "no live node can do the rest of the work")
			}
		}
	}
	return nil
}

// fillAll hands out one unit per node and pass, so that small jobs spread evenly.
func (r *run[R]) fillAll() {
	if layout, _ := r.Map(); layout != r.layout {
		r.layout = layout
		r.findCrowds()
	}
	r.slots = r.Slots(r.layout)
	r.queue.findOverdue(time.Now())
	if r.Guest != nil {
		r.queue.findLagging(time.Now())
	}
	for _, c := range r.crowds {
		r.passTurns(c)
	}
	for started := true; started; {
		started = false
		for id, node := range r.layout.Nodes {
			if r.crowdOf[id] == nil && (r.startOwn(node) || r.startAsGuest(node)) {
				started = true
			}
		}
	}
}

// offer finds a unit for a node that may be free, or in a crowd for whichever has the next turn.
func (r *run[R]) offer(id placement.NodeID) {
	node, c := r.layout.Nodes[id], r.crowdOf[id]
	if c == nil {
		_ = r.startOwn(node) || r.startAsGuest(node)
	} else if !r.Stay || !r.hasTurn(c, node) || !r.startOwn(node) {
		r.passTurns(c)
	}
}

func (r *run[R]) startOwn(node placement.Node) bool {
	if r.draining || !node.Live {
		return false
	}
	unit, ok := r.queue.start(node.ID, r.slots(node), time.Now())
	if ok {
		r.launch(node, unit)
	}
	return ok
}

func (r *run[R]) startAsGuest(node placement.Node) bool {
	if r.draining || !node.Live || r.Guest == nil {
		return false
	}
	unit, ok := r.queue.visit(node.ID, r.slots(node), time.Now(), func(unit int) bool { return r.Guest(node, unit) })
	if ok {
		r.launch(node, unit)
	}
	return ok
}

func (r *run[R]) launch(node placement.Node, unit int) {
	if c := r.crowdOf[node.ID]; c != nil {
		c.running++
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.cancels[attempt{unit, node.ID}] = cancel
	go func() {
		result, err := r.Run(ctx, node, unit)
		select {
		case r.outcomes <- outcome[R]{attempt{unit, node.ID}, result, err}:
		case <-r.ctx.Done():
		}
	}()
}

func (r *run[R]) settle(o outcome[R]) error {
	r.cancels[o.attempt]()
	delete(r.cancels, o.attempt)
	if c := r.crowdOf[o.node]; c != nil {
		c.running--
	}
	switch {
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	case r.queue.units[o.unit].done:
		r.queue.end(o.unit, o.node)
		return nil
	case o.err == nil && !r.queue.units[o.unit].hostedBy(o.node):
		r.queue.handBack(o.unit, o.node, time.Now())
		for _, host := range r.Hosts[o.unit] {
			r.offer(host)
		}
		return nil
	case o.err == nil:
		r.queue.succeed(o.unit, o.node, time.Now())
		for rival := range r.queue.units[o.unit].attempts {
			r.cancels[attempt{o.unit, rival}]()
		}
		return r.Done(o.unit, o.node, o.result)
	}
	failures, failing := r.queue.fail(o.unit, o.node, time.Now())
	if !retry(o.err, failures, failing) || fault.Is(o.err, fault.SourceDown) && r.queue.sourceIsDown(o.unit, o.node, r.liveNodes()) {
		return o.err
	}
	if r.Failed != nil {
		return r.Failed(o.node, o.err)
	}
	return nil
}

func (r *run[R]) liveNodes() int {
	return len(r.layout.Addrs(func(n placement.Node) bool { return n.Live }))
}

func retry(err error, failures int, failing time.Duration) bool {
	switch fault.From(err).Kind {
	case fault.SourceDown:
		return true
	case fault.Unavailable, fault.NotLeader, fault.NoSpace:
		return failures < tries || failing < patience
	case fault.Internal, fault.Corrupt:
		return failures < tries
	default:
		return false
	}
}
