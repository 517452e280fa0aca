package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// An outage ends an index build as it ends any job. But a long build leaves its slices to an heir: a new job that is
// paused, and that goes on from them if it is resumed. Until then the heir is dormant. It keeps the reservation and
// the unfinished indexes only for as long as they are in nobody's way: whoever would wait for it cancels it.

// longBuild is the committed work from which a build is worth an heir.
const longBuild = time.Minute

// fail is finish for a job that has failed.
func fail(tx *kv.Tx, job Job, cause error, now time.Time) {
	failure := fault.From(cause)
	if fault.Is(cause, fault.Unavailable, fault.NotLeader) && job.deservesHeir(tx) {
		job.Heir = job.bequeath(tx, now)
		failure = fault.New(failure.Kind, "%v. Job %d keeps the progress: repeat the statement to go on from there", cause, job.Heir).
			WithCode(failure.Code)
	}
	finish(tx, job, Failed, failure, now)
}

func (j Job) deservesHeir(tx *kv.Tx) bool {
	if !j.ReservesTable() || j.Build == nil || j.Build.Took < longBuild || j.Build.Step.Kind == Search || checkUpgraded() != nil {
		return false
	}
	if j.isBackfill(tx) { // an UPDATE that has failed must never take effect
		return false
	}
	return !slices.ContainsFunc(peekQueue(tx), func(t *order.Ticket) bool {
		return t.Stage == order.Waiting && t.NeedsBuildsEnd() && j.Name().Overlaps(t.Names...)
	})
}

// bequeath gives the job's reservation, cursor and plan to a new job, and returns its id.
func (j Job) bequeath(tx *kv.Tx, now time.Time) uint64 {
	heir, cursor := j, *j.Build
	cursor.Step = Step{}
	heir.ID, heir.Epoch, heir.Created, heir.Build = nextJobID(tx), j.Epoch+1, now, &cursor
	heir.Paused, heir.Dormant, heir.Access.Task = true, true, access.Task{} // whoever resumes it is no standing task
	heir.Former, heir.SlowCoordinators, heir.Deaths, heir.Timeline = nil, 0, 0, nil
	heir.Progress = Progress{Phase: j.Progress.Phase, Fraction: j.Progress.Fraction, Rows: cursor.Rows}
	Blob{j.ID, PlanBlob}.copyTo(tx, Blob{heir.ID, PlanBlob})
	ticket := heir.ticket()
	ticket.Stage = order.Reserved
	putTicket(tx, ticket)
	heir.lock(tx)
	tx.Put(activeKey(heir.ID), heir)
	return heir.ID
}

// Displace cancels the dormant heir that has reserved a table, if one has, and reports whether it did.
func Displace(tx *kv.Tx, table schema.TableID, by string, now time.Time) bool {
	var builder uint64
	if !tx.Get(reservationKey(table), &builder) {
		return false
	}
	heir, _ := activeJob(tx, builder)
	if heir.Dormant {
		finish(tx, heir, Cancelled, fault.New(fault.Cancelled, "job %d was cancelled, since it stood in the way of %s", heir.ID, by), now)
	}
	return heir.Dormant
}

// displaceHeirs makes way for a ticket that would wait for a reservation, and returns the queue as it is then.
func displaceHeirs(tx *kv.Tx, queue order.Queue, ticket *order.Ticket, now time.Time) order.Queue {
	if !ticket.NeedsBuildsEnd() {
		return queue
	}
	return slices.DeleteFunc(slices.Clone(queue), func(other *order.Ticket) bool {
		if other.Stage != order.Reserved || !other.Names[0].Overlaps(ticket.Names...) {
			return false
		}
		builder, _ := activeJob(tx, other.Job)
		return Displace(tx, builder.Table, "a later "+ticket.What, now)
	})
}
