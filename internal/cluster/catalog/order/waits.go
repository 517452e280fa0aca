package order

import (
	"cmp"
	"fmt"
	"slices"
)

// Every wait ends. A ticket waits only for earlier ones, for steps, and for those that have begun. A step waits only
// for claims, and a claim only for earlier claims: see MustLeave. So no circle can form.

// Blocker is what a ticket waits for. Where there are several, it is one that has the table, or else the earliest.
type Blocker struct {
	// What names it if it is no Job.
	Job  uint64
	What string
	// Waiters is how many wait for the same tables ahead of the one that is blocked, up to FarBack.
	Waiters int
}

// FarBack is the place in the queue from which a waiter's turn cannot come at once.
const FarBack = 16

func (b Blocker) String() string {
	if b.Job != 0 {
		return fmt.Sprintf("job %d", b.Job)
	}
	return "an earlier " + b.What
}

// Blocker is nil if the ticket may go on. It need not be in the queue.
func (q Queue) Blocker(t *Ticket) *Blocker {
	other := q.Awaited(t)
	if other == nil {
		return nil
	}
	blocker := &Blocker{Job: other.Job, Waiters: q.waitersAhead(t)}
	if other.Job == 0 {
		blocker.What = other.What
	}
	return blocker
}

// HoldsUp reports whether some ticket waits for the one with an ID.
func (q Queue) HoldsUp(id string) bool {
	i := slices.IndexFunc(q, func(t *Ticket) bool { return t.ID == id })
	return i >= 0 && slices.ContainsFunc(q, func(t *Ticket) bool {
		asks := t.Stage == Waiting && (t.Job != 0 || !t.Role.IsLoad()) // a transaction never does
		return asks && t.meets(q[i]) && q.waits(t, q[i])
	})
}

// HasMigration reports whether a migration or a step wants a table soon.
func (q Queue) HasMigration(name Name) bool {
	return slices.ContainsFunc(q, func(t *Ticket) bool {
		return !t.Role.IsLoad() && (t.Stage == Waiting || t.Stage == Planning) && name.Overlaps(t.Names...) && (t.Role == Step || !q.awaitsBuild(t))
	})
}

// BatchWouldWait reports whether a batch that came now would have to. It needs no seat if it joins a tick.
func (q Queue) BatchWouldWait(name Name) bool {
	return q.Awaited(&Ticket{Number: Last, Names: []Name{name}, Role: Append, Batch: true, Seatless: true}) != nil
}

// Awaited is Blocker, as a ticket.
func (q Queue) Awaited(t *Ticket) *Ticket {
	q = q.cutFarAhead(t)
	var earliest *Ticket
	for _, other := range q {
		if earliest != nil && !other.HasBegun() || !t.meets(other) || !q.waits(t, other) {
			continue
		}
		if other.HasBegun() {
			return other
		}
		earliest = other
	}
	return cmp.Or(earliest, q.seatTaker(t))
}

// AwaitedJob returns the job that a ticket waits for, perhaps by way of a few statements, or 0.
func (q Queue) AwaitedJob(t *Ticket) uint64 {
	for range FarBack {
		if t = q.Awaited(t); t == nil {
			break
		} else if t.Job != 0 {
			return t.Job
		}
	}
	return 0
}

// waits is the rule of the order, for two tickets that have a table in common.
func (q Queue) waits(t, other *Ticket) bool {
	earlier := other.Number < t.Number
	switch {
	case slices.Contains(t.Rivals, other.Number) && other.Role.IsLoad():
		return true
	case t.HasBegun():
		return false
	case t.Role == Step:
		return other.Stage == Claimed
	case !t.Role.IsLoad():
		return other.HasBegun() || earlier && other.Stage != Listing
	case t.wasPassedBy(other):
		return true
	case other.Role.IsLoad():
		return earlier && t.Role.Follows(other.Role)
	case t.Role == Replace && other.Backfill && earlier: // which may move rows out of its condition
		return true
	case t.Role == Amend && other.Backfill && earlier: // which would apply its SET to the new values
		return true
	case other.Stage == Claimed:
		return true
	case other.Stage == Reserved:
		return t.AwaitsBuild
	}
	// A step goes before earlier loads too, or each would wait for a whole backlog.
	return (earlier || other.Role == Step) && !q.passes(t, other)
}

// wasPassedBy reports whether a correction, or a group that may have one, has claimed before the ticket asked for its turn.
// It may not have seen the ticket's condition, and could then publish rows that the ticket's job has already read.
func (t *Ticket) wasPassedBy(load *Ticket) bool {
	return t.Passed && (load.Role == Correct || load.Role == Amend || load.Batch) && load.Stage == Claimed && (t.Stage != Waiting || load.Entered <= t.Entered)
}

// Follows says which earlier loads a load waits for, whatever their keys are. It needs no others to end first, since
// none of them touches a later import's rows.
func (r Role) Follows(earlier Role) bool {
	return r == Replace || r == Amend && earlier != Append || r == Remove && earlier != Append
}

// FollowersOfBatches are the roles that follow some batch.
var FollowersOfBatches = []Role{Replace, Remove, Amend}

// FollowsBatches reports whether the role is among those.
func (r Role) FollowsBatches() bool { return slices.Contains(FollowersOfBatches, r) }

// passes reports whether a load goes before a migration or a step that has yet to begin.
func (q Queue) passes(load, waiter *Ticket) bool {
	switch {
	case waiter.Stage == Listing || waiter.Role == Build && waiter.Stage == Planning:
		return true
	case waiter.Role == Drop || load.AwaitsBuild:
		return false
	case waiter.Role != Step && q.awaitsBuild(waiter): // which may take days
		return true
	}
	return load.Batch && waiter.Role != Alter && q.isHeldUp(waiter)
}

// awaitsBuild reports whether a migration is behind a build that has begun or is paused, or is such a build.
func (q Queue) awaitsBuild(waiter *Ticket) bool {
	return waiter.Stage == Paused || slices.ContainsFunc(q, func(other *Ticket) bool {
		return (other.Stage == Reserved || other.Stage == Paused && other.Number < waiter.Number) && waiter.meets(other)
	})
}

// isHeldUp reports whether a build or a step waits for some load besides the batches that have passed it.
// Those alone must not keep it waiting, or it would starve.
func (q Queue) isHeldUp(waiter *Ticket) bool {
	return slices.ContainsFunc(q, func(load *Ticket) bool {
		hasPassed := load.Batch && load.Entered > waiter.Entered && (load.Number > waiter.Number || waiter.Role == Step)
		return load.Role.IsLoad() && !hasPassed && waiter.meets(load) && q.waits(waiter, load)
	})
}

// MustLeave reports whether a load that has its claim waits for a rival that has none. It must then give its own up,
// since the rival may be behind a migration or a step that waits for that claim.
func (q Queue) MustLeave(t *Ticket) bool {
	return slices.ContainsFunc(q, func(other *Ticket) bool { return !other.HasBegun() && t.meets(other) && q.waits(t, other) })
}

// NeedsBuildsEnd reports whether the ticket cannot have its turn while a build has reserved one of its tables.
func (t *Ticket) NeedsBuildsEnd() bool { return t.AwaitsBuild || !t.Role.IsLoad() && t.Role != Step }

func (q Queue) waitersAhead(t *Ticket) (waiters int) {
	for _, other := range q {
		if waiters == FarBack || Compare(other, t) >= 0 {
			break
		}
		if other.Stage == Waiting && t.meets(other) {
			waiters++
		}
	}
	return waiters
}
