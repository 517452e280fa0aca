package fence

import (
	"time"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A DELETE, an UPDATE or a LOAD DATA in autocommit may run as transactions and as jobs by turns, and has one place
// through them all. It gets that from Join or from its first job. Each job borrows it, and returns it only if it fails,
// so a write whose first job succeeds needs no write of its own to the catalog.

// Place is what such a write does to its table.
type Place struct {
	Kind Kind
	Name order.Name
	// Also are the other tables of an upload for a joint load.
	Also []order.Name
	// Corrects, Replaces and Removes are as in the write's Job.
	Corrects, Replaces bool
	Removes            *schema.Condition
	// Arrival is that of an import. If it is late, it enters the queue's past, as a batch does.
	Arrival order.Arrival
}

// Names are all its tables.
func (p Place) Names() []order.Name { return append([]order.Name{p.Name}, p.Also...) }

// Covers reports whether all who would wait for an import wait for an upload that has p, and no condition.
func (p Place) Covers(part Place) bool {
	return part.Name.Overlaps(p.Names()...) && (p.Replaces || !part.Replaces && (p.Corrects || !part.Corrects))
}

// enter makes a ticket that of a write which runs as a transaction. That never asks for its turn.
func (p Place) enter(tx *kv.Tx, ticket *order.Ticket) {
	if p.Kind != Import {
		ticket.Role, ticket.Removes = order.Remove, forTicket(p.Removes, ticket.Number)
		ticket.Enter(order.Waiting, tx.Revision())
		return
	}
	ticket.Role = Job{Kind: Import, Shared: true, Corrects: p.Corrects, Replaces: p.Replaces}.role()
	ticket.Removes = forTicket(p.Removes, ticket.Number)
	ticket.Since = time.Time{} // an upload is no wait, and must not use up its job's patience
	ticket.Enter(order.Listing, tx.Revision())
}

// Join gives a write its place until Leave, and returns the number of that. It is 0 during an upgrade from 0.7, when
// writes go on and no job can come.
func Join(tx *kv.Tx, r Request, p Place) (mvcc.Timestamp, error) {
	if hasFormerQueue() {
		return 0, nil
	}
	ticket, err := r.ticket(tx, "", string(p.Kind), p.Names())
	if err != nil {
		return 0, err
	}
	if ticket.Number == order.Last {
		ticket.Number = nextNumber(tx)
		if sent := p.numberIfLate(tx); sent != 0 {
			if err := p.enterPast(tx, sent); err != nil {
				return 0, err
			}
			ticket.Number, ticket.Passed = sent, p.Replaces
		}
		p.enter(tx, ticket)
		putTicket(tx, ticket)
		if p.Kind == Import {
			noteUpload(tx, ticket, time.Now())
		}
	}
	return ticket.Number, nil
}

// CheckPlace is ErrLostPlace once the ticket of a statement that has joined has lapsed.
func CheckPlace(tx *kv.Tx, turn Turn) error {
	if !hasFormerQueue() && !tx.Get(TicketKey(string(turn)), nil) {
		return ErrLostPlace
	}
	return nil
}

// borrowPlace gives a job's new ticket the place of its Lender, and sets that one's ticket aside.
func (j *Job) borrowPlace(tx *kv.Tx, ticket *order.Ticket) error {
	r := j.Lender
	if r.Turn == "" {
		return nil
	}
	lent, found := getTicket(tx, string(r.Turn))
	switch {
	case found:
		tx.Delete(TicketKey(lent.ID))
		j.Ticket, ticket.Number, ticket.Since = lent.Number, lent.Number, lent.Since
		ticket.Passed = lent.Passed || lent.Removes != nil && lent.Removes.PicksNoRow()
	case r.Queued:
		return ErrLostPlace
	default:
		if _, left := receipts.Find(tx, string(r.Turn)); left { // that receipt may not last as long as the job
			return nil
		}
		place := Place{Kind: j.Kind, Corrects: j.Corrects, Removes: j.Removes}
		lent = &order.Ticket{ID: string(r.Turn), Number: j.Ticket, Names: ticket.Names, Lease: r.Lease, What: ticket.What, Since: r.Since}
		place.enter(tx, lent)
	}
	ticket.Lender = lent.ID
	tx.Put(lentPrefix+lent.ID, lent)
	return nil
}

// returnPlace is part of the write that ends a job.
func (j Job) returnPlace(tx *kv.Tx) {
	ticket, _ := getTicket(tx, jobTicket(j.ID))
	if ticket.Lender == "" {
		return
	}
	defer tx.Delete(lentPrefix + ticket.Lender)
	var lent order.Ticket
	if j.State == Succeeded || !tx.Get(lentPrefix+ticket.Lender, &lent) {
		return
	}
	if ticket.Backfill { // which later removals have been free to pass
		lent.Number = nextNumber(tx)
	}
	putTicket(tx, &lent)
}
