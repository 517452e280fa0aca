package migrate

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
)

var errBehind = fault.New(fault.Conflict, "the rewrite has not caught up with its table")

// catchUpAndSwap is steps 4 and 5 of runRewrite. It is fault.Conflict if they must be taken again.
func (r *rewriting) catchUpAndSwap(ctx context.Context) error {
	r.Progress.Enter(phaseCatchUp)
	if err := r.closeIn(ctx); err != nil {
		return err
	}
	testhook.Wait(ctx, "before-rewrite-turn")
	insists := r.pace.takeTurn()
	turn, leave, err := r.Catalog.TakeLastTurn(ctx, r.Hold)
	defer leave()
	if err != nil {
		return err
	}
	r.hasTurn = true
	defer func() { r.hasTurn = false }()
	limit := longestFreeze
	if insists {
		err = r.closeIn(ctx)
		limit = r.pace.insist()
	} else {
		err = r.checkNoLargeLoad(ctx)
	}
	if err != nil {
		return err
	}
	if testhook.On("long-freeze") {
		limit = time.Hour
	}
	defer time.AfterFunc(limit, leave).Stop()
	return r.freezeAndSwap(ctx, turn)
}

// closeIn catches up for as long as that shortens the freeze.
func (r *rewriting) closeIn(ctx context.Context) error {
	const mostPasses = 4
	state, err := r.awaitPass(ctx)
	for passes := 0; err == nil && passes < mostPasses && r.pace.wantsPass(state.Loaded); passes++ {
		state, _, err = r.advance(ctx, state, state.Copied.Ranges)
	}
	return err
}

// checkNoLargeLoad is errBehind if the turn has waited for one, whose rows would not fit in a freeze.
func (r *rewriting) checkNoLargeLoad(ctx context.Context) error {
	state, err := r.Catalog.Rewriting(ctx, r.Hold)
	if err == nil && !r.isLittle(state.Loaded) {
		return errBehind
	}
	return err
}

// catchUp runs the last pass. It returns the timestamp up to which the hidden table has every change.
func (r *rewriting) catchUp(ctx context.Context) (mvcc.Timestamp, error) {
	state, err := r.awaitPass(ctx)
	if err != nil {
		return 0, err
	}
	state, at, err := r.advance(ctx, state, state.Copied.Ranges)
	if state.Backfill {
		r.countBackfilled(state)
	}
	return at, err
}

func (r *rewriting) freezeAndSwap(ctx context.Context, turn fence.Turn) (err error) {
	r.Progress.Enter(job.PhasePublish)
	if err := r.Catalog.FreezeRewritten(ctx, r.Hold, turn); err != nil {
		return err
	}
	swap := fence.RewriteSwap{Turn: turn}
	if swap.CaughtUp, err = r.catchUp(ctx); err != nil {
		return err
	}
	// An id that is given out after this belongs to a transaction that cannot commit.
	at, table, err := r.tableNow(ctx, r.Job.Table)
	if err != nil {
		return err
	}
	if swap.NextID, err = r.Catalog.NextIDAfter(ctx, at, table); err != nil {
		return err
	}
	testhook.Wait(ctx, "before-rewrite-swap")
	return r.Catalog.SwapRewritten(ctx, r.Hold, r.FinalProgress(), swap)
}
