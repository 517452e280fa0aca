package schedule

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// Postpone, returned by Failed, keeps the unit from running again until wait returns, and lets the others go on.
// Wait's error counts as Failed's.
func Postpone(wait func(context.Context) error) error { return postponement(wait) }

type postponement func(context.Context) error

func (postponement) Error() string { return "schedule: postpone" }

// Work is a set of units and the way to run one.
type Work[T, R any] struct {
	Fleet *Fleet
	Map   func() (*placement.Map, <-chan struct{})
	// Slots is how many units a node runs at once on so many cores. It may change at any time.
	Slots func(cores int) int

	// Brief says that a unit usually costs less than its call, so the last few are soon tried elsewhere too.
	Brief bool

	Items []T
	// More, unless nil, brings further items. The work does not end before it is closed.
	More <-chan []T
	// Place returns the unit of each item, and may put them in another order first.
	Place func([]T) []Unit

	// Run makes one attempt. It may call release once, when all that is left is to wait.
	Run func(ctx context.Context, node placement.Node, value T, release func()) (R, error)
	// Lists, unless nil, takes the place of Run for the units that need a slot.
	Lists *Lists[T, R]
	// Began, unless nil, is told of each attempt that takes a slot.
	Began func(T)
	// Held, unless nil, is what each attempt waits for after its release. It is closed once.
	Held <-chan struct{}
	// Done gets each unit's one result, and returns the items that follow from it. Calls of Place, Done and Failed never overlap.
	Done func(value T, result R) ([]T, error)
	// Failed, if set, sees each failure that would be retried.
	Failed func(node placement.NodeID, err error) error
}

// call is how an attempt runs: on a list, or else by Run.
type call struct {
	list   *list
	place  int
	cancel context.CancelFunc
	// abandoned says that its failure counts for nothing.
	abandoned bool
}

type run[T, R any] struct {
	Work[T, R]
	*Scheduler
	ctx    context.Context
	layout *placement.Map
	values []T
	calls  map[Attempt]call
	// news brings what other goroutines have learnt, to be acted on by Do's.
	news     chan func() error
	draining bool
	source   sourceFailures
	needy    []int // the units that need some node
	// postponed counts the waits of Postpone.
	postponed int
	// queue is that of the lists, and amended has those with withdrawn items.
	queue   uint64
	amended []*list
}

// Do runs the units until all are done, one fails for good, or the work is drained.
func (w Work[T, R]) Do(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run[T, R]{Work: w, Scheduler: New(&w.Fleet.Backoffs), ctx: ctx, calls: map[Attempt]call{}, news: make(chan func() error), queue: rand.Uint64()}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	lastBusy := time.Now()
	r.brief = w.Brief
	if r.holding = w.Held != nil; w.Began != nil {
		r.began = func(unit int) { w.Began(r.values[unit]) }
	}
	if r.startAll(); w.Lists != nil { // Place may ask the fleet
		r.DealAhead(reportEvery(len(r.order)))
	}
	r.add(w.Items)
	for r.startAll(); (r.Left() > 0 || r.More != nil) && !r.drained(); r.tellWithdrawn() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case items, open := <-r.More:
			r.takeMore(items, open)
			r.startAll()
		case <-r.Held:
			r.endHolding()
		case act := <-r.news:
			r.endHolding() // a result can be seen before the close that allowed it, and its wait must not count as work
			if err := act(); err != nil {
				return err
			}
			lastBusy = time.Now()
		case <-ticker.C:
			if r.startAll(); len(r.calls)+r.postponed > 0 || r.Left() == 0 {
				lastBusy = time.Now()
			}
			if time.Since(lastBusy) > patience || slices.ContainsFunc(r.needy, r.stranded) {
				return fault.New(fault.Unavailable, "no live node can do the rest of the work")
			}
		}
	}
	return nil
}

// takeMore goes on to all that More has ready, so that a node gets its part of that in one list.
func (r *run[T, R]) takeMore(items []T, open bool) {
	for ready := true; ready && open; {
		r.add(items)
		select {
		case items, open = <-r.More:
		default:
			ready = false
		}
	}
	if r.expectsMore = open; !open {
		r.More = nil
	}
}

