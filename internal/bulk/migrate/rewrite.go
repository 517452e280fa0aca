package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const phaseCopy, phaseCatchUp = "copy", "catch_up"

const (
	// copyShare is the usual part of a rewrite's time that the copying of its ranges takes.
	copyShare = 0.95
	// indexesPerRewrite is about how many index builds a rewrite costs.
	indexesPerRewrite = 3
)

// Rewrite starts a job as BuildIndexes does, for a change that stores every row anew.
func (s *Service) Rewrite(ctx context.Context, m Migration) (catalog.Job, error) {
	record := catalog.Job{Kind: fence.Rewrite, Access: m.Access, Source: m.Change.String(), Turn: m.Turn, AdmitsLoads: true}
	return s.Submit(ctx, record, m.Table, plan.Spec{Change: &m.Change, LockWait: m.LockWait, Rules: job.Rules()})
}

// rewriting is a rewrite that has its hidden table.
type rewriting struct {
	*migrating
	plan    *plan.Plan
	hidden  *schema.Table
	hasTurn bool
	pace    pace
}

// runRewrite takes these steps. A coordinator that takes over goes on from the last pass. See fence/rewrite.go.
//
//  1. Claim: reserve the table. Cut it into ranges of primary keys, check that a copy will fit, and make the hidden table.
//  2. Copy: each pass adds some ranges, and brings the earlier ones up to date.
//  3. Check: count the rows of both tables.
//  4. Catch up, by passes that only apply changes, until little is left.
//  5. Publish: freeze the table, run one more pass, and swap. If that takes too long, thaw it and go back to step 4.
func (c *migrating) runRewrite(ctx context.Context) error {
	p, err := c.claimForRewrite(ctx)
	if err != nil {
		return err
	}
	hidden, err := c.Catalog.BeginRewrite(ctx, c.Hold, fence.RewriteTarget{
		Table: p.Table, Ranges: p.Ranges(), Backfill: c.isBackfill(),
	})
	if err != nil {
		return err
	}
	r := &rewriting{migrating: c, plan: p, hidden: hidden, pace: pace{isLittle: c.isLittle}}
	if c.Job.Build != nil {
		r.pace.patience = c.Job.Build.Took
	}
	copied, err := r.copyRanges(ctx)
	if err != nil {
		return err
	}
	testhook.Wait(ctx, "after-rewrite-copy")
	if err := r.compareCounts(ctx, copied); err != nil {
		return err
	}
	for {
		err := r.catchUpAndSwap(ctx)
		if !fault.Is(err, fault.Conflict) {
			return err
		}
		c.Log.Info("the rewrite has not caught up yet", "turns", r.pace.turns)
	}
}

func (c *migrating) claimForRewrite(ctx context.Context) (*plan.Plan, error) {
	p, err := c.ClaimForStatement(ctx, func(t *schema.Table, _ mvcc.Timestamp) (*plan.Plan, error) {
		hasChanged := t.ID != c.Job.Table || t.Generation != c.Job.Generation
		if hasChanged && !c.isBackfill() {
			return new(plan.Plan), fault.New(fault.SchemaChanged, "table %s has changed, so the statement must be read again", c.Name)
		}
		return c.planRewrite(t, 0)
	})
	if err != nil || c.Job.Build != nil {
		return p, err
	}
	// The survey comes after the claim, since loads wait behind the job until then.
	table, err := c.Catalog.TableAt(ctx, c.Job.Table, c.Job.Version)
	if err != nil {
		return nil, err
	}
	if p, err = c.planRewrite(table, c.Job.Version); err != nil {
		return nil, err
	}
	shard, err := c.survey(ctx, table, table.Snapshot(c.Job.Version))
	if err != nil {
		return nil, err
	}
	// Only a pass that has read every row knows which numbers are free for the NULLs.
	if c.rangesPerPass(shard.Keys*int64(table.Shards)) < maxRanges && !schema.NumbersNulls(table, p.Table) {
		p.Bounds = shard.Bounds
	}
	if err := c.CheckCopySpace(ctx, p); err != nil {
		return nil, err
	}
	return p, c.SavePlan(ctx, p)
}

