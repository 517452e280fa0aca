package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/test/mutation"
)

// rewrite is one of a single range, which has its hidden table.
type rewrite struct {
	*world
	hold   Hold
	hidden *schema.Table
}

func (w *world) rewrite() rewrite {
	job, _, err := w.trySubmit(Job{Kind: Rewrite, AdmitsLoads: true})
	require.NoError(w, err)
	r, final := rewrite{world: w, hold: job.Hold()}, w.claim(job.Hold()).Table
	w.must(func(tx *kv.Tx) (err error) {
		r.hidden, err = BeginRewrite(tx, r.hold, RewriteTarget{Table: final, Ranges: 1})
		return err
	})
	return r
}

func (r rewrite) trySubmitPass(from Extent) (pass Job, to Extent, err error) {
	token, job := r.token(), Job{Database: r.hidden.Database, TableName: r.hidden.Name}
	to = Extent{Ranges: 1, Snapshot: r.table().Snapshot(r.present())}
	err = r.apply(func(tx *kv.Tx) (err error) {
		pass, _, err = SubmitPass(tx, r.hold, token, job, from, to, now)
		return err
	})
	return pass, to, err
}

func (r rewrite) pass(from Extent) Extent {
	pass, to, err := r.trySubmitPass(from)
	require.NoError(r, err)
	_, err = r.tryClaim(pass.Hold(), Claim{Table: r.hidden.ID, Generation: 1})
	require.NoError(r, err)
	require.NoError(r, r.publish(pass.Hold(), Publication{}))
	return to
}

func (r rewrite) freeze() Turn {
	turn := Turn(r.token())
	r.must(func(tx *kv.Tx) error {
		_, err := TakeLastTurn(tx, r.hold, turn, topology.Lease{}, now)
		return err
	})
	r.must(func(tx *kv.Tx) error { return FreezeRewritten(tx, r.hold, turn) })
	return turn
}

func (r rewrite) swaps(turn Turn, caughtUp mvcc.Timestamp) bool {
	swap := func(tx *kv.Tx) error { return SwapRewritten(tx, r.hold, RewriteSwap{Turn: turn, CaughtUp: caughtUp}) }
	return r.apply(func(tx *kv.Tx) error { return Succeed(tx, r.hold, Progress{}, now, swap) }) == nil
}

// safePointNow settles the jobs that have ended, and raises the first table's safe point as far as it can go.
func (w *world) safePointNow() mvcc.Timestamp {
	for _, job := range w.state().Jobs {
		if job.Ended() {
			w.settle(job.Hold())
		}
	}
	limits := past.Limits{Floor: w.present(), Tables: w.present()}
	get(w, func(tx *kv.Tx) mvcc.Timestamp { return AdvanceSafePoint(tx, limits, new(placement.Map)) })
	return get(w, past.ReadSafePoints).Of(w.id)
}

// Each script reports whether the harm was done.
func TestWhatTheGuardsOfARewriteStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for guard, script := range map[string]func(rewrite, Extent) bool{
		"no-catch-up-under-the-freeze": func(r rewrite, copied Extent) bool {
			return r.swaps(r.freeze(), copied.Snapshot.At)
		},
		"no-load-check-in-a-catch-up": func(r rewrite, _ Extent) bool { // the load would publish into the old table
			r.claim(r.submit(Import))
			return r.swaps(r.freeze(), r.present())
		},
		"no-order-of-passes": func(r rewrite, copied Extent) bool { // the same changes would be applied twice
			r.pass(copied)
			_, _, err := r.trySubmitPass(copied)
			return err == nil
		},
		"no-loss-check-in-a-rewrite": func(r rewrite, _ Extent) bool {
			r.mustOnce(func(tx *kv.Tx) error { past.Cut(tx); return nil })
			return r.swaps(r.freeze(), r.present())
		},
		"no-pin-for-a-rewrite": func(r rewrite, copied Extent) bool { // a deleted row would come back
			return r.safePointNow() > copied.Snapshot.At
		},
	} {
		t.Run(guard, func(t *testing.T) {
			r := newWorld(t).rewrite()
			require.False(t, script(r, r.pass(Extent{})))
			defer testhook.Set(guard)()
			r = newWorld(t).rewrite()
			require.True(t, script(r, r.pass(Extent{})))
		})
	}
}

func TestARewriteThatEndsEarlyLeavesNothingBehind(t *testing.T) {
	r := newWorld(t).rewrite()
	pass, to, err := r.trySubmitPass(r.pass(Extent{}))
	require.NoError(t, err)
	require.NoError(t, r.abort(r.hold))
	require.Equal(t, Cancelled, r.job(pass.Hold()).State)
	require.Greater(t, r.safePointNow(), to.Snapshot.At)
	require.True(t, r.oldestIsNow().Dead(r.hidden.ID, schema.PrimaryID))
	require.Nil(t, r.migrate("later", r.comment("x")))
}

func TestLabelsOutlastTheOldTableAndGoWithTheNewOne(t *testing.T) {
	w := newWorld(t)
	load, _, err := w.trySubmit(Job{Kind: Import, Label: "night"})
	require.NoError(t, err)
	w.claim(load.Hold())
	require.NoError(t, w.publish(load.Hold(), Publication{}))
	r := w.rewrite()
	r.pass(Extent{})
	require.True(t, r.swaps(r.freeze(), r.present()))

	labelsOnceThePastIsGone := func() []kv.Entry {
		w.safePointNow()
		for _, entry := range get(w, past.Expired) {
			w.mustOnce(func(tx *kv.Tx) error { ForgetPast(tx, entry); return nil })
		}
		require.Empty(t, get(w, tables.DroppedAt))
		return get(w, func(tx *kv.Tx) []kv.Entry { return tx.Peek(labelPrefix) })
	}
	require.Len(t, labelsOnceThePastIsGone(), 1)
	require.Nil(t, w.migrate("drop", DropTables([]order.Name{theName}, nil)))
	require.Empty(t, labelsOnceThePastIsGone())
}

// Its client is told that the UPDATE failed, and may send it again.
func TestABackfillThatAnOutageEndsLeavesNoHeir(t *testing.T) {
	for _, backfill := range []bool{false, true} {
		r := newWorld(t).rewrite()
		r.must(func(tx *kv.Tx) error {
			job, state, err := heldRewrite(tx, r.hold)
			if job.Build.Took == longBuild { // every transition is repeated
				return err
			}
			job.Build.Took, state.Backfill = longBuild, backfill
			tx.Put(activeKey(job.ID), job)
			tx.Put(rewritingKey(job.Table), state)
			return err
		})
		r.must(func(tx *kv.Tx) error { return Abort(tx, r.hold, fault.New(fault.Unavailable, "an outage"), now) })
		require.Equal(t, backfill, r.state().Jobs[0].Heir == 0)
	}
}
