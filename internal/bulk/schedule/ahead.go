package schedule

import (
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

// With lists, a node gets units ahead of its free slots: a part of what it is expected to do, and a part of the rest
// whenever it has begun them all. The last ones go out one at a time, to whoever is free.

const (
	// aheadShare is that part.
	aheadShare = 0.66
	// mostAhead bounds a list.
	mostAhead = 32
)

// DealAhead lets attempts begin on nodes that have no free slot. News of them may then be so late.
func (s *Scheduler) DealAhead(lag time.Duration) { s.ahead, s.lag = true, lag }

// served returns the nodes that Start deals to. While units come in a trickle, one that is busy waits until several
// have come, or the lists would fill the coordinator's core just when it must find the rest.
func (s *Scheduler) served(now time.Time) []*node {
	if !s.ahead || !s.expectsMore {
		return s.order
	} else if now.Sub(s.toppedUp) >= s.lag {
		s.toppedUp = now
		return s.order
	}
	return slices.DeleteFunc(slices.Clone(s.order), func(n *node) bool { return len(n.running) > 0 })
}

// fillQueue is for a node whose slots have just been filled, or that has begun all it was given.
func (s *Scheduler) fillQueue(n *node, now time.Time) (dealt []Attempt) {
	if !s.ahead || !s.onOwnMachines() || len(n.queued) > 0 && !s.expectsMore || len(n.running) < n.Slots || !s.keepsUp(n, now) {
		return nil
	}
	n.queuedFor = n.Slots
	room := aheadShare*s.shareOf(n, now) - s.backlog(n, now)
	if s.expectsMore { // what is known is only a part, and a round trip takes long while the coordinator lists
		room = s.forecast.each*float64(n.Slots) - s.backlog(n, now)
	}
	fits := func(id int) bool {
		return s.units[id].size() <= room && !s.units[id].Short
	}
	for len(dealt) < mostAhead {
		id, ok := s.first(n, now, new(*node), fits)
		if !ok {
			break
		}
		u := &s.units[id]
		u.attempts, n.queued, room = append(u.attempts, attempt{node: n.ID, since: now, queued: true}), append(n.queued, id), room-u.size()
		dealt = append(dealt, Attempt{id, n.ID})
	}
	return dealt
}

// promote gives an attempt in a node's queue its slot.
func (s *Scheduler) promote(n *node, id int, since time.Time) {
	t := s.attempt(Attempt{id, n.ID})
	t.queued, t.since = false, since
	n.queued = slices.DeleteFunc(n.queued, func(other int) bool { return other == id })
	s.occupy(id, n)
}

// Confirm takes a node's word for when an attempt began.
func (s *Scheduler) Confirm(a Attempt, began time.Time) {
	if t := s.attempt(a); t.queued {
		s.promote(s.node(a.Node), a.Unit, began)
	} else if !t.released && began.After(t.since) {
		t.since = began
	}
}

// Recall puts back the units that wait on a node which would get to them too late. Their attempts are to be stopped.
func (s *Scheduler) Recall(now time.Time) (recalled []Attempt) {
	for _, n := range s.nodes {
		for len(n.queued) > 0 && (n.Slots != n.queuedFor || !s.keepsUp(n, now) || s.isOverloaded(n, now)) {
			recalled = append(recalled, s.putBack(n))
		}
	}
	return recalled
}

// isOverloaded is more patient with units that have owners, which cost more anywhere else.
func (s *Scheduler) isOverloaded(n *node, now time.Time) bool {
	limit := s.forecast.ends
	if s.units[n.queued[0]].Owner != 0 {
		limit += s.forecast.pace.of(1)
	}
	return !s.expectsMore && s.forecast.pace > 0 && s.paceOf(n, now).of(s.backlog(n, now)/float64(n.Slots)) > limit
}

// Unqueue is Recall for all that wait on a node.
func (s *Scheduler) Unqueue(id placement.NodeID) (recalled []Attempt) {
	for n := s.node(id); len(n.queued) > 0; {
		recalled = append(recalled, s.putBack(n))
	}
	return recalled
}

// putBack takes the last unit of a node's queue.
func (s *Scheduler) putBack(n *node) Attempt {
	a := Attempt{n.queued[len(n.queued)-1], n.ID}
	n.queued, s.units[a.Unit].attempts = n.queued[:len(n.queued)-1], nil
	queue := s.queueOf(a.Unit)
	*queue = slices.Insert(*queue, 0, a.Unit)
	return a
}
