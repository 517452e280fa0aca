package dispatch

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

// leastGain is what a second attempt must be expected to save, since it costs every node that it pulls from.
const leastGain = time.Second

// lag is a running unit, and how long it is expected to go on.
type lag struct {
	unit int
	left time.Duration
}

// visit gives the node, as a guest, a unit of the hosts that are furthest behind, or else
// one that a slower node is running. A unit that has failed once is left to its hosts.
func (q *queue) visit(id placement.NodeID, slots int, now time.Time, welcome func(u int) bool) (int, bool) {
	h := q.host(id)
	if !h.free(slots, now) {
		return 0, false
	}
	u, ok := q.furthestBehind(welcome)
	if !ok && h.busy == 0 && h.best > 0 {
		u, ok = q.overtake(h.best, welcome)
	}
	if ok {
		q.begin(u, id, now)
	}
	return u, ok
}

func (q *queue) furthestBehind(welcome func(u int) bool) (found int, ok bool) {
	q.fresh = slices.DeleteFunc(q.fresh, func(u int) bool { return q.units[u].attempts != nil })
	backlog, most := map[placement.NodeID]int{}, 0
	for _, u := range q.fresh {
		group := slices.Min(q.units[u].hosts)
		if backlog[group]++; backlog[group] > most && welcome(u) {
			found, ok, most = u, true, backlog[group]
		}
	}
	return found, ok
}

// overtake picks a running unit that a guest, which needs so long for one, should finish well before its node.
func (q *queue) overtake(needs time.Duration, welcome func(u int) bool) (int, bool) {
	for _, l := range q.lagging {
		if l.left < needs+leastGain {
			break
		}
		if q.units[l.unit].onFirstAttempt() && welcome(l.unit) {
			return l.unit, true
		}
	}
	return 0, false
}

func (u *unit) onFirstAttempt() bool {
	return !u.done && !u.visited && u.failures == 0 && len(u.attempts) == 1
}

// findLagging expects a unit to take as long as its node's last one. Once it is
// past that, or if it is the node's first, it is taken to be two thirds done.
func (q *queue) findLagging(now time.Time) {
	q.lagging = q.lagging[:0]
	for u := range q.running {
		if !q.units[u].onFirstAttempt() {
			continue
		}
		for id, since := range q.units[u].attempts {
			age := now.Sub(since)
			left := q.host(id).last - age
			if left < 0 {
				left = age / 2
			}
			q.lagging = append(q.lagging, lag{u, left})
		}
	}
	slices.SortFunc(q.lagging, func(a, b lag) int { return cmp.Compare(b.left, a.left) })
}

// handBack ends a guest's attempt that went well, and leaves the rest of the unit to its hosts.
func (q *queue) handBack(u int, id placement.NodeID, now time.Time) {
	q.finish(u, id, now)
	q.units[u].visited, q.units[u].handedBack = true, true
}

// handedBackTo finds the node a unit that a guest has left. What remains is short, so it gets a slot of its own.
func (q *queue) handedBackTo(id placement.NodeID, slots int, now time.Time) (int, bool) {
	h := q.host(id)
	if slots == 0 || !h.free(slots+1, now) {
		return 0, false
	}
	for _, u := range h.units {
		if _, running := q.units[u].attempts[id]; q.units[u].handedBack && !q.units[u].done && !running {
			return u, true
		}
	}
	return 0, false
}
