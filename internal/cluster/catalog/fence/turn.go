package fence

import (
	"cmp"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
)

// Turn is the ID of a ticket that stays at the head of the queue while its statement reads the table and decides what to
// do. A Migration or a Job takes the place over. They are refused if it has been dropped. The zero Turn has no place.
type Turn string

// TakeTurn queues the ticket, and returns what it waits for. The caller repeats it until there is no blocker, and later calls Leave.
func TakeTurn(tx *kv.Tx, ticket Ticket, permit Permit) (*Blocker, error) {
	if _, left := receipt(tx, ticket.ID); left || ticket.lost(tx) {
		return nil, errLostPlace
	}
	if err := checkVisible(ticket.Names...); err != nil {
		return nil, err
	}
	blocker := ticket.blocker(tx)
	if ticket.wait(tx); blocker != nil {
		return blocker, nil
	}
	ticket.stayAhead(tx)
	return nil, permit.check(tx)
}

// stayAhead moves a ticket that has its turn before the imports that it has passed, which could otherwise claim the table meanwhile.
func (t Ticket) stayAhead(tx *kv.Tx) {
	var stored Ticket
	tx.Get(ticketPrefix+t.ID, &stored)
	if passed := stored.ahead(readQueue(tx), func(other *Ticket) bool { return !other.Listing }); passed != nil {
		stored.Place = passed[0].Place - 1
		stored.put(tx)
	}
}

// In returns m, to be made in the place of a turn.
func (m Migration) In(turn Turn) Migration {
	m.turn = turn
	return m
}

// pass takes the turn's ticket out of the queue, and returns it.
func (t Turn) pass(tx *kv.Tx) (ticket Ticket, found bool) {
	if found = t != "" && tx.Get(ticketPrefix+string(t), &ticket); found {
		tx.Delete(ticketPrefix + string(t))
	}
	return ticket, found
}

// takePlace queues a new job in the place of its turn or, if it is a statement that writes rows, at the end. Its node
// may be lost before it asks for the table, and it would then change rows that came after it was seen running.
// So could a replace_where while it lists its files. Other jobs queue once they have a plan, which may take minutes.
func (j Job) takePlace(tx *kv.Tx) error {
	if held, found := cmp.Or(j.Turn, j.Statement.Turn).pass(tx); found {
		ticket := j.ticket(held.Since)
		ticket.Place = held.Place
		ticket.wait(tx)
	} else if j.Turn != "" {
		return errLostPlace
	} else if j.Parent == 0 && slices.Contains([]Kind{Delete, Update, Insert, Undo, Rewrite}, j.Kind) {
		ticket := j.ticket(time.Time{})
		ticket.Behind = ticket.awaitedSharers(tx)
		ticket.Place = tx.Revision()
		ticket.put(tx)
	} else if j.Replaces {
		j.queueWhileListing(tx)
	}
	return nil
}

func (j Job) queueWhileListing(tx *kv.Tx) {
	tx.Get(joinedKey, nil) // so that no other gets the same place
	ticket := j.ticket(time.Time{})
	ticket.Place, ticket.Listing, ticket.Removes = tx.Revision(), true, j.Replaces
	ticket.put(tx)
}

// awaitedSharers returns those that a new ticket's job cannot begin before. Batches pass it while one of them is there,
// unless it would then remove their rows. Its commit fails if another has joined the queue meanwhile.
func (t Ticket) awaitedSharers(tx *kv.Tx) []uint64 {
	lasting := slices.DeleteFunc(slices.Clone(readQueue(tx)), func(other *Ticket) bool { return other.Brief })
	if t.Removes {
		return nil
	}
	o := t.occupancy(tx)
	table, err := tableNamed(tx, t.Names[0])
	if err != nil || !t.Shares {
		return o.sharers
	}
	if o.closed = o.builder == 0 && table.IsUnfinished(); t.blockerIn(lasting, o) != nil {
		return o.sharers
	}
	return nil
}
