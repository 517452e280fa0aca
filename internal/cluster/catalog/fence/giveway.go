package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

// A load that gives way frees its table, since no build can end underneath it. But others have been told that it comes
// first, so it keeps its place in the order:
//
//   - Its ticket goes to the head of the queue, where only loads that it cannot affect may pass it.
//   - Writers and sharers still keep off the rows that it is removing.
//   - A sharer that must wait for it frees the table too, and queues behind it.

// keptPlace is that of all the loads that have given way.
const keptPlace = admittedPlace + 1

// keepsPlaces is false while a node of 0.6.0 may read the queue or end a job.
func keepsPlaces() bool { return compat.Active() >= 6 }

// GiveWay is for a load that cannot succeed beside an unfinished index. That index may never be published, so it must
// not decide the load's fate. The load frees the table, and begins again under the next epoch, from the same
// listing. Its next claim waits until no index is being built.
func GiveWay(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	if err == nil && job.Claimed {
		job.GaveWay = true
		queueAgain(tx, job)
	}
	return err
}

// queueAgain takes a claimed job back to before its claim. Its partners go too, or they would hold tables meanwhile.
func queueAgain(tx *kv.Tx, job Job) {
	for _, waiter := range append(job.partners(tx), job) {
		waiter.Joint = Joint{Jobs: job.Joint.Jobs}
		if waiter.Claimed {
			if !keepsPlaces() || tx.Get(rewritingKey(waiter.Table), nil) { // a rewrite is about to retire that table
				endRemoval(tx, waiter)
			}
			release(tx, waiter)
			waiter.Claimed = false
			beginAgain(tx, waiter)
		} else {
			tx.Delete(ticketPrefix + jobTicket(waiter.ID))
			tx.Put(activeKey(waiter.ID), waiter)
		}
		if keepsPlaces() {
			waiter.keepPlace(tx)
		}
	}
}

func (j Job) keepPlace(tx *kv.Tx) {
	readQueue(tx) // so that no other gives way at the same revision
	ticket := j.ticket(time.Time{})
	ticket.Place, ticket.GaveWayAt, ticket.WaitsElsewhere = keptPlace, tx.Revision(), j.IsJoint()
	ticket.LetsImportsBy = j.Kind == Undo
	if table, found := getTable(tx, j.Table); found && j.isRemovingFrom(table) {
		ticket.Removes, ticket.LetsImportsBy = true, j.Kind == Import
	}
	// One that has had to let go of its rows cannot keep a sharer off them.
	if ticket.Removes && tx.Get(rewritingKey(j.Table), nil) {
		ticket.Shares = false
	}
	ticket.wait(tx)
}

// mayOvertake reports whether t may go before a load that has given way: because both only add rows, or because they
// could have run side by side.
func (t Ticket) mayOvertake(kept Ticket) bool {
	changesRows := func(t Ticket) bool { return t.Removes || t.Corrects }
	sideBySide := t.Shares && kept.Shares && (!t.Removes || !changesRows(kept)) && (!kept.Removes || !changesRows(t))
	isLetBy := kept.LetsImportsBy && t.Shares && t.What == string(Import)
	return t.PassesBuild && t.GaveWayAt == 0 && (sideBySide || !changesRows(t) && (isLetBy || !changesRows(kept)))
}

// FallBehind is for an import whose outcome may depend on a load that has let it by, if that is of one of the kinds.
// It reports whether there is such a load. The import then frees the table, and begins again behind it.
func FallBehind(tx *kv.Tx, hold Hold, kinds ...Kind) (bool, error) {
	job, err := held(tx, hold)
	if err != nil || !slices.ContainsFunc(readQueue(tx), func(kept *Ticket) bool {
		return kept.LetsImportsBy && job.Name().overlaps(kept.Names...) && slices.Contains(kinds, Kind(kept.What))
	}) {
		return false, err
	}
	queueAgain(tx, job)
	return true, nil
}

// letsImportsBy reports whether a waiter for the name does.
func letsImportsBy(tx *kv.Tx, name Name) bool {
	return slices.ContainsFunc(peekQueue(tx), func(kept *Ticket) bool { return kept.LetsImportsBy && name.overlaps(kept.Names...) })
}

// hasKeptPlace reports whether a former sharer has given way, and is yet to claim its table again.
func hasKeptPlace(tx *kv.Tx, id uint64) bool {
	var ticket Ticket
	return tx.Get(ticketPrefix+jobTicket(id), &ticket) && ticket.Place <= keptPlace
}

// mayWaitFor refuses a load that has given way to a build which is now paused, since that may last for days.
func (j Job) mayWaitFor(tx *kv.Tx, blocker *Blocker) error {
	if !j.GaveWay {
		return nil
	}
	if build, _ := activeJob(tx, blocker.Job); build.Paused {
		return fault.New(fault.LockWait, "job %d collides with the unfinished index of job %d, which is paused: "+
			"resume or cancel that job, and try again", j.ID, build.ID)
	}
	return nil
}
