package schedule

import (
	"time"

	"bulkhead/internal/cluster/placement"
)

const (
	// A node that failed a call is paused, longer each time, so that the others take its units.
	firstBackoff = 200 * time.Millisecond
	maxBackoff   = 4 * time.Second
	// suspension is the backoff of a node that answers, but whose work is of no use to the others.
	suspension = 20 * time.Second
)

// Backoffs is a job's one view of which nodes are unwell, and so get no units for a while. Its zero value is ready.
type Backoffs struct {
	of map[placement.NodeID]backoff
	// balked has the nodes that have let down a shard's unit, and not done one of that shard since. A replica
	// that is cut off from its leader does so, while its node serves other shards well.
	balked map[replica]bool
}

type replica struct {
	node  placement.NodeID
	shard int
}

type backoff struct {
	length    time.Duration
	until     time.Time
	suspended bool
}

// Paused reports whether the node should get no unit now.
func (r *Backoffs) Paused(id placement.NodeID, now time.Time) bool { return now.Before(r.of[id].until) }

// Suspend is for a node that builders cannot reach, whose link is slow, that has handed the job over, or that keeps restarting.
func (r *Backoffs) Suspend(id placement.NodeID, now time.Time) {
	r.set(id, backoff{maxBackoff, now.Add(suspension), true})
}

func (r *Backoffs) suspended(id placement.NodeID, now time.Time) bool {
	return r.of[id].suspended && r.Paused(id, now)
}

func (r *Backoffs) keepsFailing(id placement.NodeID) bool {
	return r.of[id].length == maxBackoff && !r.of[id].suspended
}

func (r *Backoffs) failed(id placement.NodeID, now time.Time) {
	if !r.Paused(id, now) {
		length := min(max(2*r.of[id].length, firstBackoff), maxBackoff)
		r.set(id, backoff{length: length, until: now.Add(length)})
	}
}

func (r *Backoffs) succeeded(id placement.NodeID) {
	if last, ok := r.of[id]; ok {
		r.set(id, backoff{until: last.until, suspended: last.suspended})
	}
}

func (r *Backoffs) set(id placement.NodeID, to backoff) {
	if r.of == nil {
		r.of = map[placement.NodeID]backoff{}
	}
	r.of[id] = to
}

func (r *Backoffs) hasBalked(id placement.NodeID, u *Unit) bool {
	return u.shard != nil && r.balked[replica{id, *u.shard}]
}

func (r *Backoffs) setBalked(id placement.NodeID, u *Unit, balked bool) {
	switch {
	case u.shard == nil:
	case !balked:
		delete(r.balked, replica{id, *u.shard})
	case r.balked == nil:
		r.balked = map[replica]bool{{id, *u.shard}: true}
	default:
		r.balked[replica{id, *u.shard}] = true
	}
}