// planRewrite returns the plan of a pass that would copy the whole table, as it is at a timestamp.
func (c *migrating) planRewrite(t *schema.Table, at mvcc.Timestamp) (*plan.Plan, error) {
	whole := plan.RewritePass{Source: t.ID, To: fence.Extent{Ranges: 1, Snapshot: t.Snapshot(at)}, Now: time.Now()}
	if c.isBackfill() {
		return c.planBackfill(t, whole)
	}
	final, err := c.Spec.Change.Apply(t)
	if err != nil {
		return new(plan.Plan), err
	}
	layout, _ := c.Catalog.Map()
	whole.MadeUp = c.Spec.Change.MadeUp(final)
	return plan.Rewrite(c.specOf(whole), t, c.Spec.Change.Hidden(t, final).WithShards(layout.OpenShards()))
}

func (c *migrating) specOf(pass plan.RewritePass) plan.Spec {
	if c.isBackfill() {
		spec := c.Spec
		spec.RewritePass, spec.LockWait = &pass, 0
		return spec
	}
	change := c.Spec.Change
	pass.Secret = rand.Text()
	return plan.Spec{RewritePass: &pass, TimeZone: cmp.Or(change.TimeZone, "UTC"), Connection: change.Connection}
}

// copyRanges returns once the hidden table has them all.
func (r *rewriting) copyRanges(ctx context.Context) (fence.Extent, error) {
	r.Progress.Enter(phaseCopy)
	state, err := r.awaitPass(ctx)
	for width := 1; err == nil && state.Copied.Ranges < r.plan.Ranges(); {
		from := state.Copied
		until := min(from.Ranges+width, r.plan.Ranges())
		state, _, err = r.advance(ctx, state, until)
		// A fault may have held the pass up. Narrow passes would then only pay for more of those.
		width = max(nextWidth(until-from.Ranges, r.pace.took), r.rangesPerPass(state.Rows*maxRanges/int64(until)))
		r.pace.patience += r.pace.took
		testhook.Wait(ctx, "after-rewrite-pass")
	}
	r.pace.rowsBefore = 0 // ranges are all of one size, which says nothing of the writers
	return state.Copied, err
}

// advance takes the hidden table to the first so many ranges as they are now, and returns when that was.
func (r *rewriting) advance(
	ctx context.Context, state fence.Rewriting, ranges int,
) (fence.Rewriting, mvcc.Timestamp, error) {
	began, converted := time.Now(), state.Converted
	defer func() { r.pace.notePass(state.Converted-converted, time.Since(began)) }()
	at, table, err := r.tableNow(ctx, r.Job.Table)
	if err != nil {
		return state, 0, err
	}
	next := *r.plan.Source().Rewrites
	next.From, next.To = state.Copied, fence.Extent{Ranges: ranges, Snapshot: table.Snapshot(at)}
	next.Bounds, next.Urgent = r.plan.Bounds, r.hasTurn
	copied := next.From.Snapshot
	hasLoads := table.LastLoad == copied.LastLoad
	if hasLoads && ranges == next.From.Ranges {
		next.Written, err = outlast(ctx, func() (placement.ShardSet, error) {
			return r.Txns.WrittenSince(ctx, table.ID, next.To.Snapshot, copied.At)
		})
		if err != nil || len(next.Written) == 0 {
			return state, at, err
		}
	}
	state, err = r.runPass(ctx, next)
	return state, state.Copied.Snapshot.At, err // a pass that was cancelled has not got there
}

func (r *rewriting) runPass(ctx context.Context, next plan.RewritePass) (state fence.Rewriting, err error) {
	if next.To.Settled, err = r.Catalog.SettledAt(ctx, next.Source, next.To.Snapshot.At); err != nil {
		return state, err
	}
	pass := catalog.Job{Database: r.hidden.Database, TableName: r.hidden.Name}
	_, err = r.Start(pass, r.specOf(next), func(pass catalog.Job) (catalog.Job, bool, error) {
		return r.Catalog.SubmitPass(ctx, r.Hold, pass, next.From, next.To)
	})
	if err != nil {
		return state, err
	}
	return r.awaitPass(ctx)
}

