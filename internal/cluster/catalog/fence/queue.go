package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// This file keeps the tickets. Package order says which of them waits.
//
// Tickets are issued one write at a time, so a snapshot that has one has all the earlier ones that are left. A commit
// therefore need not depend on the queue. It depends only on the keys that are written when another gets the table.

// grantedKey is written with each turn that is given before, or without, a claim of a table's id. Every claim depends on it.
const grantedKey = "turn-granted"

func jobTicket(job uint64) string { return "job-" + kv.Number(job) }

// TicketKey is the key of a ticket.
func TicketKey(ticket string) string { return ticketPrefix + ticket }

// Ticket is the ID of the job's ticket.
func (h Hold) Ticket() string { return jobTicket(h.Job) }

func getTicket(tx *kv.Tx, id string) (_ *order.Ticket, found bool) {
	ticket := new(order.Ticket)
	return ticket, tx.Get(TicketKey(id), ticket)
}

func putTicket(tx *kv.Tx, ticket *order.Ticket) { tx.Put(TicketKey(ticket.ID), ticket) }

// peekQueue returns the snapshot's tickets, which must not be modified.
func peekQueue(tx *kv.Tx) order.Queue {
	entries, decoded := tx.PeekDecoded(ticketPrefix)
	if state, mirrored := decoded.(*State); mirrored {
		return state.Queue
	}
	queue := make(order.Queue, len(entries))
	for i, entry := range entries {
		queue[i] = new(order.Ticket)
		tx.Decode(entry, queue[i])
	}
	slices.SortFunc(queue, order.Compare)
	return queue
}

// nextNumber is for a job that has just taken an id, or for one statement. Of all the writes that call it on one
// snapshot, only one commits.
func nextNumber(tx *kv.Tx) mvcc.Timestamp {
	stored, last := takenIDs(tx)
	tx.Put(lastJobKey, last)
	return order.Number(tx.Revision(), uint32(last-stored))
}

// TicketRole is role, also for a job that has yet to be submitted.
func (j Job) TicketRole() order.Role {
	j.Shared = j.sharesTables()
	return j.role()
}

func (j Job) role() order.Role {
	switch {
	case j.AdmitsLoads:
		return order.Build
	case !j.Shared:
		return order.Alter
	case j.Replaces:
		return order.Replace
	case j.Kind == Delete || j.Kind == Update || j.Kind == Undo:
		return order.Remove
	case j.Amends:
		return order.Amend
	case j.Corrects:
		return order.Correct
	}
	return order.Append
}

// sharesTables is true of every load of a table that users can see.
func (j Job) sharesTables() bool {
	return j.Parent == 0 && slices.Contains([]Kind{Import, Insert, Update, Delete, Undo}, j.Kind)
}

// ticket is the job's, as it is without its Stage and its waits.
func (j Job) ticket() *order.Ticket {
	return &order.Ticket{ID: jobTicket(j.ID), Number: j.Ticket, Names: []order.Name{j.Name()}, Role: j.role(), Job: j.ID, What: string(j.Kind)}
}

// issueTicket is part of the write that accepts a job. One with a Turn takes that ticket over.
func (j *Job) issueTicket(tx *kv.Tx, table *schema.Table) error {
	if j.Ticket == 0 { // or it is that of a partner
		j.Ticket = nextNumber(tx)
	}
	ticket := j.ticket()
	ticket.Stage, ticket.Shards, ticket.Passed = order.Planning, table.Shards, j.Sent != 0 && j.Replaces
	if j.Kind == Import || j.Kind == IndexBuild {
		ticket.Stage = order.Listing
	}
	if j.Turn != "" {
		turn, err := j.Turn.pass(tx)
		if err != nil {
			return err
		}
		j.Ticket, ticket.Number, ticket.Since = turn.Number, turn.Number, turn.Since
		if turn.HasBegun() {
			ticket.Stage = order.Claimed
		}
	}
	if err := j.borrowPlace(tx, ticket); err != nil {
		return err
	}
	if err := j.checkEntriesUnskipped(tx, table); err != nil {
		return err
	}
	ticket.Backfill, ticket.FreesEntries = j.AdmitsLoads && j.Removes != nil, j.FreesEntries
	if ticket.Role.IsRemoval() {
		ticket.Removes = forTicket(j.Removes, j.Ticket)
	}
	if j.Kind != DryRun {
		putTicket(tx, ticket)
		j.alertFollowers(tx)
	}
	j.noteSent(tx)
	return nil
}

// dropTickets is part of the write that ends a job.
func (j Job) dropTickets(tx *kv.Tx) {
	j.returnPlace(tx)
	tx.Delete(TicketKey(jobTicket(j.ID)))
	if j.AdmitsLoads {
		tx.Delete(TicketKey(stepTicket(j.ID)))
	}
	if j.isOfFormerQueue() {
		tx.Delete(formerTicketPrefix + jobTicket(j.ID))
	}
}

// forTicket returns a removal's condition as its ticket keeps it. That of a replace_where gets its line only now.
// A long one is left out, since every node has the tickets: it then counts as fitting every row.
func forTicket(condition *schema.Condition, number mvcc.Timestamp) *schema.Condition {
	const longest = 64 << 10
	if encoded, err := wire.Marshal(condition); condition == nil || err != nil || len(encoded) > longest {
		return nil
	}
	kept := *condition
	if kept.Line == 0 {
		kept.Line = number
	}
	return &kept
}

// blockerOf is nil if it is the ticket's turn. The commit then fails if another gets one of its tables meanwhile.
func blockerOf(tx *kv.Tx, ticket *order.Ticket, now time.Time) *order.Blocker {
	if blocker := displaceHeirs(tx, peekQueue(tx), ticket, now).Blocker(ticket); blocker != nil {
		return blocker
	}
	tx.Get(grantedKey, nil)
	for _, name := range ticket.Names {
		for _, table := range tables.Resolve(tx, name) {
			tx.Get(claimKey(table), nil)
			tx.Get(reservationKey(table), nil)
			if !ticket.Role.IsLoad() {
				Sharers(tx, table)
			}
		}
	}
	return nil
}

// wait stores a ticket as one that has asked for its turn, and returns since when.
func wait(tx *kv.Tx, ticket *order.Ticket, now time.Time) time.Time {
	if ticket.Stage == order.Waiting || ticket.HasBegun() {
		return ticket.Since
	}
	if ticket.Number == order.Last {
		ticket.Number = nextNumber(tx)
	}
	if ticket.Since.IsZero() {
		ticket.Since = now
	}
	ticket.Enter(order.Waiting, tx.Revision())
	putTicket(tx, ticket)
	return ticket.Since
}

// grant gives a ticket that has no blocker its turn, and keeps that for it.
func grant(tx *kv.Tx, ticket *order.Ticket) {
	if ticket.HasBegun() {
		return
	}
	if ticket.Number == order.Last {
		ticket.Number = nextNumber(tx)
	}
	ticket.Enter(order.Claimed, tx.Revision())
	putTicket(tx, ticket)
	noteBegun(tx, ticket)
	tx.Put(grantedKey, true)
}

// checkBacklog refuses a new job if the cluster has as many as it may. One that is a part of another is always taken.
func (j Job) checkBacklog(tx *kv.Tx) error {
	stored, last := takenIDs(tx)
	if j.MostJobs == 0 || j.Parent != 0 || len(tx.Peek(activePrefix))+int(last-stored) < j.MostJobs {
		return nil
	}
	return fault.New(fault.LockWait, "the cluster already has %d unfinished jobs, which is this node's limit; try again later", j.MostJobs)
}
