package fence

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A removal waits for some earlier loads, but cannot know of a batch that has no record. So the catalog remembers the
// latest removals, and such a batch is refused if one of them has passed it. So it is with TRUNCATE, DROP and RENAME.

const recentRemovalsKey, recentDropsKey = "recent-removals", "recent-drops"

// recentAmendsKey is apart, since there may be many of those, and a batch that only adds rows need not care.
const recentAmendsKey = "recent-amends"

// ErrOvertaken ends a batch with nothing changed. Sent again, it is a later import.
var ErrOvertaken = fault.New(fault.Conflict, "a later statement that changes or removes rows of the table was accepted before this import, "+
	"which has changed nothing: send it again if it is still wanted")

// ErrTableTaken is ErrOvertaken for a batch whose rows would reach another table than it was sent to.
var ErrTableTaken = fault.New(fault.Conflict, "a later TRUNCATE, DROP or RENAME of the table was accepted before this import, "+
	"which has changed nothing: send it again if it is still wanted")

type recentTickets struct {
	Tickets []order.Ticket
	// Forgotten is the highest number that is no longer among them.
	Forgotten mvcc.Timestamp
}

// noteRemoval is for a ticket that will ask for its turn. It does nothing unless that waits for earlier batches.
func noteRemoval(tx *kv.Tx, ticket *order.Ticket) {
	if ticket.Role.IsRemoval() {
		remember(tx, recentRemovalsKey, ticket)
	} else if ticket.Role == order.Amend {
		remember(tx, recentAmendsKey, ticket)
	}
}

// noteDrop is for a statement's first call for its turn. One that never waits needs a number for this alone.
func noteDrop(tx *kv.Tx, ticket *order.Ticket) {
	if ticket.Role == order.Drop && ticket.Number == order.Last {
		ticket.Number = nextNumber(tx)
		remember(tx, recentDropsKey, ticket)
	}
}

func remember(tx *kv.Tx, key string, ticket *order.Ticket) {
	const kept = 32
	var recent recentTickets
	if tx.Get(key, &recent); len(recent.Tickets) >= kept {
		recent.Forgotten, recent.Tickets = max(recent.Forgotten, recent.Tickets[0].Number), recent.Tickets[1:]
	}
	recent.Tickets = append(recent.Tickets, order.Ticket{Number: ticket.Number, Names: ticket.Names, Role: ticket.Role})
	tx.Put(key, recent)
}

// inItsWay narrows them to the unfinished ones for a pipeline's file. That is always still wanted, and keeps its
// ticket however often it is sent, so that it never overwrites a later file's rows.
func (j Job) inItsWay(tx *kv.Tx, recent recentTickets, counts func(order.Role) bool) (unfinished recentTickets) {
	if j.Receipt.Key == "" {
		return recent
	}
	for _, ticket := range peekQueue(tx) {
		if counts(ticket.Role) {
			unfinished.Tickets = append(unfinished.Tickets, *ticket)
		}
	}
	return unfinished
}

// checkNotOvertaken is for a batch that has had no place in the queue since it was Sent. Removals from a number on will wait for it.
func (j Job) checkNotOvertaken(tx *kv.Tx, awaitedFrom mvcc.Timestamp) error {
	if j.Sent == 0 {
		return nil
	}
	var recent, amends recentTickets
	if tx.Get(recentRemovalsKey, &recent); j.Corrects {
		tx.Get(recentAmendsKey, &amends)
		recent = recentTickets{slices.Concat(recent.Tickets, amends.Tickets), max(recent.Forgotten, amends.Forgotten)}
	}
	recent = j.inItsWay(tx, recent, func(role order.Role) bool { return role.Follows(order.Correct) })
	hasPassed := func(removal order.Ticket) bool {
		return j.Sent < removal.Number && removal.Number < awaitedFrom && removal.Role.Follows(j.role()) && j.Name().Overlaps(removal.Names...)
	}
	if recent.Forgotten > j.Sent || slices.ContainsFunc(recent.Tickets, hasPassed) {
		return ErrOvertaken
	}
	return nil
}

// checkTableNotTaken is checkNotOvertaken for TRUNCATE, DROP and RENAME. The table is the one that has the batch's name now.
func (j Job) checkTableNotTaken(tx *kv.Tx, table schema.TableID, awaitedFrom mvcc.Timestamp) error {
	if j.Sent == 0 {
		return nil
	}
	var recent recentTickets
	tx.Get(recentDropsKey, &recent)
	recent = j.inItsWay(tx, recent, func(role order.Role) bool { return role == order.Drop })
	hasPassed := func(drop order.Ticket) bool {
		return j.Sent < drop.Number && drop.Number < awaitedFrom && j.Name().Overlaps(drop.Names...)
	}
	// A script that empties many other tables must not fail the batch.
	if (recent.Forgotten > j.Sent || j.Receipt.Key != "") && table != j.Table || slices.ContainsFunc(recent.Tickets, hasPassed) {
		return ErrTableTaken
	}
	return nil
}
