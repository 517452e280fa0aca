package schedule

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/cluster/placement"
)

const tick = 50 * time.Millisecond

// Drain, returned by Done or Failed, starts no more units and lets those that run on healthy nodes end.
var Drain = errors.New("schedule: drain") //nolint:staticcheck // a signal, like fs.SkipDir

// Abandon is Drain that also stops the attempts which still hold a slot, since they may be waiting for what is lost.
var Abandon = fmt.Errorf("%w at once", Drain) //nolint:staticcheck // likewise

// Work is a set of units and the way to run one.
type Work[T, R any] struct {
	Fleet *Fleet
	Map   func() (*placement.Map, <-chan struct{})
	// Slots is how many units a node runs at once on so many cores. It may change at any time.
	Slots func(cores int) int

	Items []T
	// More, unless nil, brings further items. The work does not end before it is closed.
	More <-chan []T
	// Place returns the unit of each item, and may put them in another order first.
	Place func([]T) []Unit

	// Run makes one attempt. It may call release once, when all that is left is to wait.
	Run func(ctx context.Context, node placement.Node, value T, release func()) (R, error)
	// Held, unless nil, is what each attempt waits for after its release. It is closed once.
	Held <-chan struct{}
	// Done gets each unit's one result, and returns the items that follow from it. Calls of Place, Done and Failed never overlap.
	Done func(value T, result R) ([]T, error)
	// Failed, if set, sees each failure that would be retried.
	Failed func(node placement.NodeID, err error) error
}

type event[R any] struct {
	Attempt
	released bool
	result   R
	err      error
}

type run[T, R any] struct {
	Work[T, R]
	*Scheduler
	ctx      context.Context
	layout   *placement.Map
	values   []T
	cancels  map[Attempt]context.CancelFunc
	events   chan event[R]
	draining bool
	stopped  map[Attempt]bool // by Abandon
	source   sourceFailures
	needy    []int // the units that need some node
}

// Do runs the units until all are done, one fails for good, or the work is drained.
func (w Work[T, R]) Do(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run[T, R]{Work: w, Scheduler: New(&w.Fleet.Backoffs), ctx: ctx, cancels: map[Attempt]context.CancelFunc{}, events: make(chan event[R]), stopped: map[Attempt]bool{}}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	lastBusy := time.Now()
	r.holding = w.Held != nil
	r.startAll() // Place may ask the fleet
	r.add(w.Items)
	for r.startAll(); (r.Left() > 0 || r.More != nil) && !r.drained(); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case items, open := <-r.More:
			if !open {
				r.More = nil
			}
			r.add(items)
			r.startAll()
		case <-r.Held:
			r.endHolding()
		case e := <-r.events:
			if err := r.settle(e); errors.Is(err, Drain) {
				r.drain(errors.Is(err, Abandon))
			} else if err != nil {
				return err
			}
			if lastBusy = time.Now(); !r.draining {
				r.launch(r.StartOn(e.Node, lastBusy))
			}
		case <-ticker.C:
			if r.startAll(); len(r.cancels) > 0 || r.Left() == 0 {
				lastBusy = time.Now()
			}
			if time.Since(lastBusy) > patience || slices.ContainsFunc(r.needy, r.stranded) {
				return fault.New(fault.Unavailable, "no live node can do the rest of the work")
			}
		}
	}
	return nil
}

// endHolding lets the attempts go if Held is closed.
func (r *run[T, R]) endHolding() {
	select {
	case <-r.Held:
		r.Held = nil
		r.letGo(time.Now())
	default:
	}
}

func (r *run[T, R]) drain(abandon bool) {
	r.draining = true
	for a, cancel := range r.cancels {
		if abandon && !r.attempt(a).released {
			r.stopped[a] = true
			cancel()
		}
	}
}

// drained waits for no node that is suspended, is slow or has no lease: it could take minutes, and in a drain nothing runs twice.
func (r *run[T, R]) drained() bool {
	if !r.draining {
		return false
	}
	for a := range r.cancels {
		if r.layout.Nodes[a.Node].Prompt() && !r.Fleet.suspended(a.Node, time.Now()) {
			return false
		}
	}
	return true
}

