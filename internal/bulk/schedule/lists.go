package schedule

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/placement"
)

// Lists is the way to give a node several units in one call.
type Lists[T, R any] struct {
	// Send and Amend are as in package worklist.
	Send  func(ctx context.Context, node placement.Node, header worklist.Header, items []T, report func([]worklist.Event[R])) error
	Amend func(ctx context.Context, node placement.Node, a worklist.Amendment) error
	// SparingOwner, unless nil, changes an item so that it asks nothing of its unit's owner.
	SparingOwner func(T) T
	// Waits, unless nil, is called for each list that is released while Work.Held is open.
	Waits func(context.Context)
}

// reportEvery keeps a fleet's reports to a few hundred a second. Beyond the limit, pings would take their place.
func reportEvery(nodes int) time.Duration {
	return min(time.Duration(nodes)*2500*time.Microsecond, 1500*time.Millisecond)
}

// list is one that a node has been sent.
type list struct {
	id       uint64
	node     placement.Node
	attempts []Attempt
	// open counts those whose end is awaited.
	open int
	ctx  context.Context
	end  context.CancelCauseFunc
	held bool
	// withdrawn are the places of which the node has yet to be told.
	withdrawn []int
}

// sendLists gives each node one with its attempts.
func (r *run[T, R]) sendLists(attempts []Attempt) {
	var lists []*list
	byNode := map[placement.NodeID]*list{}
	for _, a := range attempts {
		l := byNode[a.Node]
		if l == nil {
			l = &list{id: rand.Uint64(), node: r.layout.Nodes[a.Node], held: r.Held != nil}
			l.ctx, l.end = context.WithCancelCause(r.ctx)
			byNode[a.Node], lists = l, append(lists, l)
		}
		r.calls[a] = call{list: l, place: len(l.attempts)}
		l.attempts, l.open = append(l.attempts, a), l.open+1
	}
	for _, l := range lists {
		items := make([]T, len(l.attempts))
		for i, a := range l.attempts {
			if items[i] = r.values[a.Unit]; r.Lists.SparingOwner != nil && r.sparesOwner(a, time.Now()) {
				items[i] = r.Lists.SparingOwner(items[i])
			}
		}
		header := worklist.Header{
			Queue: r.queue, ID: l.id, Slots: r.node(l.node.ID).Slots, ReportEvery: r.lag, Held: l.held, ExpectsMore: r.expectsMore,
			AsksEarly: r.onOwnMachines(), // or another node of its machine would get the slot, and use it at once
		}
		go r.sendList(l, header, items)
	}
}

func (r *run[T, R]) sendList(l *list, header worklist.Header, items []T) {
	goroutines.Grow()
	defer l.end(nil)
	_, err := goroutines.Try("a list of work", func() (any, error) {
		return nil, r.Lists.Send(l.ctx, l.node, header, items, func(events []worklist.Event[R]) {
			r.post(func() error { return r.settleReport(l, events) })
		})
	})
	// An attempt that is open after a list has ended well was withdrawn by nobody.
	err = cmp.Or(context.Cause(l.ctx), err, error(fault.New(fault.Unavailable, "the node has dropped some of its work")))
	r.post(func() error { return r.settleLoss(l, err) })
}

func (r *run[T, R]) settleReport(l *list, events []worklist.Event[R]) error {
	now := time.Now()
	for _, e := range events {
		a := l.attempts[e.Item]
		if r.calls[a].list != l { // it has been withdrawn
			continue
		}
		at := now.Add(-e.Ago)
		r.Confirm(a, at.Add(-e.Ran))
		if e.Released {
			r.Release(a, at)
			r.letProceed(l)
		} else if err := r.settle(a, e.Result, e.Err, at); err != nil {
			return err
		}
	}
	r.startOn(l.node.ID)
	return nil
}

// settleLoss fails what was left of a list. The units that had not begun are not to blame.
func (r *run[T, R]) settleLoss(l *list, cause error) error {
	if l.open == 0 {
		return nil
	}
	r.Fleet.failed(l.node.ID, time.Now())
	for _, a := range r.Unqueue(l.node.ID) {
		r.withdraw(a)
	}
	for _, a := range l.attempts {
		if r.calls[a].list != l {
			continue
		} else if err := r.settle(a, *new(R), cause, time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// letProceed is for a list that the node is known to have.
func (r *run[T, R]) letProceed(l *list) {
	if !l.held {
		return
	}
	l.held = false
	held := r.Held
	go func() {
		if held != nil {
			if r.Lists.Waits != nil {
				r.Lists.Waits(l.ctx)
			}
			select {
			case <-held:
			case <-l.ctx.Done():
				return
			}
		}
		if err := r.Lists.Amend(l.ctx, l.node, worklist.Amendment{ID: l.id, Proceed: true}); err != nil {
			l.end(err)
		}
	}()
}

// withdraw ends an attempt on a list, which the Scheduler has dropped. The node is told by tellWithdrawn.
func (r *run[T, R]) withdraw(a Attempt) {
	c := r.calls[a]
	delete(r.calls, a)
	if c.list.open--; len(c.list.withdrawn) == 0 {
		r.amended = append(r.amended, c.list)
	}
	c.list.withdrawn = append(c.list.withdrawn, c.place)
}

func (r *run[T, R]) tellWithdrawn() {
	for _, l := range r.amended {
		amendment := worklist.Amendment{ID: l.id, Withdrawn: l.withdrawn}
		if l.withdrawn = nil; l.open == 0 {
			l.end(nil)
		} else {
			go func() { _ = r.Lists.Amend(l.ctx, l.node, amendment) }() // at worst they run for nothing
		}
	}
	r.amended = nil
}
