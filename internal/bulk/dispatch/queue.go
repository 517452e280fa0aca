package dispatch

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

const (
	// A node that failed a call rests, longer each time, so that the others take its units.
	firstRest = 200 * time.Millisecond
	longRest  = 4 * time.Second
	// avoidFor keeps a unit from the node that failed it while others may take it.
	avoidFor = 2 * time.Second
	// A unit is a straggler once it has run this much longer than 2.5 times the mean,
	// and than any unit that has finished: on a crowded machine the mean lags.
	stragglerSlack = time.Second
	assumedMean    = 2 * time.Second
)

type unit struct {
	hosts    []placement.NodeID // nil: any node
	done     bool
	attempts map[placement.NodeID]time.Time
	// visited: a guest has done its part. handedBack: and no host has begun the rest.
	visited, handedBack bool

	failures     int
	firstFailure time.Time
	lastFailure  time.Time
	failedOn     placement.NodeID
	unreadOn     placement.NodeID // where the source last failed it
}

type host struct {
	units     []int // those tied to this node, its own first
	busy      int
	rest      time.Duration
	restUntil time.Time
	// last is how long its latest whole unit took, and best the least that one would have taken alone.
	last, best time.Duration
}

// queue decides which node runs which unit next. It has no clock and does no I/O.
type queue struct {
	units    []unit
	anywhere []int // waiting units that any node may run
	fresh    []int // units with hosts that no node had begun when last looked at
	running  map[int]struct{}
	nodes    map[placement.NodeID]*host
	left     int
	// overdue are the units that had been running since before due when last looked at, the oldest first.
	overdue []int
	due     time.Time
	// lagging are the units that a guest might finish sooner, when last looked at, with the longest to go first.
	lagging []lag
	// unread has the nodes that the source has failed since a unit last succeeded.
	unread map[placement.NodeID]bool
	// Of the attempts that won.
	spent, longest time.Duration
}

func newQueue(hosts [][]placement.NodeID) *queue {
	q := &queue{
		units: make([]unit, len(hosts)), left: len(hosts),
		running: map[int]struct{}{}, nodes: map[placement.NodeID]*host{}, unread: map[placement.NodeID]bool{},
	}
	for u, ids := range hosts {
		q.units[u].hosts = ids
		if ids == nil {
			q.anywhere = append(q.anywhere, u)
		} else if len(ids) > 0 {
			q.host(ids[0]).units = append(q.host(ids[0]).units, u)
			q.fresh = append(q.fresh, u)
		}
	}
	// Helpers start from the far end, so they rarely take what the owner would run next.
	for u, ids := range slices.Backward(hosts) {
		for _, id := range ids[min(1, len(ids)):] {
			q.host(id).units = append(q.host(id).units, u)
		}
	}
	return q
}

func (q *queue) host(id placement.NodeID) *host {
	if q.nodes[id] == nil {
		q.nodes[id] = new(host)
	}
	return q.nodes[id]
}

// start gives the node its next unit, if it has a free slot and there is one.
func (q *queue) start(id placement.NodeID, slots int, now time.Time) (int, bool) {
	h := q.host(id)
	u, ok := q.handedBackTo(id, slots, now)
	if !ok && h.free(slots, now) {
		u, ok = q.waiting(id, now)
	}
	if !ok && h.busy == 0 && h.free(slots, now) {
		u, ok = q.straggler(id, now)
	}
	if ok {
		q.begin(u, id, now)
	}
	return u, ok
}

func (h *host) free(slots int, now time.Time) bool { return h.busy < slots && !now.Before(h.restUntil) }

func (q *queue) begin(u int, id placement.NodeID, now time.Time) {
	if q.units[u].attempts == nil {
		q.units[u].attempts = map[placement.NodeID]time.Time{}
	}
	q.units[u].attempts[id], q.units[u].handedBack = now, false
	q.running[u] = struct{}{}
	q.host(id).busy++
}

func (q *queue) waiting(id placement.NodeID, now time.Time) (int, bool) {
	ready := func(u int) bool {
		return !q.units[u].done && len(q.units[u].attempts) == 0 && !q.units[u].avoids(id, now)
	}
	if i := slices.IndexFunc(q.host(id).units, ready); i >= 0 {
		return q.host(id).units[i], true
	}
	i := slices.IndexFunc(q.anywhere, ready)
	if i < 0 {
		return 0, false
	}
	u := q.anywhere[i]
	q.anywhere[i] = q.anywhere[0]
	q.anywhere = q.anywhere[1:]
	return u, true
}

