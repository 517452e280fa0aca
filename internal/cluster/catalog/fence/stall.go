package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

// Stall is the one clock that ends a job which gets nowhere. The elected meta advances it and stores it, so that
// neither an election nor a takeover starts it again. It has a key of its own, which no node reads: each new count
// would undo the write that a slow node has under way.
type Stall struct {
	Job uint64
	// The job has stood at Mark and Claimed For so long.
	Mark    uint64
	Claimed bool
	For     time.Duration
	// Outage is how long its coordinators have found some shard out of service.
	Outage time.Duration `cbor:",omitempty"`
}

// Advanced returns a job's clock after some more time.
func (s *State) Advanced(clock Stall, job Job, passed time.Duration) Stall {
	next := Stall{Job: job.ID, Mark: job.Progress.Mark, Claimed: job.Claimed}
	waits := job.Paused || s.Blocker(job.ID) != nil
	if next.Mark == clock.Mark && next.Claimed == clock.Claimed && !waits {
		next.For = clock.For + passed
	}
	if job.Lease().Lapsed(s.Map) { // nobody tries the shards
		passed = 0
	}
	if job.Progress.OutageCause != "" {
		next.Outage = clock.Outage + passed
	}
	return next
}

// Expired returns why a job must be aborted, or nil.
func (s Stall) Expired(p Progress, limit time.Duration) error {
	switch {
	case s.Outage >= deadline.Outage:
		return fault.New(p.OutageKind, "%s", p.OutageCause)
	case s.For >= limit:
		return fault.New(fault.Unavailable, "job %d was aborted: it made no progress for %s in phase %q", s.Job, limit, p.Phase)
	}
	return nil
}

// NoteStall stores the clock of a job that has not ended.
func NoteStall(tx *kv.Tx, clock Stall) error {
	job, err := FindJob(tx, clock.Job)
	if err == nil && !job.Ended() {
		tx.Put(stallKey(job.ID), clock)
	}
	return err
}

// AbortStalled is Abort for the elected meta, which has no hold. It does nothing if the job has ended, or
// has got past what its clock counted since the record that was seen.
func AbortStalled(tx *kv.Tx, seen Job, cause error, now time.Time) error {
	job, err := FindJob(tx, seen.ID)
	stuck := job.Progress.Mark == seen.Progress.Mark && job.Claimed == seen.Claimed
	if seen.Stall.Outage >= deadline.Outage {
		stuck = job.Progress.OutageCause != ""
	}
	if err == nil && !job.Ended() && stuck {
		fail(tx, job, cause, now)
	}
	return err
}

// JobRuns reports whether some job is waiting for the nodes' work.
func (s *State) JobRuns() bool {
	return slices.ContainsFunc(s.Jobs, func(job *Job) bool { return !job.Ended() && !job.Paused })
}
