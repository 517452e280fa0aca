package fence

import (
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// An index build adds its indexes as write-only at its claim. From then on, writers and loads keep them up to date,
// and the build fills in the older rows one slice at a time. Last, it compares the indexes with the rows.
//
// Each of those steps reads the table at a version of its own. A load gets its version as it is published, so each is
// either visible to the step or newer than it. A slice's entries get the version at which their rows were read, and so
// any later write or load supersedes them. That is why a step need not keep the table while it works.

// Build is how far an index build has come.
type Build struct {
	// Ranges is how many ranges of primary keys the table was cut into. The first Done of them are indexed.
	Ranges, Done int
	// Rows counts the rows of those, and Took is the time that their slices took.
	Rows int64
	Took time.Duration
	// Step is what the build is doing at the job's Version. Between two steps it is the zero Step.
	Step Step
	// Committed is the version of the latest committed slice. Every shard has linked the earlier ones.
	Committed mvcc.Timestamp
}

// Step is a part of an index build that reads the table at one version.
type Step struct {
	Kind StepKind
	// Until, for a Slice, is how many ranges are done once it is committed.
	Until int
	// Next is the slice that follows this one, if it has begun. It may stage nothing until this one is committed.
	Next NextSlice `cbor:",omitzero"`
}

// NextSlice is the version and the Until of a slice that runs ahead.
type NextSlice struct {
	Version mvcc.Timestamp
	Until   int
}

// StepKind says what a Step does.
type StepKind string

const (
	// Slice makes the entries of the next ranges.
	Slice StepKind = "slice"
	// Check compares the finished indexes with the rows.
	Check StepKind = "check"
	// Search sorts the entries of the whole table to list its duplicates, before the build fails.
	Search StepKind = "search"
)

// BeginStep gives a build a new version for its next step, at its turn. The caller repeats it until there is no Blocker,
// and passes the revision of the commit to Job.FillVersion. After is the version that the job had, by which a repeat
// is recognised. A slice that was under way counts as aborted.
//
// A Check also raises the table's generation. Transactions that are open then start again, since they may have
// looked for a value before its slice was linked. The caller must know that every shard has linked all slices.
func BeginStep(tx *kv.Tx, hold Hold, after mvcc.Timestamp, step Step, now time.Time) (Claimed, error) {
	job, err := held(tx, hold)
	if err != nil || job.Version != after {
		return Claimed{Job: job}, err
	}
	// A sharer that is published later gets a later version, so a slice need not wait for it. A check must, since the
	// sharer may have looked for a value before its slice was linked.
	if step.Kind != Slice {
		ticket := job.step(tx)
		if blocker := blockerOf(tx, ticket, now); blocker != nil {
			return Claimed{Job: job, Blocker: blocker, Since: wait(tx, ticket, now)}, nil
		}
	}
	if step.Kind == Check {
		table, err := job.claimedTable(tx)
		if err != nil {
			return Claimed{}, err
		}
		job.Generation = tables.NextGeneration(tx, table, table).Generation
	}
	job.Build.Step, job.Version = step, 0
	tx.Delete(TicketKey(stepTicket(job.ID)))
	tx.Put(activeKey(job.ID), job)
	return Claimed{Job: job}, nil
}

// BeginNextSlice gives a version to the slice after the one with the given version.
// The safe point stays below it, since that is held below the earlier slice's. A repeat does nothing.
func BeginNextSlice(tx *kv.Tx, hold Hold, after mvcc.Timestamp, until int) (Job, error) {
	job, err := held(tx, hold)
	if err != nil || !job.isAtSlice(after) || job.Build.Step.Next.Version != 0 {
		return job, err
	}
	job.Build.Step.Next = NextSlice{Version: mvcc.Before(tx.Revision() + 1), Until: until}
	tx.Put(activeKey(job.ID), job)
	return job, nil
}

func (j Job) isAtSlice(version mvcc.Timestamp) bool {
	return j.Stages(version) && j.Build.Step.Kind == Slice
}

func stepTicket(job uint64) string { return "step-" + kv.Number(job) }

// newStep returns a ticket for a moment that a build needs. Its number need not be unique, since a step has no place.
func newStep(tx *kv.Tx, id string, build Job) *order.Ticket {
	ticket := build.ticket()
	ticket.ID, ticket.Role, ticket.Number = id, order.Step, order.Number(tx.Revision(), 0)
	return ticket
}

// step returns the ticket of a claimed build's next step.
func (j Job) step(tx *kv.Tx) *order.Ticket {
	if stored, found := getTicket(tx, stepTicket(j.ID)); found {
		return stored
	}
	return newStep(tx, stepTicket(j.ID), j)
}

// StagedSlice is what a slice came to.
type StagedSlice struct {
	Rows int64
	Took time.Duration
	// Shards are as Publication.Staged.
	Shards placement.ShardSet
}

// CommitSlice keeps the slice with the given version for good, and lets shards link it. The caller must have
// verified it, and know that every shard has linked the slice before. A slice that ran ahead becomes the job's step.
// A repeat does nothing.
func CommitSlice(tx *kv.Tx, hold Hold, version mvcc.Timestamp, slice StagedSlice) (Job, error) {
	job, err := held(tx, hold)
	if err != nil || !job.isAtSlice(version) {
		return job, err
	}
	b := job.Build
	job.Build = &Build{Ranges: b.Ranges, Done: b.Step.Until, Rows: b.Rows + slice.Rows, Took: b.Took + slice.Took, Committed: version}
	evidence.NoteStagedSlice(tx, job.Load(), slice.Shards)
	if next := b.Step.Next; next.Version != 0 {
		job.Version, job.Build.Step = next.Version, Step{Kind: Slice, Until: next.Until}
	}
	tx.Put(activeKey(job.ID), job)
	return job, nil
}

// QueueToPublish returns what a build must wait for before it may make its indexes readable. The caller repeats it
// until there is nothing. The build then keeps loads out until it ends.
func QueueToPublish(tx *kv.Tx, hold Hold, now time.Time) (*order.Blocker, error) {
	job, err := held(tx, hold)
	if err != nil || !job.AdmitsLoads {
		return nil, err
	}
	return takeTurn(tx, job.step(tx), now), nil
}

// Pause stops an index build or a rewrite until Resume. The build keeps its reservation and its committed slices, and gives up
// the step under way. Before its claim it keeps its place in the queue, at which its statement was read.
// It is BadInput for any other job. A repeat succeeds.
func Pause(tx *kv.Tx, id uint64, now time.Time) error {
	job, err := pausable(tx, id)
	if err != nil || job.Paused {
		return err
	}
	job.Epoch++ // fences the coordinator
	job.Paused = true
	cancelPass(tx, job, now)
	if job.Build != nil {
		job.Version = max(job.Version, job.Build.Step.Next.Version) // so that workers drop that slice too
		job.Build.Step = Step{}
	}
	tx.Delete(TicketKey(stepTicket(id)))
	job.notePause(tx)
	tx.Put(activeKey(id), job)
	return nil
}

// notePause has the ticket of a build that is yet to claim say whether it is paused. A pause is no part of its wait.
func (j Job) notePause(tx *kv.Tx) {
	if j.Claimed {
		return
	}
	ticket, _ := getTicket(tx, jobTicket(j.ID))
	ticket.Stage, ticket.Since = order.Planning, time.Time{}
	if j.Paused {
		ticket.Stage = order.Paused
	}
	putTicket(tx, ticket)
}

// Resume lets a paused build go on. A node then adopts it, as it would one that is handed over. A repeat succeeds.
func Resume(tx *kv.Tx, id uint64) error {
	job, err := pausable(tx, id)
	if err != nil || !job.Paused {
		return err
	}
	job.Paused, job.Dormant = false, false
	job.notePause(tx)
	tx.Put(activeKey(id), job)
	return nil
}

func pausable(tx *kv.Tx, id uint64) (Job, error) {
	job, err := FindJob(tx, id)
	switch {
	case err != nil:
	case job.Ended():
		err = fault.New(fault.BadInput, "job %d has already ended: %s", id, job.State)
	case checkUpgraded() != nil:
		err = checkUpgraded()
	case !job.AdmitsLoads:
		err = fault.New(fault.BadInput, "job %d cannot be paused or resumed, since it holds its table until it ends: "+
			"only a rewrite, or a statement that just adds and drops indexes and constraints, can", id)
	}
	return job, err
}
