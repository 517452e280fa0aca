package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

const (
	// handicap is how much longer a unit takes away from its owner, which has collected its input. A node that does not
	// host it has the strangersHandicap, since it must send one more copy and leave a check to others.
	handicap, strangersHandicap = 1.3, 2.2
	// inertia is the weight of a node's earlier units in its pace.
	inertia = 0.6
	// A straggler has taken so many times as long as usual, and at least leastStraggle.
	straggles, leastStraggle = 2.5, 2 * time.Second
	// caution weighs how much slower a node is than others, since a slow one also varies more.
	caution = 2
	// If more than one node in stragglerShare has one, the cause is common to all.
	stragglerShare = 16
)

// pace is the nanoseconds for which a unit of size 1 holds a slot, and 0 while that is unknown.
type pace float64

func (p pace) of(size float64) time.Duration { return time.Duration(float64(p) * size) }

func (p *pace) learn(held time.Duration, size float64) {
	last := pace(float64(max(held, 1)) / size)
	*p = inertia*cmp.Or(*p, last) + (1-inertia)*last
}

func (u *Unit) size() float64 { return cmp.Or(u.Size, 1) }

// forecast is of the active nodes together.
type forecast struct {
	pace pace
	// ends is how long they would need for all that is left, if it could be shared out evenly.
	ends time.Duration
	// each is the size of that for one slot. It is known even if the pace is not.
	each float64
}

func (s *Scheduler) foresee(now time.Time) forecast {
	var slots, known, speed float64
	left := s.unbegun
	for _, n := range s.order {
		if !s.keepsUp(n, now) {
			continue
		}
		if slots += float64(n.Slots); n.pace > 0 {
			known, speed = known+float64(n.Slots), speed+float64(n.Slots)/float64(n.pace)
		}
		left += s.backlog(n, now)
	}
	if known == 0 || len(s.running) == 0 { // no estimate may keep every node waiting
		return forecast{each: left / max(slots, 1)}
	}
	usual := pace(known / speed)
	return forecast{usual, usual.of(left / slots), left / slots}
}

// backlog is the size of what a node has been given, and has probably not done.
func (s *Scheduler) backlog(n *node, now time.Time) (left float64) {
	for _, id := range n.running {
		size := s.units[id].size()
		left += max(size-float64(s.age(id, n.ID, now))/float64(cmp.Or(s.paceOf(n, now), math.MaxFloat32)), size/4)
	}
	for _, id := range n.queued {
		left += s.units[id].size()
	}
	return left
}

// shareOf is the size of what a node would do of all that is left.
func (s *Scheduler) shareOf(n *node, now time.Time) float64 {
	share := s.forecast.each * float64(n.Slots)
	if s.forecast.pace > 0 {
		share *= float64(s.forecast.pace / s.paceOf(n, now))
	}
	return share
}

// quickest returns the position of the host that has been so far, or 0 if that is unknown.
func (s *Scheduler) quickest(hosts []placement.NodeID, now time.Time) (best int) {
	paceOf := func(i int) pace {
		if n := s.node(hosts[i]); n.pace > 0 {
			return s.paceOf(n, now)
		}
		return math.MaxFloat32
	}
	for i := range hosts {
		if paceOf(i) < paceOf(best) {
			best = i
		}
	}
	return best
}

// straggling lists the units that would hold up the end, the oldest first. One that is far later than usual will probably need as long again.
func (s *Scheduler) straggling(now time.Time) (ids []int) {
	if !s.onOwnMachines() || s.expectsMore || s.forecast.pace == 0 {
		return nil
	}
	ages := map[int]time.Duration{}
	for id := range s.running {
		u := &s.units[id]
		if u.done || len(u.attempts) >= tries || slices.ContainsFunc(u.attempts, func(a attempt) bool { return a.released }) {
			continue
		}
		latest := u.attempts[len(u.attempts)-1]
		age, usual := s.knownUntil(latest, now).Sub(latest.since), s.forecast.pace.of(u.size())
		if age > max(time.Duration(straggles*float64(usual)), leastStraggle) && age > s.forecast.ends {
			ids, ages[id] = append(ids, id), age
		}
	}
	slices.SortFunc(ids, func(a, b int) int { return cmp.Or(cmp.Compare(ages[b], ages[a]), a-b) })
	if len(ids) > 1+len(s.order)/stragglerShare {
		return nil
	}
	return ids
}

// overtake has a quick node run a straggler again before its own units, which others can still take.
func (s *Scheduler) overtake(n *node, now time.Time) (int, bool) {
	if len(s.stragglers) == 0 || n.pace == 0 || s.paceOf(n, now) > s.forecast.pace {
		return 0, false
	}
	for i, id := range s.stragglers {
		u := &s.units[id]
		runsElsewhere := len(u.attempts) > 0 && !slices.ContainsFunc(u.attempts, func(a attempt) bool { return a.queued || a.node == n.ID })
		if !u.done && runsElsewhere && s.may(n, id, now) {
			s.stragglers = slices.Delete(s.stragglers, i, i+1)
			return id, true
		}
	}
	return 0, false
}

// inTime is false if the others would be waiting for n to finish the unit, which they could have run themselves.
func (s *Scheduler) inTime(n *node, id int, now time.Time) bool {
	u, others := &s.units[id], s.forecast.pace
	if u.Owner == n.ID {
		others *= handicap
	}
	return others == 0 || u.Hosts != nil && !u.Portable || (s.paceOf(n, now)-others).of(caution*u.size()) <= s.forecast.ends
}

// hasTimeToSpare reports whether the node could run another's unit and still end with the fleet.
// It trusts no node's first unit, which also collected the input of the others.
func (s *Scheduler) hasTimeToSpare(n *node, now time.Time) bool {
	return n.released > 1 && s.finishes(n, now) < s.forecast.ends-n.pace.of(handicap)
}

// paceOf allows for a node that has become slower since its last unit.
func (s *Scheduler) paceOf(n *node, now time.Time) pace {
	p := cmp.Or(n.pace, s.forecast.pace)
	if len(n.running) > 0 {
		id := n.running[0]
		p = max(p, pace(float64(s.age(id, n.ID, s.knownUntil(*s.attempt(Attempt{id, n.ID}), now)))/s.units[id].size()))
	}
	return p
}

// finishes is how long from now the node is expected to take for all that it owns.
func (s *Scheduler) finishes(n *node, now time.Time) time.Duration {
	if n.Slots == 0 || n.Slow || s.backoffs.Paused(n.ID, now) || len(n.running) == 0 && s.free[n.Machine] <= 0 {
		return math.MaxInt64
	}
	each, first := s.paceOf(n, now).of(1), time.Duration(0)
	if len(n.running) >= n.Slots {
		first = max(each-s.age(n.running[0], n.ID, now), each/3)
	}
	return first + each*time.Duration((len(n.queued)+len(n.owned)+n.Slots-1)/n.Slots)
}

// sparesOwner reports whether an attempt away from its unit's owner should fetch its input without that. It costs
// a call to every node, but a slow owner would take longer, and near the end many nodes have nothing else to do.
func (s *Scheduler) sparesOwner(a Attempt, now time.Time) bool {
	const slowOwner, lastUnits = 1.5, 2
	u, usual := &s.units[a.Unit], s.forecast.pace
	if u.Owner == 0 || u.Owner == a.Node || usual == 0 {
		return false
	}
	return len(u.attempts) > 1 || s.paceOf(s.node(u.Owner), now) > slowOwner*usual || s.forecast.ends < usual.of(lastUnits)
}