// post has Do's goroutine act.
func (r *run[T, R]) post(act func() error) {
	select {
	case r.news <- act:
	case <-r.ctx.Done():
	}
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
	for id := range r.nodes {
		for _, a := range r.Unqueue(id) {
			r.withdraw(a)
		}
	}
	for a := range r.calls {
		if abandon && !r.attempt(a).released {
			r.stop(a)
		}
	}
}

// stop ends an attempt that is of no more use.
func (r *run[T, R]) stop(a Attempt) {
	if c := r.calls[a]; c.list == nil {
		r.calls[a] = call{cancel: c.cancel, abandoned: true}
		c.cancel()
	} else {
		r.Drop(a, time.Now())
		r.withdraw(a)
	}
}

// drained waits for no node that is suspended, is slow or has no lease: it could take minutes, and in a drain nothing runs twice.
func (r *run[T, R]) drained() bool {
	if !r.draining {
		return false
	}
	for a := range r.calls {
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
	r.SetWorkers(r.Fleet.Workers(r.Slots))
	for _, a := range r.Recall(time.Now()) {
		r.withdraw(a)
	}
	if !r.draining {
		r.launch(r.Start(time.Now()))
	}
}

func (r *run[T, R]) startOn(node placement.NodeID) {
	if !r.draining {
		r.launch(r.StartOn(node, time.Now()))
	}
}

func (r *run[T, R]) launch(attempts []Attempt) {
	var listed []Attempt
	for _, a := range attempts {
		if r.Fleet.use(a.Node); r.Lists != nil && !r.units[a.Unit].Light {
			listed = append(listed, a)
		} else {
			r.runAlone(a)
		}
	}
	r.sendLists(listed)
}

func (r *run[T, R]) runAlone(a Attempt) {
	ctx, cancel := context.WithCancel(r.ctx)
	r.calls[a] = call{cancel: cancel}
	node, value := r.layout.Nodes[a.Node], r.values[a.Unit]
	release := func() {
		r.post(func() error {
			r.Release(a, time.Now())
			r.startOn(a.Node)
			return nil
		})
	}
	go func() {
		goroutines.Grow()
		result, err := goroutines.Try("a unit of work", func() (R, error) { return r.Run(ctx, node, value, release) })
		cancel()
		r.post(func() error {
			if err := r.settle(a, result, err, time.Now()); err != nil {
				return err
			}
			r.startOn(a.Node)
			return nil
		})
	}()
}

// settle takes the outcome of an attempt that ended at some time.
func (r *run[T, R]) settle(a Attempt, result R, failure error, at time.Time) error {
	c := r.calls[a]
	if delete(r.calls, a); c.list != nil {
		c.list.open--
	}
	var err error
	switch {
	case r.ctx.Err() != nil:
		return context.Cause(r.ctx)
	case r.Scheduler.Done(a.Unit), c.abandoned && failure != nil:
		r.Drop(a, at)
	case failure == nil:
		err = r.succeed(a, result, at)
	default:
		err = r.fail(a, failure, at)
	}
	return r.heed(err)
}

// heed acts on what Done or Failed has returned, unless that ends the work.
func (r *run[T, R]) heed(err error) error {
	if errors.Is(err, Drain) {
		r.drain(errors.Is(err, Abandon))
		return nil
	}
	return err
}

func (r *run[T, R]) succeed(a Attempt, result R, at time.Time) error {
	for _, rival := range r.Succeed(a, at) {
		r.stop(rival)
	}
	clear(r.source.nodes)
	items, err := r.Work.Done(r.values[a.Unit], result)
	r.add(items)
	return err
}

func (r *run[T, R]) fail(a Attempt, cause error, at time.Time) error {
	retry := r.Fail(a, cause, at)
	if u := &r.units[a.Unit]; u.lacksInput(cause) {
		r.Fleet.bar(u.Needs, at)
		return cause
	}
	if !retry || fault.Is(cause, fault.SourceDown) && r.source.isDown(a, len(r.Fleet.Active())) {
		return cause
	}
	if r.Failed == nil {
		return nil
	}
	err := r.Failed(a.Node, cause)
	if wait, is := errors.AsType[postponement](err); is {
		r.postpone(a, wait)
		return nil
	}
	return err
}

func (r *run[T, R]) postpone(a Attempt, wait postponement) {
	r.postponed++
	r.Hold(a)
	go func() {
		err := wait(r.ctx)
		r.post(func() error {
			r.postponed--
			r.Resume(a.Unit)
			return r.heed(err)
		})
	}()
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
