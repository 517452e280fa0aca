package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Every call here that takes a Hold is fault.Fenced once the epoch or the job is
// over, and is safe to repeat.

// Submit records a running job at epoch 1. The caller fills in what it is, and its
// Coordinator. If its label is taken, Submit returns that job instead, which may have ended.
func (c *Catalog) Submit(ctx context.Context, job Job) (stored Job, attached bool, err error) {
	if stored, attached, err = c.submitAsSent(ctx, job); !errors.Is(err, fence.ErrNumberLapsed) {
		return stored, attached, err
	}
	job.SentAt = ArrivalIn(ctx).At
	at, failure := c.Backdate(ctx, job.SentAt, metarpc.Arrival{Unique: true, Prompt: true})
	if job.Sent = order.NumberAt(at); failure != nil || at == 0 || job.Sent == 0 {
		return Job{}, false, err
	}
	return c.submitAsSent(ctx, job)
}

func (c *Catalog) submitAsSent(ctx context.Context, job Job) (stored Job, attached bool, err error) {
	if maySubmitTogether(job) {
		return c.submitTogether(ctx, job)
	}
	return c.submit(ctx, func(tx *kv.Tx, token string) (Job, bool, error) {
		return fence.Submit(tx, token, asSent(ctx, tx, job)[0], time.Now())
	})
}

// Attach is Submit for a job that may only find its label taken.
func (c *Catalog) Attach(ctx context.Context, job Job) (stored Job, attached bool, err error) {
	err = c.update(ctx, func(tx *kv.Tx) (err error) {
		stored, attached, err = fence.Attach(tx, job)
		return err
	})
	if err == nil && attached {
		err = c.keepAllSeen(ctx)
	}
	return stored, attached, err
}

// Claim waits for the job's turn, and then compares and claims its table. It returns
// the job with its Version, and the table as the catalog holds it under the claim.
// With fault.SchemaChanged it returns the table to plan on; the job keeps its place.
// After fault.LockWait the caller aborts the job. The record comes by pointer, to keep it off the stacks of those that wait.
func (c *Catalog) Claim(ctx context.Context, hold Hold, claim Claim) (*Job, *schema.Table, error) {
	return c.claim(ctx, hold, claim, func(*kv.Tx) error { return nil })
}

// ClaimWithPlan is SavePlan and then Claim. The plan's last chunk, which is mostly all of it, takes no write of its own.
func (c *Catalog) ClaimWithPlan(ctx context.Context, hold Hold, claim Claim, plan []byte) (*Job, *schema.Table, error) {
	finishPlan, err := c.beginBlob(ctx, hold, fence.PlanBlob, pack(plan))
	if err != nil {
		return nil, nil, err
	}
	return c.claim(ctx, hold, claim, finishPlan)
}