func (r *rewriting) tableNow(ctx context.Context, id schema.TableID) (mvcc.Timestamp, *schema.Table, error) {
	at, view, err := r.Catalog.Now(ctx)
	if err != nil {
		return 0, nil, err
	}
	table, err := job.TableIn(view, id)
	return at, table, err
}

// awaitPass returns the rewrite's state once no pass is running.
func (r *rewriting) awaitPass(ctx context.Context) (fence.Rewriting, error) {
	for {
		state, err := r.Catalog.Rewriting(ctx, r.Hold)
		if err != nil {
			return state, err
		}
		if state.Failed != 0 {
			return state, r.failureOf(ctx, state.Failed)
		}
		pass := catalog.Job{ID: state.Pass, State: catalog.Running}
		r.show(state, pass.Progress)
		if pass.ID == 0 {
			return state, nil
		}
		for !pass.Ended() {
			if pass, err = r.FollowPart(ctx, pass); err != nil {
				return state, err
			}
			r.show(state, pass.Progress)
		}
	}
}

func (r *rewriting) show(state fence.Rewriting, pass catalog.Progress) {
	ranges, rows := float64(state.Copied.Ranges), state.Rows
	if fresh := state.Next.Ranges - state.Copied.Ranges; fresh > 0 {
		ranges, rows = ranges+pass.Fraction*float64(fresh), rows+pass.Rows
	}
	r.Progress.Update(func(p *catalog.Progress) { p.Rows = rows })
	r.Progress.Finish(100*state.Passes + int(100*pass.Fraction))
	r.Progress.Reach(copyShare * ranges / float64(r.plan.Ranges()))
}

// failureOf makes the error and the bad rows of a pass the rewrite's own. All of them quote the table.
func (r *rewriting) failureOf(ctx context.Context, id uint64) error {
	pass, err := r.Catalog.Job(ctx, id)
	if err != nil {
		return err
	}
	rows, err := r.Catalog.BadRows(ctx, id)
	if err != nil || len(rows) == 0 {
		return cmp.Or[error](err, pass.Error)
	}
	for i := range rows {
		rows[i].File = r.Name.String()
	}
	if err := r.Catalog.SaveBadRows(ctx, r.Hold, rows); err != nil {
		return err
	}
	if pass.Error.Kind != fault.Duplicate {
		return fault.AboutStored(pass.Error)
	}
	return fault.AboutStored(fault.New(fault.Duplicate, "%s: see SHOW IMPORT ERRORS %d", rows[0].Cause, r.Hold.Job))
}

// compareCounts is a witness of the passes that shares no step with them. Each has verified its own files.
func (r *rewriting) compareCounts(ctx context.Context, copied fence.Extent) error {
	r.Progress.Enter(job.PhaseVerify)
	at, hidden, err := r.tableNow(ctx, r.hidden.ID)
	if err != nil {
		return err
	}
	var want, have int64
	both, ctx := goroutines.NewGroup(ctx)
	count := func(rows *int64, id schema.TableID, snapshot mvcc.Snapshot) {
		both.Go(func() (err error) {
			*rows, err = outlast(ctx, func() (int64, error) { return r.Txns.CountRows(ctx, id, snapshot) })
			return err
		})
	}
	count(&want, r.Job.Table, copied.Snapshot)
	count(&have, hidden.ID, hidden.Snapshot(at))
	if err := both.Wait(); err != nil || have == want {
		return err
	}
	return stage.NotVerified(fmt.Errorf("the table has %d rows, but its new copy has %d", want, have))
}

// outlast asks the shards again after an outage. One that lasts too long ends ctx.
func outlast[T any](ctx context.Context, ask func() (T, error)) (T, error) {
	for {
		answer, err := ask()
		if !fault.Is(err, fault.Unavailable, fault.NotLeader) || !wait.Sleep(ctx, job.ReportEvery) {
			return answer, err
		}
	}
}
