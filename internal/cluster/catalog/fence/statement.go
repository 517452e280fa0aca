package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
)

// A DELETE or an UPDATE that waits for a job's rows is no job itself: it tries its transaction again and again.
// It has a ticket all the same, or it would go on to change the rows of loads that were sent meanwhile. It never waits
// for that ticket's turn. If it becomes a job, that takes the place over.

// Statement ties a job to the write that it runs.
type Statement struct {
	// Turn is the write's ticket, which need not be in the queue.
	Turn Turn
	// Tried marks a job that gives its place back if its table proves busy, since the write then runs as a transaction.
	Tried bool `cbor:",omitempty"`
}

// ForWrite returns the ticket of such a write.
func (t Turn) ForWrite(kind Kind, name Name, lease topology.Lease, now time.Time) Ticket {
	return Ticket{ID: string(t), Lease: lease, What: string(kind), Since: now, Names: []Name{name}, PassesBuild: true, Shares: true, Removes: true}
}

// Join queues a write's ticket, until Leave.
func Join(tx *kv.Tx, ticket Ticket) {
	if _, left := receipt(tx, ticket.ID); !left {
		tx.Get(joinedKey, nil) // so that no other gets the same place
		ticket.wait(tx)
	}
}

// givePlaceBack is part of the write that ends a job. After a takeover, the statement's node is not known to live.
func (j Job) givePlaceBack(tx *kv.Tx) {
	var held Ticket
	wasTurnedAway := j.Error != nil && j.Error.Kind == fault.LockWait && j.Epoch == 1 && !j.Claimed
	if j.Statement.Tried && wasTurnedAway && tx.Get(ticketPrefix+jobTicket(j.ID), &held) && held.Removes {
		ticket := j.Statement.Turn.ForWrite(j.Kind, j.Name(), j.Lease(), held.Since)
		ticket.Place = held.Place
		Join(tx, ticket)
	}
}