func (c *Catalog) claim(ctx context.Context, hold Hold, claim Claim, first func(*kv.Tx) error) (*Job, *schema.Table, error) {
	var got fence.Claimed
	runs := 0
	deadline := func() time.Time {
		if claim.Wait == 0 || got.Since.IsZero() { // a job does not queue before its partners have their plans
			return time.Time{}
		}
		return got.Since.Add(claim.Wait)
	}
	transition := func(tx *kv.Tx) (err error) {
		if err := first(tx); err != nil {
			return err
		}
		const rehearsalAndFirstTry = 2
		runs++
		claim.Crowded = runs > rehearsalAndFirstTry && len(c.mirror.state.Load().Jobs) >= order.Backlog
		got, err = fence.ClaimTable(tx, hold, claim, time.Now())
		return err
	}
	ask := func() error {
		revision, err := c.commitRehearsed(ctx, transition)
		got.Job.FillVersion(revision)
		return err
	}
	err := c.takeTurnAs(ctx, hold.Ticket(), deadline, nil, func() (_ *order.Blocker, err error) {
		state := c.mirror.state.Load()
		job, _ := state.Job(hold.Job)
		switch sure := state.SureBlocker(hold); {
		case sure.Blocker != nil:
			got = sure
		case got.Blocker == nil && !state.IsQueued(job): // all behind one that is queued would wait for this line too
			err = c.inLine(ctx, c.joining, ask)
		default:
			err = c.inLine(ctx, c.claiming, ask)
		}
		return got.Blocker, err
	})
	if err == nil {
		err = c.keepAllSeen(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	if got.Stale {
		err = fault.New(fault.SchemaChanged, "table %s changed after job %d was planned", got.Table.Name, hold.Job)
	}
	return &got.Job, got.Table, err
}

// Restamp gives a job whose draft is prepared the version of its real load. See fence.Restamp.
func (c *Catalog) Restamp(ctx context.Context, hold Hold) (job Job, err error) {
	revision, err := c.commit(ctx, func(tx *kv.Tx) (err error) {
		job, err = fence.Restamp(tx, hold)
		return err
	})
	if err == nil {
		err = c.keepAllSeen(ctx)
	}
	job.FillVersion(revision)
	return job, err
}

// EndListing is fence.EndListing.
func (c *Catalog) EndListing(ctx context.Context, hold Hold) error {
	return c.updateRehearsed(ctx, func(tx *kv.Tx) error { return fence.EndListing(tx, hold) })
}

// Report records a job's progress. It wakes no watcher.
func (c *Catalog) Report(ctx context.Context, hold Hold, p Progress, phases ...PhaseStart) error {
	return c.updateInLine(ctx, c.reporting, func(tx *kv.Tx) error { return fence.Report(tx, hold, p, time.Now(), phases...) })
}

// ReserveIDs gives a job its block of AUTO_INCREMENT values, all greater than above.
// Later calls for the job return the same first value, whatever they ask for.
func (c *Catalog) ReserveIDs(ctx context.Context, hold Hold, count, above uint64) (first uint64, err error) {
	keep := func(first uint64) (Job, error) {
		return result(ctx, c, func(tx *kv.Tx) (Job, error) { return fence.KeepFirstID(tx, hold, first) })
	}
	job, err := keep(0)
	if err != nil || job.FirstID != 0 {
		return job.FirstID, err
	}
	_, view, err := c.Now(ctx)
	if err != nil {
		return 0, err
	}
	table, found := view.TableByID(job.Table)
	if !found {
		return 0, fault.New(fault.NotFound, "table %s was dropped or truncated after the job began", job.TableName)
	}
	if first, err = c.ReserveAutoIncrement(ctx, table, count, above); err != nil {
		return 0, err
	}
	job, err = keep(first)
	return job.FirstID, err
}

// Publish is the commit point. A dry run just succeeds.
func (c *Catalog) Publish(ctx context.Context, hold Hold, p Publication) error {
	_, err := c.commitRehearsed(ctx, func(tx *kv.Tx) error { return fence.Publish(tx, hold, p, time.Now()) })
	if testhook.On("lose-publish-reply") {
		<-ctx.Done()
		return ctx.Err()
	}
	if err == nil {
		_ = c.keepAllSeen(ctx) // it is published either way, and Await tries again
	}
	return err
}

// Abort fails a job and frees its table. It is fault.Fenced if the job was published or cancelled.
func (c *Catalog) Abort(ctx context.Context, hold Hold, cause error) error {
	return c.updateRehearsed(ctx, func(tx *kv.Tx) error { return fence.Abort(tx, hold, cause, time.Now()) })
}

// Cancel ends a job whoever runs it. It is fault.BadInput if the job has succeeded or failed.
func (c *Catalog) Cancel(ctx context.Context, job uint64) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return fence.Cancel(tx, job, time.Now()) }))
}

// Adopt takes over a job that was seen at an epoch, and returns it under the next one, with its progress.
// It may abort the job instead: see fence.AdoptUnlessDeadly.
func (c *Catalog) Adopt(ctx context.Context, job, epoch uint64, me placement.NodeID) (Job, error) {
	return rehearsedResult(ctx, c, func(tx *kv.Tx) (Job, error) {
		return fence.AdoptUnlessDeadly(tx, Hold{Job: job, Epoch: epoch}, me, time.Now())
	})
}

// AcquitJobs is fence.Acquit for all that this process coordinates.
func (c *Catalog) AcquitJobs(ctx context.Context) error {
	jobs, _ := c.Unsettled()
	return c.update(ctx, func(tx *kv.Tx) error {
		for _, job := range jobs {
			if job.Deaths > 0 && job.Lease() == c.lease() {
				fence.Acquit(tx, job.Hold())
			}
		}
		return nil
	})
}

// HandOver gives a job to another node, with its last report. It is one write, since the link may be slow.
func (c *Catalog) HandOver(ctx context.Context, hold Hold, last Progress, to placement.NodeID) error {
	return c.updateInLine(ctx, c.reporting, func(tx *kv.Tx) error {
		if err := fence.Report(tx, hold, last, time.Now()); err != nil {
			return err
		}
		_, err := fence.Adopt(tx, hold, to)
		return err
	})
}