func (u *unit) hostedBy(id placement.NodeID) bool {
	return u.hosts == nil || slices.Contains(u.hosts, id)
}

func (u *unit) avoids(id placement.NodeID, now time.Time) bool {
	return u.failedOn == id && now.Sub(u.lastFailure) < avoidFor
}

// findOverdue looks for stragglers once, and not for each of a thousand idle nodes.
func (q *queue) findOverdue(now time.Time) {
	mean := assumedMean
	if won := len(q.units) - q.left; won > 0 {
		mean = q.spent / time.Duration(won)
	}
	q.due = now.Add(-max(mean*5/2, min(q.longest, 5*mean)) - stragglerSlack)
	q.overdue = q.overdue[:0]
	for u := range q.running {
		if q.units[u].began(now).Before(q.due) {
			q.overdue = append(q.overdue, u)
		}
	}
	slices.SortFunc(q.overdue, func(a, b int) int { return q.units[a].began(now).Compare(q.units[b].began(now)) })
}

// began is when the oldest running attempt did, or now if there is none.
func (u *unit) began(now time.Time) time.Time {
	for _, since := range u.attempts {
		if since.Before(now) {
			now = since
		}
	}
	return now
}

// straggler picks the longest-running unit that is worth a second attempt on an idle node.
func (q *queue) straggler(id placement.NodeID, now time.Time) (int, bool) {
	for _, u := range q.overdue {
		if c := &q.units[u]; !c.done && len(c.attempts) == 1 && c.began(now).Before(q.due) && !c.avoids(id, now) && c.hostedBy(id) {
			return u, true
		}
	}
	return 0, false
}

// unattended reports whether no node is at work on any of the units that this one hosts.
func (q *queue) unattended(id placement.NodeID) bool {
	return !slices.ContainsFunc(q.host(id).units, func(u int) bool { return len(q.units[u].attempts) > 0 })
}

// end removes an attempt, and returns when it began.
func (q *queue) end(u int, id placement.NodeID) time.Time {
	since := q.units[u].attempts[id]
	delete(q.units[u].attempts, id)
	if len(q.units[u].attempts) == 0 {
		delete(q.running, u)
	}
	q.host(id).busy--
	return since
}

// finish ends an attempt that went well.
func (q *queue) finish(u int, id placement.NodeID, now time.Time) {
	h := q.host(id)
	took := now.Sub(q.end(u, id))
	if !q.units[u].visited {
		alone := took / time.Duration(h.busy+1)
		h.last, h.best = took, min(cmp.Or(h.best, alone), alone)
	}
	q.spent, q.longest = q.spent+took, max(q.longest, took)
	h.rest = 0
	clear(q.unread)
}

func (q *queue) succeed(u int, id placement.NodeID, now time.Time) {
	q.finish(u, id, now)
	q.units[u].done = true
	q.left--
}

// fail puts the unit back, and returns how often and for how long it has been failing.
func (q *queue) fail(u int, id placement.NodeID, now time.Time) (int, time.Duration) {
	q.end(u, id)
	if h := q.host(id); !now.Before(h.restUntil) {
		h.rest = min(max(2*h.rest, firstRest), longRest)
		h.restUntil = now.Add(h.rest)
	}
	failed := &q.units[u]
	if failed.failures == 0 {
		failed.firstFailure = now
	}
	failed.failures++
	failed.lastFailure, failed.failedOn = now, id
	if failed.hosts == nil && len(failed.attempts) == 0 {
		q.anywhere = slices.Insert(q.anywhere, 0, u)
	}
	return failed.failures, now.Sub(failed.firstFailure)
}

// sourceIsDown notes that a node waited in vain for a unit's input, and reports whether the
// source is to blame: it has failed two nodes for this unit, or most of them with no success between.
func (q *queue) sourceIsDown(u int, id placement.NodeID, liveNodes int) bool {
	earlier := q.units[u].unreadOn
	q.units[u].unreadOn, q.unread[id] = id, true
	return earlier != 0 && earlier != id || 2*len(q.unread) > liveNodes
}
