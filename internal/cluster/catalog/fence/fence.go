package fence

import (
	"cmp"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A load passes the fence in three writes:
//
//  1. ClaimTable takes the table that has the name, if it is the one planned on and has not changed.
//  2. Publish compares again, and makes the rows visible; or Abort or Cancel ends it.
//     All three rewrite the job's record, so exactly one of them happens.
//  3. Settle, once every shard has logged that outcome.
//
// Schema changes pass the same queue and wait for the same claim: see Migrate. An index build
// takes more steps between its claim and its publication: see build.go. Loads can share a claim: see sharing.go.
// Loads of several tables can pass together: see joint.go.

// Claim asks for a job's table.
type Claim struct {
	// Table and Generation are what the job planned on.
	Table      schema.TableID
	Generation uint64
	// During, for an index build, is the table with the new indexes write-only.
	During *schema.Table
	// Ranges, for an index build, is as in Build. The claim begins a slice of the first.
	Ranges int
	// Removes picks the rows that the job will remove. Writers keep off them until it ends.
	Removes *schema.Condition
	Permit  access.Permit
	// Bytes is the size of a load's input. Throttled says that a rate limit will draw it out.
	Bytes     int64
	Throttled bool
	// Crowded has a batch join the queue even if the table is free. A crowd gets through that sooner than through a race.
	Crowded bool
	// Wait limits the time in the queue, under all the job's coordinators together, unless it is zero.
	Wait time.Duration
}

// IsBrief reports whether the input takes only a second or two.
func (c Claim) IsBrief() bool {
	const briefBytes = 64 << 20
	return c.Bytes <= briefBytes && !c.Throttled
}

// Claimed is the answer to a claim. The job has the table unless Blocker or Stale is set.
type Claimed struct {
	Job     Job
	Table   *schema.Table
	Blocker *order.Blocker
	// Since, with a Blocker, is when the job joined the queue.
	Since time.Time
	// Stale says that the table has changed, or another has its name. The job keeps its place while it plans again.
	Stale bool
}

// ClaimTable has a job wait for its name and, at its turn, compares and claims. The caller repeats it until
// the job is Claimed: after a Blocker once the queue has changed, and after Stale with a plan for the Table returned.
//
// At the job's turn it is Denied if the permit refuses, NotFound if no table has the name, and BadInput if
// that table already has the job's label; the caller then aborts. It is Fenced once the hold is over.
//
// From the claim until the job ends, nothing else changes, renames or drops the table, or loads it unless the job
// AdmitsLoads or both are Shared.
// The revision of the commit gives the load's version: the caller passes it to Job.FillVersion, and a repeat returns it in the job.
func ClaimTable(tx *kv.Tx, hold Hold, claim Claim, now time.Time) (Claimed, error) {
	job, err := held(tx, hold)
	if err != nil {
		return Claimed{}, err
	}
	if job.Claimed {
		table, err := tables.Named(tx, job.Name())
		return Claimed{Job: job, Table: table}, err
	}
	ticket, _ := getTicket(tx, hold.Ticket())
	if waiting, err := job.awaitTurn(tx, ticket, claim, now); waiting.Blocker != nil {
		return waiting, err
	}
	table, isStale, err := job.judgeClaim(tx, claim)
	if err != nil {
		return Claimed{}, err
	}
	if isStale {
		wait(tx, ticket, now)
		if job.Refused != table.Generation {
			job.Refused, job.Generation = table.Generation, table.Generation
			job.Replans++
			tx.Put(activeKey(job.ID), job)
		}
		return Claimed{Job: job, Table: table, Stale: true}, nil
	}

	job.Claimed, job.Table, job.Generation = true, table.ID, claim.Generation
	if claim.During != nil {
		table = tables.NextGeneration(tx, table, claim.During)
		job.Generation = table.Generation
		job.Build = &Build{Ranges: max(claim.Ranges, 1), Step: Step{Kind: Slice, Until: 1}}
	}
	if claim.Removes != nil {
		table.Removing = &schema.Removal{Job: job.ID, Condition: *claim.Removes}
		tables.Put(tx, table)
	}
	job.takeTable(tx, ticket, table)
	tx.Put(activeKey(job.ID), job)
	return Claimed{Job: job, Table: table}, nil
}

// judgeClaim decides a claim whose turn has come, and returns the table that has the job's name. A batch with no record
// makes no claim, so the write that publishes it asks this instead.
func (j Job) judgeClaim(tx *kv.Tx, claim Claim) (table *schema.Table, isStale bool, err error) {
	if err := claim.Permit.Check(tx); err != nil {
		return nil, false, err
	}
	if table, err = tables.Named(tx, j.Name()); err != nil {
		return nil, false, err
	}
	if err := cmp.Or(checkJob(tx, j, table), j.checkTellsLaterRows(table, claim.Removes)); err != nil {
		return nil, false, err
	}
	if earlier, found := loadedUnderLabel(tx, j, table); found {
		return nil, false, fault.New(fault.BadInput, "another table has taken the name %s, and job %d has already loaded label '%s' into it", j.Name(), earlier.ID, j.Label)
	}
	return table, table.ID != claim.Table || table.Generation != claim.Generation, nil
}

// awaitTurn has a Blocker until the job may claim its table.
func (j *Job) awaitTurn(tx *kv.Tx, ticket *order.Ticket, claim Claim, now time.Time) (Claimed, error) {
	if ticket.HasBegun() {
		return Claimed{}, nil
	}
	if ticket.Stage != order.Waiting && !j.Joint.Planned {
		ticket.Batch = j.Kind == Import && j.Shared && !j.Replaces && claim.IsBrief()
	}
	if j.IsJoint() {
		return j.admit(tx, ticket, now)
	}
	blocker := &order.Blocker{What: ticket.What}
	if !claim.Crowded || !ticket.Batch || ticket.Stage == order.Waiting {
		blocker = blockerOf(tx, ticket, now)
	}
	if blocker == nil {
		return Claimed{}, nil
	}
	return Claimed{Job: *j, Blocker: blocker, Since: wait(tx, ticket, now)}, j.mayWaitFor(tx, blocker)
}

// Restamp gives a claimed job a later version, once. The load that it has prepared so far is a draft, which is never
// published. The caller must know that every shard has that draft, and no lock on its keys: then all writes of
// those keys are older than the new version. As in ClaimTable, that is the revision of the commit.
func Restamp(tx *kv.Tx, hold Hold) (Job, error) {
	job, err := held(tx, hold)
	if err == nil && job.Claimed && job.Draft == 0 {
		job.Draft = job.Version
		job.takeVersion(tx)
		tx.Put(activeKey(job.ID), job)
	}
	return job, err
}

// Publication is what a job's success changes.
type Publication struct {
	// Final, for an index build, is the table with the new indexes readable.
	Final *schema.Table
	// Staged are shards that have logged files under the job's version. One that later lacks them counts as lost.
	Staged placement.ShardSet
	// MaxID is the highest AUTO_INCREMENT value among the rows.
	MaxID      uint64
	Provenance Provenance
	Progress   Progress
	// Phases is as in Report.
	Phases []PhaseStart
	// Removes is as in PastLoad.
	Removes *schema.Condition `cbor:",omitempty" since:"7"`
	// OnlyAfter, unless nil, is the LastLoad that the table must still have. Publish is Conflict otherwise.
	OnlyAfter *mvcc.Timestamp `cbor:",omitempty" since:"7"`
	// Skipped are the stored rows for which an import has left out its own.
	Skipped skips.Keys `cbor:",omitzero" since:"7"`
	// Undoes is the load that a job of the kind Undo takes back.
	Undoes *PastLoad
	// Members are all the batches whose rows a Tick has staged.
	Members []Member
}

// Publish is the commit point: readers at or after its revision see the load. The same write ends the job
// as Succeeded, frees the table, and records the label, the listing and the highest id. A dry run only ends.
//
// The caller must have claimed the table, and verified files that every shard has prepared. Publish is
// Fenced if the job was taken over, aborted or cancelled, and SchemaChanged if the table is not as it was claimed.
// For a sharer it is Conflict if an earlier job has found it to be a rival: see Contend.
// A repeat under the same hold succeeds and does nothing.
func Publish(tx *kv.Tx, hold Hold, p Publication, now time.Time) error {
	job, err := FindJob(tx, hold.Job)
	if err != nil || job.State == Succeeded && job.Epoch == hold.Epoch {
		return err
	}
	if err := cmp.Or(job.check(hold), job.checkTask(tx)); err != nil {
		return err
	}
	switch {
	case (job.Kind == IndexBuild) != (p.Final != nil):
		err = fault.New(fault.Internal, "job %d cannot publish: an index build, and only that, needs the final table", job.ID)
	case job.IsJoint() && !job.hasOffered():
		err = fault.New(fault.Internal, "job %d cannot publish without its partners", job.ID)
	case job.Kind == IndexBuild:
		err = commitIndexes(tx, &job, p.Final, now)
	case job.Kind != DryRun:
		err = commitLoad(tx, &job, p, now)
	}
	if err != nil {
		return err
	}
	succeed(tx, job, p, now)
	return nil
}

func succeed(tx *kv.Tx, job Job, p Publication, now time.Time) {
	job.addPhases(p.Phases)
	job.advance(p.Progress, now)
	finish(tx, job, Succeeded, nil, now)
}

// claimedTable returns the job's table, unless it is not as the job claimed it.
func (j Job) claimedTable(tx *kv.Tx) (*schema.Table, error) {
	table, err := tables.Named(tx, j.Name())
	switch {
	case err != nil:
		return nil, err
	case !j.Claimed:
		return nil, fault.New(fault.Internal, "job %d cannot publish: it never claimed its table", j.ID)
	case table.ID != j.Table || table.Generation != j.Generation:
		return nil, fault.New(fault.SchemaChanged, "job %d cannot publish: table %s is at generation %d, not %d",
			j.ID, table.Name, table.Generation, j.Generation)
	}
	return table, nil
}

func commitIndexes(tx *kv.Tx, job *Job, final *schema.Table, now time.Time) error {
	table, err := job.claimedTable(tx)
	switch {
	case err != nil:
		return err
	case job.Build == nil || job.Build.Step.Kind != Check:
		return fault.New(fault.Internal, "job %d cannot publish: it has not checked its indexes", job.ID)
	case blockerOf(tx, job.step(tx), now) != nil:
		return fault.New(fault.Internal, "job %d cannot publish: it is not its turn", job.ID)
	}
	job.Generation = tables.NextGeneration(tx, table, final).Generation
	return checkJob(tx, *job, table)
}

func commitLoad(tx *kv.Tx, job *Job, p Publication, now time.Time) error {
	table, err := job.claimedTable(tx)
	if err != nil {
		return err
	}
	if p.OnlyAfter != nil && *p.OnlyAfter != table.LastLoad {
		return fault.New(fault.Conflict, "job %d cannot publish yet: table %s has had another load", job.ID, table.Name)
	}
	if job.Shared {
		if err := job.stampShared(tx, p); err != nil {
			return err
		}
	}
	// Readers see the loads up to LastLoad, so lowering it would hide one that has been confirmed.
	if job.Version <= table.LastLoad {
		return fault.New(fault.Internal, "job %d cannot publish: table %s has published a later load", job.ID, table.Name)
	}
	if err := checkJob(tx, *job, table); err != nil {
		return err
	}
	if job.Kind == Tick {
		err = job.publishMembers(tx, table, p, now)
	} else {
		recordLoad(tx, job, table, p)
		err = logLoad(tx, *job, p)
	}
	if err != nil {
		return err
	}
	evidence.NoteStagedLoad(tx, job.Load(), p.Staged)
	table.LastLoad, table.Overtaken = job.Version, mvcc.JobsOf(sharersExcept(tx, *job))
	tables.Put(tx, table)
	tx.Put(publishedKey(job.StagedVersion()), job.ID)
	return nil
}

// recordLoad notes what the table must remember of the job whose rows it gets.
func recordLoad(tx *kv.Tx, job *Job, table *schema.Table, p Publication) {
	p.Provenance.addTo(table, job)
	skips.Put(tx, table, job.Ticket, p.Skipped)
	logYield(tx, *job, p.Skipped)
	if p.Provenance.Sealed && !job.isPiped() {
		table.LastUnpiped = job.Version
	}
	if job.Kind == Import && compat.Active() >= 8 {
		table.LastTicket = max(table.LastTicket, job.Ticket)
	}
	if job.Amends {
		table.LastAmend = max(table.LastAmend, job.Ticket)
	}
	undoLineage(tx, table, p.Undoes)
	tables.RaiseIDs(tx, job.Table, p.MaxID)
}

// Abort ends a job as Failed, frees its table or its place in the queue, and drops the indexes that it was
// building, unless it leaves them to an heir. It waits for no node: shards learn by OutcomeOf to drop what they hold. It is Fenced if the
// job was taken over, published or cancelled. A repeat under the same hold succeeds, and the first cause stands.
func Abort(tx *kv.Tx, hold Hold, cause error, now time.Time) error {
	job, err := FindJob(tx, hold.Job)
	if err != nil || job.State == Failed && job.Epoch == hold.Epoch {
		return err
	}
	if err := job.check(hold); err != nil {
		return err
	}
	fail(tx, job, cause, now)
	return nil
}

// Cancel is Abort for a user, who has no hold: it ends the job as Cancelled, whoever runs it.
// It is BadInput if the job has succeeded or failed, and NotFound if there is none. A repeat succeeds.
func Cancel(tx *kv.Tx, id uint64, now time.Time) error {
	job, err := FindJob(tx, id)
	if err != nil || job.State == Cancelled {
		return err
	}
	if job.Ended() {
		return fault.New(fault.BadInput, "job %d has already %s", id, job.State)
	}
	if job.Committing {
		return fault.New(fault.BadInput, "job %d is already being published", id)
	}
	finish(tx, job, Cancelled, fault.New(fault.Cancelled, "job %d was cancelled", id), now)
	return nil
}

// finish records a job's outcome and lets go of all that it held.
func finish(tx *kv.Tx, job Job, state JobState, cause *fault.Error, now time.Time) {
	tx.UseReserve()
	job.State, job.Error, job.Finished, job.MarksStored = state, abridged(cause), now, true
	if job.Claimed || job.Abandoned != nil {
		endRemoval(tx, job)
	}
	if job.Claimed && job.Heir == 0 {
		release(tx, job)
	}
	recordOutcome(tx, job)
	job.dropTickets(tx)
	endJoint(tx, job, now)
	releaseUnclaimed(tx, job, now)
	finishRewrite(tx, job, now)
	tx.Delete(progressKey(job.ID))
	tx.Delete(stallKey(job.ID))
	tx.DeletePrefix(Blob{job.ID, PlanBlob}.prefix())
	tx.DeletePrefix(Blob{job.ID, CheckpointBlob}.prefix())
	if job.Claimed && job.Group == 0 {
		tx.Put(activeKey(job.ID), job)
	} else {
		archive(tx, job) // no shard has anything of it to link
	}
}

// recordOutcome keeps what outlasts the history.
func recordOutcome(tx *kv.Tx, job Job) {
	logEnd(tx, job)
	leaveReceipt(tx, job)
	if job.labelled() && job.State == Succeeded {
		tx.Put(tableLabels(tx, job.Table)+job.Label, job.summary())
	}
}

func (j Job) isRemovingFrom(table *schema.Table) bool {
	return table.Removing != nil && table.Removing.Job == j.ID
}

// endRemoval lets writers back to the rows that the job was removing.
func endRemoval(tx *kv.Tx, job Job) {
	table, found := tables.Get(tx, job.Table)
	if !job.Claimed { // a rewrite may have given the table another id since the job gave way
		named, err := tables.Named(tx, job.Name())
		table, found = named, err == nil
	}
	if found && job.isRemovingFrom(table) {
		table.Removing = nil
		tables.Put(tx, table)
	}
}

// release gives up a claimed job's table. The indexes of a build that has failed are never removed underneath
// a load, which is writing their entries. They go with whichever job leaves last.
func release(tx *kv.Tx, job Job) {
	job.unlock(tx)
	job.setClosing(tx, false)
	table, found := tables.Get(tx, job.Table)
	if !found {
		return
	}
	loading := tx.Get(claimKey(table.ID), nil) || tx.Get(sharersKey(table.ID), nil)
	if table.IsUnfinished() && !loading && !tx.Get(reservationKey(table.ID), nil) {
		tables.NextGeneration(tx, table, schema.Abandon(table))
		tx.Delete(TicketKey(drainTicket(table.ID)))
	} else if table.IsUnfinished() && job.AdmitsLoads && !job.isOfFormerQueue() {
		drain := newStep(tx, drainTicket(table.ID), job)
		drain.Job, drain.What = 0, "removal of an unfinished index"
		wait(tx, drain, job.Finished)
	}
}

// drainTicket is the step that sees to it that some load is the last.
func drainTicket(table schema.TableID) string { return "drain-" + kv.Number(table) }

// maxFormer bounds a job's record, however often it is taken over.
const maxFormer = 32

// Adopt gives a running job to another coordinator under the next epoch, and returns it with its progress.
// The job keeps its claim, its version and its place in the queue; every call under the old hold is Fenced
// from then on, so it is safe whether or not the old coordinator lives. Of several nodes that saw the same
// epoch, one wins and the others are Fenced, as all are once the job has ended. The winner may repeat it.
func Adopt(tx *kv.Tx, seen Hold, by placement.NodeID) (Job, error) {
	job, err := FindJob(tx, seen.Job)
	if err != nil || !job.Ended() && !job.Paused && job.Epoch == seen.Epoch+1 && job.Coordinator == by {
		return job, err
	}
	if err := job.check(seen); err != nil {
		return Job{}, err
	}
	if job.Paused {
		return Job{}, fault.New(fault.Fenced, "job %d is paused", job.ID)
	}
	job.Epoch++
	if by != job.Coordinator {
		job.Former = append(job.Former[max(0, len(job.Former)+1-maxFormer):], job.Lease())
		var old placement.Node
		if tx.Get(topology.NodeKey(job.Coordinator), &old); old.Slow {
			job.SlowCoordinators++
		}
	}
	job.assign(tx, by)
	tx.Put(activeKey(job.ID), job)
	return job, nil
}

// assign gives the job to the process that is the node now.
func (j *Job) assign(tx *kv.Tx, coordinator placement.NodeID) {
	var node placement.Node
	tx.Get(topology.NodeKey(coordinator), &node)
	j.Coordinator, j.Incarnation = coordinator, node.Incarnation
}

// OutcomeOf says what became of the load with the given version. Only Pending ever changes. A published
// load is remembered until it is settled, and then for as long as the history has its job. After that it
// reads as Aborted, so only a shard that has not logged the outcome may ask. A committed slice is remembered
// until the next is committed or its build ends. By then every shard has linked it, or its index is of no more use.
func OutcomeOf(tx *kv.Tx, table schema.TableID, version mvcc.Timestamp) Outcome {
	if tx.Get(publishedKey(version), nil) {
		return Committed
	}
	for _, holder := range holdersOf(tx, table) {
		switch job, _ := activeJob(tx, holder); {
		case job.Stages(version):
			return Pending
		case job.Build != nil && job.Build.Committed == version:
			return Committed
		}
	}
	return Aborted
}

// Ending is a load's outcome. If that is Committed, it has the version of the load's entries.
type Ending struct {
	Outcome Outcome
	Version mvcc.Timestamp
}

// EndingOf is OutcomeOf for a shard that is to link the load.
func EndingOf(tx *kv.Tx, table schema.TableID, staged mvcc.Timestamp) (Ending, error) {
	var id uint64
	if !tx.Get(publishedKey(staged), &id) {
		return Ending{OutcomeOf(tx, table, staged), staged}, nil
	}
	job, err := FindJob(tx, id)
	return Ending{Committed, job.Version}, err
}

// Settle moves an ended job to the history, which lets the safe point pass its version. The caller must
// know that every shard has logged the outcome. It needs no hold, and does nothing for a job that is settled.
func Settle(tx *kv.Tx, id uint64) error {
	job, found := activeJob(tx, id)
	if !found {
		return nil
	}
	if !job.Ended() {
		return fault.New(fault.Internal, "job %d cannot be settled: it is running", id)
	}
	archive(tx, job)
	return nil
}

// held returns the job, if the hold is still good.
func held(tx *kv.Tx, hold Hold) (Job, error) {
	job, found := activeJob(tx, hold.Job)
	if !found {
		return job, fault.New(fault.Fenced, "job %d has ended", hold.Job)
	}
	return job, job.check(hold)
}

func (j Job) check(hold Hold) error {
	if j.Ended() {
		return fault.New(fault.Fenced, "job %d has ended: %s", j.ID, j.State)
	}
	if j.Epoch != hold.Epoch {
		return fault.New(fault.Fenced, "job %d was taken over: epoch %d is over", j.ID, hold.Epoch)
	}
	return nil
}
