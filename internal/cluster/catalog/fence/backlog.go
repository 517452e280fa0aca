package fence

import (
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
)

// Backlog is the number of jobs from which they count as one.
const Backlog = 64

// JobKey is the key that changes whenever an unsettled job does.
func JobKey(job uint64) string { return activeKey(job) }

// TicketKey is the key of a place in the queue.
func TicketKey(ticket string) string { return ticketPrefix + ticket }

// Ticket is the ID of the job's place in the queue.
func (h Hold) Ticket() string { return jobTicket(h.Job) }

// Pacemaker returns the ticket that is FarBack places ahead of a waiter, among those that ask for the very same.
// Whatever holds that one up holds up the waiter, which so has nothing to try until one of the two tickets changes.
func (s *State) Pacemaker(ticket string) (_ string, found bool) {
	own := len(s.Queue) - 1
	for own >= 0 && s.Queue[own].ID != ticket {
		own--
	}
	for i, ahead := own-1, 0; i >= 0; i-- {
		if !s.Queue[i].asksLike(s.Queue[own]) {
			continue
		}
		if ahead++; ahead == FarBack {
			return s.Queue[i].ID, true
		}
	}
	return "", false
}

// AmongNextBatches returns the ticket of a batch that only a few others are ahead of, all of them batches.
func (s *State) AmongNextBatches(hold Hold) (_ *Ticket, is bool) {
	i := slices.IndexFunc(s.Queue, func(t *Ticket) bool { return t.Job == hold.Job })
	if i < 0 || s.Queue[i].Since.IsZero() || !s.Queue[i].followsFewBatches(s.Queue) {
		return nil, false
	}
	return s.Queue[i], true
}

func (t *Ticket) followsFewBatches(queue []*Ticket) bool {
	return t.followsAtOnce(t.ahead(queue, func(*Ticket) bool { return false }), FarBack)
}

// batchesCommute is false while a node of 0.6.0 may use the fence. That knows nothing of announceStep, otherJoinedKey or newSharersOf.
func batchesCommute() bool { return compat.Active() >= 6 }

// BacklogMoves reports whether many batches are queued for a table, and the first of them is free to claim it.
func (s *State) BacklogMoves(name Name) bool {
	next := Ticket{Names: []Name{name}}.batchesAhead(s.Queue)
	if len(next) < FarBack {
		return false
	}
	first, _ := s.Job(next[0].Job)
	return s.SureBlocker(first.Hold()) == nil
}

// Seats is how many batches may share a table now.
func (s *State) Seats() int { return seats(len(s.Map.Shards), len(s.Queue)) }

func (t Ticket) batchesAhead(queue []*Ticket) []*Ticket {
	return t.ahead(queue, func(other *Ticket) bool { return !other.isBatch() })
}

// backlogAhead is blocker for a new batch in a crowd. It must wait whoever has the table,
// so its commit need not lose to each of their claims. Nor to other batches that join, which may get the same place.
func (t Ticket) backlogAhead(tx *kv.Tx) *Blocker {
	if !t.isBatch() || !batchesCommute() {
		return nil
	}
	tx.Get(otherJoinedKey, nil)
	ahead := t.batchesAhead(peekQueue(tx))
	if len(ahead) == FarBack {
		return &Blocker{Job: ahead[0].Job, Waiters: FarBack}
	} else if t.crowded {
		return &Blocker{What: t.What, Waiters: len(ahead)}
	}
	return nil
}

// Outdates reports whether some job has claimed a later definition of the table than the one planned on.
func (s *State) Outdates(claim Claim) bool {
	return slices.ContainsFunc(s.claimed, func(job *Job) bool { return job.Table == claim.Table && job.Generation > claim.Generation })
}

// changedBeforeTurn returns the table if a waiting batch should plan for it now, or else a backlog would do so one by one.
// No migration is ahead of such a batch, so it is never refused for a definition that would be gone by its turn.
func (j Job) changedBeforeTurn(tx *kv.Tx, claim Claim) *schema.Table {
	var place Ticket
	if j.IsJoint() || !tx.Get(ticketPrefix+jobTicket(j.ID), &place) || !place.followsFewBatches(peekQueue(tx)) {
		return nil
	}
	table, err := tableNamed(tx, j.Name())
	if err != nil || table.ID != claim.Table || table.Generation == claim.Generation {
		return nil
	}
	if place.occupancy(tx).holder != 0 || tx.Get(rewritingKey(table.ID), nil) || claim.Permit.check(tx) != nil {
		return nil
	}
	return table
}

