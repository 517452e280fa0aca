package fence

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// A removal waits for some earlier loads, but cannot know of a batch that has no record. So the catalog remembers the
// latest removals, and such a batch is refused if one of them has passed it.

const recentRemovalsKey = "recent-removals"

// ErrOvertaken ends a batch with nothing changed. Sent again, it is a later import.
var ErrOvertaken = fault.New(fault.Conflict, "a later statement that removes rows of the table was accepted before this import, "+
	"which has changed nothing: send it again if it is still wanted")

type recentRemovals struct {
	Tickets []order.Ticket
	// Forgotten is the highest number that is no longer among them.
	Forgotten mvcc.Timestamp
}

// noteRemoval is for a ticket that will ask for its turn. It does nothing unless that is a removal's.
func noteRemoval(tx *kv.Tx, ticket *order.Ticket) {
	const kept = 32
	if !ticket.Role.IsRemoval() {
		return
	}
	var recent recentRemovals
	if tx.Get(recentRemovalsKey, &recent); len(recent.Tickets) >= kept {
		recent.Forgotten, recent.Tickets = max(recent.Forgotten, recent.Tickets[0].Number), recent.Tickets[1:]
	}
	recent.Tickets = append(recent.Tickets, order.Ticket{Number: ticket.Number, Names: ticket.Names, Role: ticket.Role})
	tx.Put(recentRemovalsKey, recent)
}

// checkNotOvertaken is for a batch that has had no place in the queue since it was Sent. Removals from a number on will wait for it.
func (j Job) checkNotOvertaken(tx *kv.Tx, awaitedFrom mvcc.Timestamp) error {
	if j.Sent == 0 {
		return nil
	}
	var recent recentRemovals
	tx.Get(recentRemovalsKey, &recent)
	hasPassed := func(removal order.Ticket) bool {
		return j.Sent < removal.Number && removal.Number < awaitedFrom && removal.Role.Follows(j.role()) && j.Name().Overlaps(removal.Names...)
	}
	if recent.Forgotten > j.Sent || slices.ContainsFunc(recent.Tickets, hasPassed) {
		return ErrOvertaken
	}
	return nil
}
