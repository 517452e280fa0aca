package fence

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// Two sharers that want the same key or the same file are rivals. Each first leaves its own claim to it on a shard,
// and then looks for others', so at least one of the two finds the other. The earlier ticket goes first.

// Met is what a sharer has found in its way.
type Met struct {
	// Jobs want one of its keys or files.
	Jobs []uint64
	// Removals are the tickets of earlier ones that may take a stored row which has one of its keys.
	Removals []mvcc.Timestamp
}

// Contend has the job wait for the earlier of those that it has met, and has the later ones wait for it. It reports
// whether the job must call Outwait and then check its keys and files again. That is also so if an earlier job has
// found this one, or if one of the others may have been published meanwhile. It may be repeated.
func Contend(tx *kv.Tx, hold Hold, met Met) (again bool, _ error) {
	if _, err := held(tx, hold); err != nil {
		return false, err
	}
	own, _ := getTicket(tx, hold.Ticket())
	for _, id := range met.Jobs {
		switch rival, found := getTicket(tx, jobTicket(id)); {
		case !found || id == hold.Job:
			if !hasFailed(tx, id) {
				again = true
			}
		case rival.Number < own.Number:
			addRival(tx, own, rival.Number)
		case rival.HasBegun(): // any other will stage its rows again, and find this job then
			addRival(tx, rival, own.Number)
		}
	}
	for _, number := range met.Removals {
		if number >= own.Number {
			return false, fault.New(fault.Internal, "job %d cannot wait for a later removal", hold.Job)
		}
		addRival(tx, own, number)
	}
	return again || len(own.Rivals) > 0, nil
}

// hasFailed is false for a job that the history has dropped.
func hasFailed(tx *kv.Tx, id uint64) bool {
	job, found := JobsByID(tx, []uint64{id})[id]
	return found && job.Ended() && job.State != Succeeded
}

func addRival(tx *kv.Tx, ticket *order.Ticket, rival mvcc.Timestamp) {
	if !slices.Contains(ticket.Rivals, rival) {
		ticket.Rivals = append(ticket.Rivals, rival)
		putTicket(tx, ticket)
	}
}

// Outwaited is the answer to Outwait. The job may go on unless one of its fields is set.
type Outwaited struct {
	Blocker *order.Blocker
	// BeginsAgain says that the job's epoch is over, as after Restart.
	BeginsAgain bool
}

// Outwait returns a rival that the job must still wait for. The caller repeats it until there is none.
//
// The job gives up its claim to wait for one that has none. So does a batch once it is overdue, which frees its seat.
// A job that has already read the rows that it changes begins again after the wait, since a rival may have changed them.
func Outwait(tx *kv.Tx, hold Hold, overdue bool) (Outwaited, error) {
	job, err := held(tx, hold)
	ticket, _ := getTicket(tx, hold.Ticket())
	if err != nil || len(ticket.Rivals) == 0 {
		return Outwaited{}, err
	}
	queue := peekQueue(tx)
	switch blocker := queue.Blocker(ticket); {
	case blocker != nil && (queue.MustLeave(ticket) || ticket.Batch && overdue):
		giveUpClaim(tx, job)
		return Outwaited{BeginsAgain: true}, nil
	case blocker != nil:
		return Outwaited{Blocker: blocker}, nil
	}
	forgetRivals(tx, job)
	if job.HasReadRows() {
		return Outwaited{BeginsAgain: true}, Restart(tx, hold)
	}
	return Outwaited{}, nil
}

// HasReadRows reports whether a sharer goes by the stored rows as of its version.
func (j Job) HasReadRows() bool { return j.SharesTable() && (j.Draft != 0 || j.role().IsRemoval()) }

func forgetRivals(tx *kv.Tx, job Job) {
	if ticket, _ := getTicket(tx, jobTicket(job.ID)); len(ticket.Rivals) > 0 {
		ticket.Rivals = nil
		putTicket(tx, ticket)
	}
}

// checkUnopposed is Conflict if the job has rivals that it has yet to Outwait.
func (j Job) checkUnopposed(tx *kv.Tx) error {
	if ticket, _ := getTicket(tx, jobTicket(j.ID)); len(ticket.Rivals) > 0 {
		return fault.New(fault.Conflict, "job %d cannot publish yet: an earlier job wants one of its keys or files", j.ID)
	}
	return nil
}

// RemovalsAhead is that of order.Queue, for a job. It is known only if the state has all the earlier tickets.
func (s *State) RemovalsAhead(job Job) (_ []order.Removal, known bool) {
	return s.Queue.RemovalsAhead(job.Name(), job.Ticket), s.Revision >= job.Ticket.Revision()-1
}
