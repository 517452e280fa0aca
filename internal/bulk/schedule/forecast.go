package schedule

import (
	"cmp"
	"math"
	"time"
)

const (
	// handicap is how much longer a unit takes away from its owner, which has collected its input.
	handicap = 1.3
	// inertia is the weight of a node's earlier units in its pace.
	inertia = 0.3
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
		for _, id := range n.running {
			size := s.units[id].size()
			left += max(size-float64(s.age(id, n.ID, now))/float64(cmp.Or(n.pace, math.MaxFloat32)), size/4)
		}
	}
	if known == 0 || len(s.running) == 0 { // no estimate may keep every node waiting
		return forecast{}
	}
	usual := pace(known / speed)
	return forecast{usual, usual.of(left / slots)}
}

// inTime is false if the others would be waiting for n to finish the unit, which they could have run themselves.
func (s *Scheduler) inTime(n *node, id int) bool {
	u, others := &s.units[id], s.forecast.pace
	if u.Owner == n.ID { // steal counts the handicap too, or each would leave the unit to the other
		others *= handicap
	}
	return others == 0 || u.Hosts != nil && !u.Portable || (n.pace-others).of(u.size()) <= s.forecast.ends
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
		p = max(p, pace(float64(s.age(id, n.ID, now))/s.units[id].size()))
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
	return first + each*time.Duration((len(n.owned)+n.Slots-1)/n.Slots)
}
