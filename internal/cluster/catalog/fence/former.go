package fence

import (
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Earlier releases run jobs by other rules. While their nodes may be running, this one refuses jobs and schema changes,
// and only ends theirs. Release 0.7 also had another queue, under other keys.

const formerTicketPrefix = "w/ticket/"

// ErrUpgrading refuses a job or a schema change.
var ErrUpgrading error = fault.New(fault.LockWait, "jobs and schema changes cannot run during this upgrade: try again after `bulkhead upgrade finish`")

// JobsFrom is the first cluster version under which this release runs jobs.
const JobsFrom compat.Version = 8

// checkUpgraded refuses a job or a schema change until the upgrade is finished.
func checkUpgraded() error {
	if compat.Active() < JobsFrom {
		return ErrUpgrading
	}
	return nil
}

// hasFormerQueue reports whether the cluster's tickets are still those of 0.7.
func hasFormerQueue() bool { return compat.Active() < 7 }

// isOfFormerQueue reports whether 0.7 has accepted the job.
func (j *Job) isOfFormerQueue() bool { return j.Ticket == 0 }

// AbortedByUpgrade is the error with which an earlier release's job ends once it has reached this one.
func (j *Job) AbortedByUpgrade() error {
	return fault.New(fault.Unavailable, "job %d was aborted by an upgrade, and has changed nothing: try again after `bulkhead upgrade finish`", j.ID)
}

// formerStatement is the part of a job's record that 0.7 had for the place of a DELETE or an UPDATE.
type formerStatement struct {
	Turn  Turn
	Tried bool `cbor:",omitempty"`
}

// DropFormerTickets is DropTicket for the statements of 0.7 whose leases have lapsed. One may have frozen a table.
func DropFormerTickets(tx *kv.Tx, members *placement.Map) {
	if hasFormerQueue() {
		dropFormerTickets(tx, func(lease topology.Lease) bool { return lease.Lapsed(members) })
	}
}

// formerAtOnce jobs or tickets leave a write far below kv.MaxWrite, unless their statements are very long.
const formerAtOnce = 8

func dropFormerTickets(tx *kv.Tx, picks func(topology.Lease) bool) (dropped int) {
	for _, entry := range tx.Peek(formerTicketPrefix) {
		var ticket struct {
			ID    string
			Lease topology.Lease
		}
		tx.Fail(wire.Unmarshal(entry.Value, &ticket))
		if dropped < formerAtOnce && picks(ticket.Lease) && tx.Get(entry.Key, nil) {
			Leave(tx, ticket.ID)
			tx.Delete(entry.Key)
			dropped++
		}
	}
	return dropped
}

// EndFormerJobs is for a cluster from before JobsFrom. It fails a running job or, once there is none, drops what is
// left of 0.7's queue. The caller repeats it until it returns false. It writes only what the jobs' release can read.
func EndFormerJobs(tx *kv.Tx, now time.Time) (more bool) {
	for _, entry := range tx.Scan(activePrefix) {
		var listed Job
		tx.Decode(entry, &listed)
		if !listed.Ended() {
			job, _ := activeJob(tx, listed.ID)
			addReport(tx, &job)
			fail(tx, job, job.AbortedByUpgrade(), now)
			return true
		}
	}
	if dropFormerTickets(tx, func(topology.Lease) bool { return true }) > 0 {
		return true
	}
	for _, prefix := range []string{"queue-joined", "outlasters/"} {
		for _, entry := range tx.Peek(prefix) {
			tx.Delete(entry.Key)
		}
	}
	return false
}