func (r *run[T, R]) add(items []T) {
	if len(items) == 0 {
		return
	}
	for _, unit := range r.Place(items) {
		if unit.Needs != 0 {
			r.needy = append(r.needy, len(r.units))
		}
		r.Add(unit)
	}
	r.values = append(r.values, items...)
}

func (r *run[T, R]) stranded(unit int) bool {
	return !r.Scheduler.Done(unit) && !r.layout.Nodes[r.units[unit].Needs].Live
}

// lacksInput reports whether a unit that has just failed needs a node which none of its other hosts seems to reach.
// That node alone would be no majority of the shard.
func (u *unit) lacksInput(err error) bool {
	untried := func(host placement.NodeID) bool { return host != u.Needs && !slices.Contains(u.tried, host) }
	return u.Needs != 0 && fault.Is(err, fault.Unavailable) && len(u.attempts) == 0 && !slices.ContainsFunc(u.Hosts, untried)
}

func (r *run[T, R]) startAll() {
	if layout, _ := r.Map(); layout != r.layout {
		r.layout = layout
		r.Follow(layout.Shards)
	}
	r.Fleet.Update(r.layout, time.Now())
	if r.SetWorkers(r.Fleet.Workers(r.Slots)); !r.draining {
		r.launch(r.Start(time.Now()))
	}
}

func (r *run[T, R]) launch(attempts []Attempt) {
	send := func(e event[R]) {
		select {
		case r.events <- e:
		case <-r.ctx.Done():
		}
	}
	for _, a := range attempts {
		ctx, cancel := context.WithCancel(r.ctx)
		r.cancels[a] = cancel
		r.Fleet.use(a.Node)
		node, value := r.layout.Nodes[a.Node], r.values[a.Unit]
		go func() {
			goroutines.Grow()
			result, err := goroutines.Try("a unit of work", func() (R, error) {
				return r.Run(ctx, node, value, func() { send(event[R]{Attempt: a, released: true}) })
			})
			send(event[R]{Attempt: a, result: result, err: err})
		}()
	}
}

func (r *run[T, R]) settle(e event[R]) error {
	r.endHolding() // a result can be seen before the close that allowed it, and its wait must not count as work
	now := time.Now()
	if e.released {
		r.Release(e.Attempt, now)
		return nil
	}
	r.cancels[e.Attempt]()
	delete(r.cancels, e.Attempt)
	switch {
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	case r.Scheduler.Done(e.Unit), r.stopped[e.Attempt] && e.err != nil:
		r.Drop(e.Attempt)
		return nil
	case e.err == nil:
		for _, rival := range r.Succeed(e.Attempt, now) {
			r.cancels[rival]()
		}
		clear(r.source.nodes)
		items, err := r.Work.Done(r.values[e.Unit], e.result)
		r.add(items)
		return err
	}
	retry := r.Fail(e.Attempt, e.err, now)
	if u := &r.units[e.Unit]; u.lacksInput(e.err) {
		r.Fleet.bar(u.Needs, now)
		return e.err
	}
	if !retry || fault.Is(e.err, fault.SourceDown) && r.source.isDown(e.Attempt, len(r.Fleet.Active())) {
		return e.err
	}
	if r.Failed != nil {
		return r.Failed(e.Node, e.err)
	}
	return nil
}

// sourceFailures has the nodes that the source has failed since a unit last succeeded, and the last one for each unit.
type sourceFailures struct {
	nodes map[placement.NodeID]bool
	last  map[int]placement.NodeID
}

// isDown notes that a node waited in vain for a unit's input, and reports whether the
// source is to blame: it has failed two nodes for this unit, or most of them with no success between.
func (f *sourceFailures) isDown(a Attempt, nodes int) bool {
	if f.last == nil {
		f.nodes, f.last = map[placement.NodeID]bool{}, map[int]placement.NodeID{}
	}
	earlier := f.last[a.Unit]
	f.last[a.Unit], f.nodes[a.Node] = a.Node, true
	return earlier != 0 && earlier != a.Node || 2*len(f.nodes) > nodes
}
