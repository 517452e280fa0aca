package fence

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// The queue lacks a batch that has no record. A removal asks the nodes for those and waits for them, but cannot wait for
// ever for a node that is silent. So it leaves a receipt when it begins, and a batch that it has passed is refused.
// TRUNCATE, DROP and RENAME ask nobody. The catalog remembers the latest of them, to the same end.

const recentDropsKey = "recent-drops"

// ErrOvertaken ends a batch with nothing changed. Sent again, it is a later import.
var ErrOvertaken = fault.New(fault.Conflict, "a later statement that changes or removes rows of the table has gone ahead while this import's node was "+
	"out of touch. The import has changed nothing: send it again if it is still wanted")

// ErrTableTaken is ErrOvertaken for a batch whose rows would reach another table than it was sent to.
var ErrTableTaken = fault.New(fault.Conflict, "a later TRUNCATE, DROP or RENAME of the table was accepted before this import, "+
	"which has changed nothing: send it again if it is still wanted")

// begunToken names the receipt that has the highest number of those that have begun on a table in a role.
func begunToken(name order.Name, role order.Role) string {
	return fmt.Sprintf("begun %s %q %q", role, order.Fold(name.Database), order.Fold(name.Table))
}

// noteBegun is part of the write that gives a ticket its turn.
func noteBegun(tx *kv.Tx, ticket *order.Ticket) {
	if !ticket.Role.FollowsBatches() {
		return
	}
	for _, name := range ticket.Names {
		token := begunToken(name, ticket.Role)
		highest, _ := receipts.Find(tx, token)
		receipts.Put(tx, token, max(highest, uint64(ticket.Number)))
	}
}

// checkNotOvertaken is for a batch that has had no place in the queue since it was Sent.
func (j Job) checkNotOvertaken(tx *kv.Tx) error {
	if j.Sent == 0 {
		return nil
	}
	isPassed := j.Sent.Revision() < receipts.Horizon(tx) // or it may be
	for _, role := range order.FollowersOfBatches {
		if role.Follows(j.TicketRole()) {
			highest, _ := receipts.Find(tx, begunToken(j.Name(), role))
			isPassed = isPassed || j.Sent < mvcc.Timestamp(highest)
		}
	}
	if j.isPiped() && j.SentAt.IsZero() { // whose commit still depends on those receipts
		isPassed = slices.ContainsFunc(j.followers(tx), (*order.Ticket).HasBegun)
	}
	if isPassed {
		return ErrOvertaken
	}
	return j.checkTerms(tx)
}

// isPiped reports whether the job brings a pipeline's file. That is always still wanted. After a RETRY it has
// an old ticket and no SentAt, so that it never overwrites a later file's rows. Only unfinished work is then in its way.
func (j Job) isPiped() bool { return j.Receipt.Key != "" }

// followers returns the tickets that were issued after a batch was Sent, and that must follow it.
func (j Job) followers(tx *kv.Tx) (later []*order.Ticket) {
	for _, ticket := range peekQueue(tx) {
		if j.Sent < ticket.Number && ticket.Role.Follows(j.TicketRole()) && j.Name().Overlaps(ticket.Names...) {
			later = append(later, ticket)
		}
	}
	return later
}

// alertFollowers is part of the write that makes a batch a job. It fails the claims under way that must now wait for it.
func (j Job) alertFollowers(tx *kv.Tx) {
	if j.Sent != 0 && len(j.followers(tx)) > 0 {
		tx.Put(grantedKey, true)
	}
}

type recentDrops struct {
	Tickets []order.Ticket
	// Forgotten is the highest number that is no longer among them.
	Forgotten mvcc.Timestamp
}

// acceptDrop is for a statement's first call for its turn. One that never waits needs a number for this alone.
func (r Request) acceptDrop(tx *kv.Tx, ticket *order.Ticket) error {
	const kept = 32
	if ticket.Role != order.Drop || ticket.Number != order.Last {
		return nil
	}
	if ticket.Number = nextNumber(tx); r.Arrival.IsLate(time.Now()) {
		if err := shutOutImports(tx, ticket, r.Arrival); err != nil {
			return err
		}
	}
	var recent recentDrops
	if tx.Get(recentDropsKey, &recent); len(recent.Tickets) >= kept {
		recent.Forgotten, recent.Tickets = max(recent.Forgotten, recent.Tickets[0].Number), recent.Tickets[1:]
	}
	recent.Tickets = append(recent.Tickets, order.Ticket{Number: ticket.Number, Names: ticket.Names, Role: ticket.Role, Since: time.Now()})
	tx.Put(recentDropsKey, recent)
	return nil
}

