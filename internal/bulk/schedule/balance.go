package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A plan leaves a node alone that ends within slack units of the fleet. Only nodes that have done leastBuilds help.
const slack, leastBuilds = 0.5, 2

// outlook is a node's future in a plan.
type outlook struct {
	*node
	ends, each time.Duration
	// movable are the units that it has not begun, in their order.
	movable []int
}

// balance plans all moves at once: the latest node gives its last unit to a host, or else to any node, until none is late.
func (s *Scheduler) balance(now time.Time) {
	if s.forecast.pace == 0 {
		return
	}
	all, of := make([]*outlook, 0, len(s.order)), map[*node]*outlook{}
	for _, n := range s.order {
		n.helps = n.helps[:0]
		if ends := s.finishes(n, now); ends < math.MaxInt64 {
			o := &outlook{node: n, ends: ends, each: s.paceOf(n, now).of(1 / float64(n.Slots)), movable: slices.Concat(n.queued, n.owned)}
			if len(o.movable) == 0 && len(n.running) == 0 {
				o.ends = 0
			}
			all, of[n] = append(all, o), o
		}
	}
	goal := s.forecast.ends + s.forecast.pace.of(slack)
	slices.SortFunc(all, func(a, b *outlook) int { return cmp.Or(cmp.Compare(b.ends, a.ends), cmp.Compare(a.ID, b.ID)) })
	with := func(o *outlook, cost float64) time.Duration { return o.ends + time.Duration(float64(o.each)*cost) }
	move := func(from, to *outlook, cost float64) {
		last := len(from.movable) - 1
		to.helps, to.ends = append(to.helps, from.movable[last]), with(to, cost)
		from.movable, from.ends = from.movable[:last], from.ends-from.each
	}
	for {
		var late *outlook
		for _, o := range all {
			if o.ends > goal && len(o.movable) > 0 && (late == nil || o.ends > late.ends) {
				late = o
			}
		}
		if late == nil {
			return
		}
		u := &s.units[late.movable[len(late.movable)-1]]
		var host, stranger *outlook
		for _, id := range u.Hosts {
			if o := of[s.node(id)]; o != nil && o != late && o.released >= leastBuilds && (host == nil || with(o, handicap) < with(host, handicap)) {
				host = o
			}
		}
		if host != nil && with(host, handicap) <= goal && with(host, handicap) < late.ends {
			move(late, host, handicap)
			continue
		}
		cost := strangersHandicap
		for _, o := range all {
			if u.Portable && o.Active && o.released >= leastBuilds && (stranger == nil || with(o, cost) < with(stranger, cost)) {
				stranger = o
			}
		}
		switch {
		case host != nil && with(host, handicap) < late.ends && (stranger == nil || with(host, handicap) <= with(stranger, cost)):
			move(late, host, handicap)
		case stranger != nil && with(stranger, cost) < late.ends:
			move(late, stranger, cost)
		default:
			late.movable = nil
		}
	}
}

// help takes a unit that the plan has for n.
func (s *Scheduler) help(n *node, now time.Time, fits func(int) bool) (int, bool) {
	for i, id := range n.helps {
		owner := s.node(s.units[id].Owner)
		if at := slices.Index(owner.owned, id); at >= 0 && fits(id) && s.may(n, id, now) {
			s.unbegun -= s.units[id].size()
			owner.owned, s.waiting = slices.Delete(owner.owned, at, at+1), s.waiting-1
			n.helps = slices.Delete(n.helps, i, i+1)
			return id, true
		}
	}
	return 0, false
}