func (t *Ticket) asksLike(other *Ticket) bool {
	traits := func(t *Ticket) [5]bool { return [...]bool{t.PassesBuild, t.Shares, t.Brief, t.Removes, t.Corrects} }
	return traits(t) == traits(other) && !t.Listing && slices.Equal(t.Names, other.Names)
}

// Claimed returns those of the Jobs that have claimed their tables. It leaves out a backlog, however long.
func (s *State) Claimed() []*Job { return s.claimed }

// isQueuedBatch reports whether the ticket is that of a batch which has its place.
func (t Ticket) isQueuedBatch(tx *kv.Tx) bool {
	var stored Ticket
	return t.isBatch() && tx.Get(ticketPrefix+t.ID, &stored) && stored.isBatch() && batchesCommute()
}

// followsAtOnce reports whether only a few batches are ahead of a batch, and all can have a seat.
func (t Ticket) followsAtOnce(ahead []*Ticket, freeSeats int) bool {
	return t.isBatch() && len(ahead) < min(freeSeats, FarBack) && !slices.ContainsFunc(ahead, func(other *Ticket) bool { return !other.isBatch() })
}

// takeTable is lock for a job's claim. That of a queued batch writes nothing on which another's depends.
func (j *Job) takeTable(tx *kv.Tx, t Ticket, table *schema.Table) {
	if !t.isQueuedBatch(tx) || !tx.Get(sharersKey(table.ID), nil) {
		j.Confirms = leftToConfirm(tx, table)
		j.lock(tx)
		return
	}
	tx.Get(ticketPrefix+t.ID, &t)
	ahead := t.batchesAhead(peekQueue(tx))
	for _, other := range ahead {
		tx.AwaitDeletion(ticketPrefix + other.ID)
	}
	if ahead == nil { // or all that claim from one snapshot would confirm the same
		j.Confirms = leftToConfirm(tx, table)
	}
	tx.Put(newSharersOf(table.ID)+kv.Number(j.ID), j.ID)
}

// isBatch reports whether the ticket is that of a brief load that only adds rows. No later one passes it.
func (t *Ticket) isBatch() bool { return t.Brief && t.PassesBuild && !t.Corrects && t.GaveWayAt == 0 }

// readQueueAhead is readQueue for a batch that has its place. Its commit does not fail for those that join behind
// it, or a table that gets many would serve none. Whoever joins ahead of it changes the table's occupancy too.
func (t *Ticket) readQueueAhead(tx *kv.Tx) []*Ticket {
	queue := peekQueue(tx)
	ahead := t.ahead(queue, func(*Ticket) bool { return false })
	if len(ahead) == FarBack {
		return readQueue(tx)
	}
	for _, other := range ahead {
		if !other.isBatch() {
			tx.Get(ticketPrefix+other.ID, nil)
		}
	}
	return queue
}

// seats is maxSharers for a batch. To queue costs each two writes, so a backlog would clear slowly or never.
// More sharers make larger groups, which wins that back.
func seats(shards, queued int) int {
	const least = 48
	if queued < Backlog {
		return maxSharers(shards)
	}
	return max(maxSharers(shards), least)
}

// stepPlace is that of a build's or a rewrite's next step, which goes before all others.
const stepPlace = 1

// announceStep fails the claims that are under way, by writing the reservation again.
func (t *Ticket) announceStep(tx *kv.Tx) {
	for _, name := range t.Names {
		for _, table := range resolve(tx, name) {
			var builder uint64
			if tx.Get(reservationKey(table), &builder) {
				tx.Put(reservationKey(table), builder)
			}
		}
	}
}

// checkBacklog refuses a new job if the cluster has as many as it may. One that is a part of another is always taken.
func (j Job) checkBacklog(tx *kv.Tx) error {
	stored, last := takenIDs(tx)
	if j.MostJobs == 0 || j.Parent != 0 || len(tx.Peek(activePrefix))+int(last-stored) < j.MostJobs {
		return nil
	}
	return fault.New(fault.LockWait, "the cluster already has %d unfinished jobs, which is this node's limit; try again later", j.MostJobs)
}