// checkTableNotTaken is checkNotOvertaken for TRUNCATE, DROP and RENAME. The table is the one that has the batch's name now.
// Those from a number on will wait for it.
func (j Job) checkTableNotTaken(tx *kv.Tx, table schema.TableID, awaitedFrom mvcc.Timestamp) error {
	if j.Sent == 0 {
		return nil
	}
	var recent recentDrops
	if tx.Get(recentDropsKey, &recent); j.isPiped() {
		recent = recentDrops{}
		for _, ticket := range peekQueue(tx) {
			if ticket.Role == order.Drop {
				recent.Tickets = append(recent.Tickets, *ticket)
			}
		}
	}
	hasPassed := func(drop order.Ticket) bool {
		return j.Sent < drop.Number && drop.Number < awaitedFrom && j.Name().Overlaps(drop.Names...)
	}
	// A script that empties many other tables must not fail the batch.
	if (recent.Forgotten > j.Sent || j.isPiped()) && table != j.Table || slices.ContainsFunc(recent.Tickets, hasPassed) {
		return ErrTableTaken
	}
	return nil
}

// EndListing is for an import that has its plan, and must wait for such batches before it asks for its turn.
// Later migrations then wait for it. It is Fenced once the hold is over.
func EndListing(tx *kv.Tx, hold Hold) error {
	if _, err := held(tx, hold); err != nil {
		return err
	}
	if ticket, found := getTicket(tx, hold.Ticket()); found && ticket.Stage == order.Listing {
		ticket.Enter(order.Planning, tx.Revision())
		putTicket(tx, ticket)
	}
	return nil
}

// asBatch describes an import that was sent at some number, and has had no place in the queue since.
func (p Place) asBatch(sent mvcc.Timestamp) Job {
	return Job{Kind: Import, Database: p.Name.Database, TableName: p.Name.Table, Corrects: p.Corrects, Replaces: p.Replaces, Sent: sent}
}

// NumberIfLate is that of an import's Arrival, given its jobs. It is 0 too if the import may follow the TRUNCATE, DROP or
// RENAME that has passed it. No removal may have come meanwhile, since that would then leave its rows.
func NumberIfLate(tx *kv.Tx, a order.Arrival, now time.Time, jobs ...Job) mvcc.Timestamp {
	sent, isTaken := a.NumberIfLate(now), false
	if sent == 0 {
		return 0
	}
	for _, job := range jobs {
		if job.Sent = sent; !job.wasPassedOnlyBefore(tx, a.PassableUntil) {
			return sent
		}
		isTaken = isTaken || errors.Is(job.checkNothingPassed(tx), ErrTableTaken)
	}
	needsItsPlace := func(job Job) bool {
		if job.Sent = sent; len(job.followers(tx)) > 0 || job.checkNotOvertaken(tx) != nil {
			return true
		} else if !a.Overwrites {
			return false
		}
		hasImport, err := MayHaveImportSince(tx, job.Name(), a.Line)
		return hasImport || err != nil
	}
	if isTaken && !slices.ContainsFunc(jobs, needsItsPlace) {
		return 0
	}
	return sent
}

// wasPassedOnlyBefore reports whether every TRUNCATE, DROP or RENAME that has passed a batch was accepted before a time.
func (j Job) wasPassedOnlyBefore(tx *kv.Tx, until time.Time) bool {
	var recent recentDrops
	if tx.Get(recentDropsKey, &recent); recent.Forgotten > j.Sent {
		return time.Now().Before(until)
	}
	return !until.IsZero() && !slices.ContainsFunc(recent.Tickets, func(drop order.Ticket) bool {
		return j.Sent < drop.Number && j.Name().Overlaps(drop.Names...) && (drop.Since.IsZero() || !drop.Since.Before(until))
	})
}

// numberIfLate is NumberIfLate for an upload.
func (p Place) numberIfLate(tx *kv.Tx) mvcc.Timestamp {
	var jobs []Job
	for _, p.Name = range p.Names() {
		jobs = append(jobs, p.asBatch(0))
	}
	return NumberIfLate(tx, p.Arrival, time.Now(), jobs...)
}

// enterPast is part of the write that gives a place the number of its arrival.
func (p Place) enterPast(tx *kv.Tx, sent mvcc.Timestamp) error {
	for _, p.Name = range p.Names() {
		batch := p.asBatch(sent)
		batch.SentAt = p.Arrival.At
		if err := batch.checkNothingPassed(tx); err != nil {
			return err
		}
		batch.alertFollowers(tx)
		batch.noteSent(tx)
	}
	return nil
}

// checkNothingPassed is both checks of a batch, before it has a job.
func (j Job) checkNothingPassed(tx *kv.Tx) error {
	table, err := tables.Named(tx, j.Name())
	if err != nil {
		return err
	}
	j.Table = table.ID
	return cmp.Or(j.checkTableNotTaken(tx, table.ID, order.Last), j.checkNotOvertaken(tx))
}

// CheckNotPassed is for an import that was sent at some time after a line, and is about to take a new place.
// No statement that would have to follow it may have come since.
func CheckNotPassed(tx *kv.Tx, p Place, line mvcc.Timestamp) error {
	batch := p.asBatch(line)
	if len(batch.followers(tx)) > 0 {
		return ErrOvertaken
	}
	err := batch.checkNothingPassed(tx)
	if errors.Is(err, ErrTableTaken) && batch.wasPassedOnlyBefore(tx, p.Arrival.PassableUntil) {
		return batch.checkNotOvertaken(tx)
	} else if errors.Is(err, ErrTableTaken) { // which would say that the other was later, and that is not known
		return ErrOvertaken
	}
	return err
}