// Outcome says, linearizably, what became of a load.
func (c *Catalog) Outcome(ctx context.Context, table schema.TableID, version mvcc.Timestamp) (fence.Ending, error) {
	if ending, known := c.mirror.state.Load().Published(version); known {
		return ending, nil
	}
	read := func(tx *kv.Tx) (fence.Ending, error) { return fence.EndingOf(tx, table, version) }
	return rehearsedResult(ctx, c, read)
}

// Settle notes that every shard has logged an ended job's outcome.
func (c *Catalog) Settle(ctx context.Context, job uint64) error {
	return c.updateRehearsed(ctx, func(tx *kv.Tx) error { return fence.Settle(tx, job) })
}

// Job reads a job. It is fault.NotFound if the history no longer has it.
func (c *Catalog) Job(ctx context.Context, id uint64) (Job, error) {
	if job, found := c.mirror.state.Load().Job(id); found && job.Ended() { // which is final
		return job, nil
	}
	job, err := rehearsedResult(ctx, c, func(tx *kv.Tx) (Job, error) { return fence.FindJob(tx, id) })
	c.addWaitingFor(&job)
	return job, err
}

// Jobs lists the running jobs and the history, oldest first. A restore stands for its parts, and members for their tick.
func (c *Catalog) Jobs(ctx context.Context) ([]Job, error) {
	jobs, err := result(ctx, c, func(tx *kv.Tx) ([]Job, error) { return fence.Jobs(tx), nil })
	jobs = slices.DeleteFunc(jobs, func(job Job) bool { return job.Parent != 0 || job.Kind == fence.Tick || job.Superseded })
	for i := range jobs {
		c.addWaitingFor(&jobs[i])
	}
	return jobs, err
}

// Supersede is fence.Supersede.
func (c *Catalog) Supersede(ctx context.Context, jobs []uint64) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		fence.Supersede(tx, jobs)
		return nil
	})
}

func (c *Catalog) addWaitingFor(job *Job) {
	if job.State == Running && !job.HoldsTable() {
		job.WaitingFor = c.mirror.state.Load().AwaitedJob(*job)
	}
}

// Unsettled is this node's copy of the jobs that are running, or have ended and
// are not yet linked everywhere. It may lag, has no progress, and must not be modified.
func (c *Catalog) Unsettled() (jobs []*Job, changed <-chan struct{}) {
	state, changed := c.mirror.watch(c.mirror.fence)
	return state.Jobs, changed
}

// RestPerJob spaces the rounds of a loop over jobs, so that it takes the same share of a core however many there are.
const RestPerJob = 200 * time.Microsecond

// UnsettledJob finds one of Unsettled.
func (c *Catalog) UnsettledJob(id uint64) (_ Job, found bool) { return c.mirror.state.Load().Job(id) }

// Claimed is Unsettled without the jobs that have yet to claim their tables.
func (c *Catalog) Claimed() []*Job { return c.mirror.state.Load().Claimed() }

// Batches lists the sharers of a table that this node knows to be free to join a tick.
func (c *Catalog) Batches(table schema.TableID) (ids []uint64) {
	for _, job := range c.Claimed() {
		if job.Table == table && job.SharesTable() && job.MayJoinTick() {
			ids = append(ids, job.ID)
		}
	}
	return ids
}

// Restart is fence.Restart. The job's coordinator then finds it as it would one that is handed over.
func (c *Catalog) Restart(ctx context.Context, hold Hold) error {
	_, err := c.commit(ctx, func(tx *kv.Tx) error { return fence.Restart(tx, hold) })
	return err
}

// HasEnded reports whether this node knows a job to have ended, which had claimed its table at a version.
func (c *Catalog) HasEnded(id uint64, claimed mvcc.Timestamp) bool {
	state := c.mirror.state.Load()
	job, unsettled := state.Job(id)
	return unsettled && job.Ended() || !unsettled && state.Revision >= claimed.Revision()
}

// MayStage is false once this node knows that a job is done with one of its loads.
func (c *Catalog) MayStage(id uint64, version mvcc.Timestamp) bool {
	state := c.mirror.state.Load()
	job, unsettled := state.Job(id)
	return state.Revision < version.Revision() || unsettled && job.Stages(version)
}
