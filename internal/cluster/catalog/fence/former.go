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

// Release 0.7 had another queue, under other keys. While its nodes may be running, this one takes no part in that: it
// refuses whatever needs a ticket, and only ends their jobs and turns.

const formerTicketPrefix = "w/ticket/"

// ErrUpgrading refuses a job or a schema change.
var ErrUpgrading error = fault.New(fault.LockWait, "jobs and schema changes cannot run during this upgrade: try again after `bulkhead upgrade finish`")

// checkUpgraded refuses what needs a ticket until the upgrade is finished.
func checkUpgraded() error {
	if compat.Active() < 7 {
		return ErrUpgrading
	}
	return nil
}

// CheckCurrent is the error with which a job of 0.7 ends once it has reached a later release, and nil for any other.
func (j *Job) CheckCurrent() error {
	if j.Ticket == 0 {
		return fault.New(fault.Unavailable, "job %d was aborted by an upgrade, and has changed nothing: try again after `bulkhead upgrade finish`", j.ID)
	}
	return nil
}

// formerStatement is the part of a job's record that 0.7 had for the place of a DELETE or an UPDATE.
type formerStatement struct {
	Turn  Turn
	Tried bool `cbor:",omitempty"`
}

// DropFormerTickets is DropTicket for the statements of 0.7 whose leases have lapsed. One may have frozen a table.
func DropFormerTickets(tx *kv.Tx, members *placement.Map) {
	if checkUpgraded() != nil {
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

// EndFormerJobs fails a running job of 0.7 or, once there is none, drops what is left of its queue.
// The caller repeats it until it returns false. It writes only what 0.7 can read.
func EndFormerJobs(tx *kv.Tx, now time.Time) (more bool) {
	for _, entry := range tx.Scan(activePrefix) {
		var listed Job
		tx.Decode(entry, &listed)
		if cause := listed.CheckCurrent(); cause != nil && !listed.Ended() {
			job, _ := activeJob(tx, listed.ID)
			addReport(tx, &job)
			fail(tx, job, cause, now)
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
