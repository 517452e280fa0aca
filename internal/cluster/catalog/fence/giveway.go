package fence

import (
	"cmp"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// GiveWay is for a load that cannot succeed beside an unfinished index. That index may never be published, so it must
// not decide the load's fate. The load frees the table, and begins again under the next epoch, from the same
// listing. Its next claim waits until no index is being built.
func GiveWay(tx *kv.Tx, hold Hold) error {
	job, err := held(tx, hold)
	if err != nil || !job.Claimed {
		return err
	}
	ticket, _ := getTicket(tx, hold.Ticket())
	job.GaveWay, ticket.AwaitsBuild = true, true
	putTicket(tx, ticket)
	giveUpClaim(tx, job)
	return nil
}

// giveUpClaim takes a job back to before its claim. It keeps its ticket, and writers still keep off its rows:
// they have been told to wait for it, and it would undo what they wrote meanwhile.
// Its partners go too, or they would hold tables meanwhile.
func giveUpClaim(tx *kv.Tx, job Job) {
	for _, waiter := range append(job.partners(tx), job) {
		waiter.Joint = Joint{Jobs: job.Joint.Jobs}
		if waiter.Claimed {
			release(tx, waiter)
			waiter.Claimed = false
			beginAgain(tx, waiter)
		} else {
			tx.Put(activeKey(waiter.ID), waiter)
		}
		ticket, _ := getTicket(tx, jobTicket(waiter.ID))
		ticket.Stage, ticket.Since = order.Planning, time.Time{}
		putTicket(tx, ticket)
	}
}

// mayWaitFor refuses a load that has given way to a build which is now paused, since that may last for days.
func (j Job) mayWaitFor(tx *kv.Tx, blocker *order.Blocker) error {
	if !j.GaveWay {
		return nil
	}
	if build, _ := activeJob(tx, blocker.Job); build.Paused {
		return fault.New(fault.LockWait, "job %d collides with the unfinished index of job %d, which is paused: "+
			"resume or cancel that job, and try again", j.ID, build.ID)
	}
	return nil
}

// FirstVersion is that of the job's first claim, from which a removal has held its rows.
func (j Job) FirstVersion() mvcc.Timestamp {
	if len(j.Abandoned) > 0 {
		return j.Abandoned[0]
	}
	return cmp.Or(j.Draft, j.StagedVersion())
}
