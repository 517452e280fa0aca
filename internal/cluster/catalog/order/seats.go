package order

import (
	"cmp"
	"slices"
)

// Seats bound the prepared loads that a write to a table must be checked against, and that a node has in memory.
// Batches have seats of their own, so that long loads never keep them out. A removal needs none, since it is the only one.

// Backlog is the number of jobs from which they count as one.
const Backlog = 64

// Seats is how many batches, or how many longer loads, may share a table of so many shards.
// With more shards a batch takes longer, and each node has less of it.
func Seats(shards int) int { return min(max(shards/3, 16), 128) }

// BatchSeats is Seats for batches, which get more during a backlog. To queue costs each a write, so that would clear
// slowly or never. More sharers make larger ticks, which wins it back.
func (q Queue) BatchSeats(shards int) int {
	const least = 48
	if len(q) < Backlog+Seats(shards) {
		return Seats(shards)
	}
	return max(Seats(shards), least)
}

func (t *Ticket) needsSeat() bool { return t.wantsSeat() && !t.HasBegun() }

func (t *Ticket) wantsSeat() bool { return (t.Role == Append || t.Role == Correct) && !t.Seatless }

// sitsWith reports whether another ticket wants or has the same kind of seat.
func (t *Ticket) sitsWith(other *Ticket) bool {
	return other.wantsSeat() && other.Batch == t.Batch && t.meets(other)
}

// isInLine reports whether a waiter is held up only by what holds up every later one of its kind.
func (t *Ticket) isInLine() bool {
	return t.Stage == Waiting && !t.Joint && !t.AwaitsBuild && len(t.Rivals) == 0
}

// Seating is how the seats of a ticket's kind are used.
type Seating struct {
	// Taken counts those in use, and Ahead the earlier waiters that have a right to one. All of those may claim at once.
	Taken, Ahead int
	first        *Ticket
}

// Seating keeps one seat for all the earlier waiters that need something else too, so that they don't starve.
// To keep one for each would let them hold up the others.
func (q Queue) Seating(t *Ticket) (s Seating) {
	var holder, waiter *Ticket
	kept := 0
	for _, other := range q {
		isAhead := other.Stage == Waiting && Compare(other, t) < 0
		switch {
		case other.Stage != Claimed && !isAhead || !t.sitsWith(other):
		case !isAhead:
			s.Taken, holder = s.Taken+1, cmp.Or(holder, other)
		case other.isInLine():
			s.Ahead, waiter = s.Ahead+1, cmp.Or(waiter, other)
		default:
			kept = 1
		}
	}
	s.Taken, s.first = s.Taken+kept, cmp.Or(holder, waiter)
	return s
}

// seatTaker is nil if the ticket needs no seat, or may have one.
func (q Queue) seatTaker(t *Ticket) *Ticket {
	if !t.needsSeat() {
		return nil
	}
	seats := Seats(t.Shards)
	if t.Batch {
		seats = q.BatchSeats(t.Shards)
	}
	if s := q.Seating(t); s.Ahead >= FarBack || s.Taken+s.Ahead >= seats {
		return s.first
	}
	return nil
}

// cutFarAhead ends the queue where it is sure that a ticket must wait for a seat, so that a backlog costs each little.
func (q Queue) cutFarAhead(t *Ticket) Queue {
	ahead := 0
	for i := 0; t.needsSeat() && i < len(q) && Compare(q[i], t) < 0; i++ {
		if q[i].isInLine() && t.sitsWith(q[i]) {
			ahead++
		}
		if ahead == FarBack {
			return q[:i+1]
		}
	}
	return q
}

// Pacemaker returns the ticket that is FarBack places ahead of a waiter, among those that ask for the very same.
// Whatever holds that one up holds up the waiter, which so has nothing to try until one of the two tickets changes.
func (q Queue) Pacemaker(id string) (_ string, found bool) {
	own := len(q) - 1
	for own >= 0 && q[own].ID != id {
		own--
	}
	for i, ahead := own-1, 0; i >= 0 && q[own].isInLine(); i-- {
		if !q[i].isInLine() || q[i].Role != q[own].Role || q[i].Batch != q[own].Batch || !slices.Equal(q[i].Names, q[own].Names) {
			continue
		}
		if ahead++; ahead == FarBack {
			return q[i].ID, true
		}
	}
	return "", false
}

// BatchesAhead counts the earlier batches that have seats beside the ticket with an ID, if that is a batch's.
func (q Queue) BatchesAhead(id string) (ahead int) {
	own := slices.IndexFunc(q, func(t *Ticket) bool { return t.ID == id })
	if own < 0 || !q[own].Batch {
		return 0
	}
	for _, other := range q {
		if other.Stage == Claimed && Compare(other, q[own]) < 0 && q[own].sitsWith(other) {
			ahead++
		}
	}
	return ahead
}

// SeatsAreTaken reports whether a batch that came now would find none.
func (q Queue) SeatsAreTaken(name Name, shards int) bool {
	next := &Ticket{Number: Last, Names: []Name{name}, Role: Append, Batch: true, Shards: shards}
	return q.cutFarAhead(next).seatTaker(next) != nil
}
