package fence

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func TestIndexAddedWhileListingRefusesTheClaim(t *testing.T) {
	w := newWorld(t)
	load, planned := w.submit(Import), w.table().Generation
	build, final := w.build()
	w.finishSlices(build)
	require.NoError(t, w.publishIndexes(build, final))

	got, err := w.tryClaim(load, Claim{Table: w.id, Generation: planned})
	require.NoError(t, err)
	require.True(t, got.Stale)
	require.Equal(t, 1, got.Job.Replans)
	require.Len(t, got.Table.Indexes, 2)

	require.Equal(t, &order.Blocker{Job: load.Job, Waiters: 1}, w.migrate("later", w.comment("x")), "the job keeps its place while it plans again")
	require.True(t, w.claim(load).Job.Claimed)
}

func TestVersionIsTheClaimsRevision(t *testing.T) {
	w := newWorld(t)
	hold := w.submit(Import)
	revision, err := kv.Update(context.Background(), w.store, func(tx *kv.Tx) error {
		_, err := ClaimTable(tx, hold, Claim{Table: w.id, Generation: 1}, now)
		return err
	})
	require.NoError(t, err)
	want := mvcc.At(revision, 0)
	require.Equal(t, want, w.state().Jobs[0].Version)

	w.must(func(tx *kv.Tx) error { _, err := KeepFirstID(tx, hold, 5); return err })
	require.Equal(t, want, w.claim(hold).Job.Version, "a later write of the record keeps it")
	require.Zero(t, w.table().LastLoad)
	require.NoError(t, w.publish(hold, Publication{}))
	require.Equal(t, want, w.job(hold).StagedVersion())
	require.Greater(t, w.table().LastLoad, want, "its rows get theirs as they are published")
}

func TestFirstEndingStands(t *testing.T) {
	endings := map[JobState]func(*world, Hold) error{
		Succeeded: func(w *world, h Hold) error { return w.publish(h, Publication{}) },
		Failed:    (*world).abort,
		Cancelled: (*world).cancel,
	}
	for state, first := range endings {
		for other, second := range endings {
			w := newWorld(t)
			hold := w.submit(Import)
			job := w.claim(hold).Job
			require.Equal(t, Pending, w.outcome(job))
			require.NoError(t, first(w, hold))

			want := map[bool]Outcome{true: Committed, false: Aborted}[state == Succeeded]
			for range 2 {
				require.Equal(t, state == other, second(w, hold) == nil, "%s after %s", other, state)
				require.Equal(t, state, w.job(hold).State)
				require.Equal(t, want, w.outcome(job))
				w.settle(hold)
			}
			require.True(t, w.claim(w.submit(Import)).Job.Claimed, "the table is free")
			require.Equal(t, want, w.outcome(job))
		}
	}
}

// overtaken lets something else happen between a transition's reads and its write.
type overtaken struct {
	kv.Store
	meanwhile func()
}

func (o *overtaken) Commit(ctx context.Context, c kv.Commit) (kv.Committed, error) {
	o.meanwhile()
	o.meanwhile = func() {}
	return o.Store.Commit(ctx, c)
}

func TestPublishOnItsWayLosesToCancel(t *testing.T) {
	w := newWorld(t)
	hold := w.submit(Import)
	w.claim(hold)
	slow := &overtaken{w.store, func() { require.NoError(t, w.cancel(hold)) }}
	_, err := kv.Update(t.Context(), slow, func(tx *kv.Tx) error { return Publish(tx, hold, Publication{}, now) })
	w.refused(err, fault.Fenced)
	require.Zero(t, w.table().LastLoad)
}

func TestClaimOnItsWayLosesToSchemaChange(t *testing.T) {
	w := newWorld(t)
	hold := w.submit(Import)
	slow := &overtaken{w.store, func() { require.Nil(t, w.migrate("alter", w.comment("x"))) }}
	var got Claimed
	_, err := kv.Update(t.Context(), slow, func(tx *kv.Tx) (err error) {
		got, err = ClaimTable(tx, hold, Claim{Table: w.id, Generation: 1}, now)
		return err
	})
	require.NoError(t, err)
	require.True(t, got.Stale)
}

func TestOldEpochChangesNothing(t *testing.T) {
	w := newWorld(t)
	old := w.submit(Import)
	version := w.claim(old).Job.Version
	w.must(func(tx *kv.Tx) error { return Report(tx, old, Progress{Phase: "encode", Mark: 9}, now) })
	w.must(func(tx *kv.Tx) error {
		return Blob{old.Job, PlanBlob}.PutChunk(tx, old.Epoch, Upload{Token: "first", Chunks: 1}, 0, []byte("plan"))
	})
	var adopted Job
	w.must(func(tx *kv.Tx) (err error) { adopted, err = Adopt(tx, old, 2); return err })
	require.Equal(t, []any{uint64(2), version, uint64(9)}, []any{adopted.Epoch, adopted.Version, adopted.Progress.Mark})

	for _, stale := range []func(*kv.Tx) error{
		func(tx *kv.Tx) error { _, err := Adopt(tx, old, 3); return err },
		func(tx *kv.Tx) error {
			_, err := ClaimTable(tx, old, Claim{Table: w.id, Generation: 1}, now)
			return err
		},
		func(tx *kv.Tx) error { _, err := KeepFirstID(tx, old, 1); return err },
		func(tx *kv.Tx) error { return Report(tx, old, Progress{}, now) },
		func(tx *kv.Tx) error {
			return Blob{old.Job, PlanBlob}.PutChunk(tx, old.Epoch, Upload{Chunks: 1}, 0, nil)
		},
		func(tx *kv.Tx) error { return Publish(tx, old, Publication{}, now) },
		func(tx *kv.Tx) error { return Abort(tx, old, context.Canceled, now) },
	} {
		w.refused(w.apply(stale), fault.Fenced)
	}
	require.NoError(t, w.publish(adopted.Hold(), Publication{}))
	w.refused(w.publish(old, Publication{}), fault.Fenced)
}

func TestPublishComparesAgain(t *testing.T) {
	w := newWorld(t)
	hold := w.submit(Import)
	w.refused(w.publish(hold, Publication{}), fault.Internal)
	w.claim(hold)
	table := w.table()
	w.mustOnce(func(tx *kv.Tx) error { tables.NextGeneration(tx, table, table); return nil })
	w.refused(w.publish(hold, Publication{}), fault.SchemaChanged)
}

func TestAbortedBuildLeavesADeadIndex(t *testing.T) {
	w := newWorld(t)
	before := w.oldestIsNow()
	hold, final := w.build()
	index := final.Indexes[1].ID
	require.True(t, w.table().Indexes[1].WriteOnly)
	require.False(t, before.Dead(w.id, index) || w.oldestIsNow().Dead(w.id, index))

	require.NoError(t, w.cancel(hold))
	require.Len(t, w.table().Indexes, 1)
	require.EqualValues(t, 3, w.table().Generation)
	require.True(t, w.oldestIsNow().Dead(w.id, index))
	_, again := w.build()
	require.Greater(t, again.Indexes[1].ID, index)
}

func TestWaitersAreServedInOrder(t *testing.T) {
	w := newWorld(t)
	w.create("other")
	holder, second := w.hold(), w.submit(Import)
	require.Equal(t, &order.Blocker{Job: holder.Job}, w.claim(second).Blocker)
	require.NotNil(t, w.migrate("third", w.comment("third")))
	fourth := w.submit(Import)
	require.NotNil(t, w.claim(fourth).Blocker)
	require.Equal(t, &order.Blocker{Job: holder.Job, Waiters: 2}, w.state().Blocker(fourth.Job))
	require.Nil(t, w.migrate("elsewhere", Truncate(order.Name{Database: "db", Table: "other"})))

	w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, second, 2); return err })
	second.Epoch++
	require.NoError(t, w.abort(holder))
	require.NotNil(t, w.claim(fourth).Blocker)
	require.NotNil(t, w.migrate("third", w.comment("third")))
	require.True(t, w.claim(second).Job.Claimed, "a takeover keeps the place")

	require.NoError(t, w.abort(second))
	require.Equal(t, "an earlier ALTER TABLE", w.claim(fourth).Blocker.String())
	require.Nil(t, w.migrate("third", w.comment("third")))
	require.EqualValues(t, 2, w.table().Generation, "applied once")
	require.True(t, w.claim(fourth).Job.Claimed)
	require.Len(t, w.state().Queue, 1)
}

func TestLeavingStopsAChangeOnItsWay(t *testing.T) {
	w := newWorld(t)
	leave := func(ticket string) bool { return get(w, func(tx *kv.Tx) bool { return Leave(tx, ticket) }) }
	slow := &overtaken{w.store, func() { require.False(t, leave("late")) }}
	_, err := kv.Update(t.Context(), slow, func(tx *kv.Tx) error {
		_, err := Migrate(tx, Request{Turn: "late"}, w.comment("x"), nil)
		return err
	})
	require.Error(t, err)
	require.Empty(t, w.table().Comment)

	require.Nil(t, w.migrate("done", w.comment("x")))
	require.True(t, leave("done"))
}

func TestWaitersGoOnToATruncatedTablesSuccessor(t *testing.T) {
	w := newWorld(t)
	holder := w.submit(Import)
	job := w.claim(holder).Job
	require.NotNil(t, w.migrate("truncate", Truncate(theName)))
	waiter := w.submit(Import)
	require.NotNil(t, w.claim(waiter).Blocker)
	require.NotNil(t, w.migrate("alter", w.comment("x")))
	require.NoError(t, w.publish(holder, Publication{}))

	require.Nil(t, w.migrate("truncate", Truncate(theName)))
	got, err := w.tryClaim(waiter, Claim{Table: w.id, Generation: 1})
	require.NoError(t, err)
	require.True(t, got.Stale, "only the id tells the two tables apart")
	require.Equal(t, w.id+1, w.claim(waiter).Job.Table)
	require.NoError(t, w.abort(waiter))
	require.Nil(t, w.migrate("alter", w.comment("x")))

	table := w.table()
	require.Equal(t, []any{w.id + 1, mvcc.Timestamp(0), "x"}, []any{table.ID, table.LastLoad, table.Comment})
	require.True(t, w.oldestIsNow().Dead(w.id, schema.PrimaryID))
	require.False(t, w.oldestIsNow().Dead(table.ID+1, schema.PrimaryID), "an id that is not yet given out")
	require.Equal(t, Committed, w.outcome(job), "older snapshots still read the load")
}

// rename takes the tables' names in pairs.
func rename(names ...string) Migration {
	var moves []tables.Move
	for ; len(names) > 0; names = names[2:] {
		moves = append(moves, tables.Move{From: order.Name{Database: "db", Table: names[0]}, To: order.Name{Database: "db", Table: names[1]}})
	}
	return Rename(moves)
}

func TestALabelIsNotLoadedTwiceIntoATableThatTakesTheName(t *testing.T) {
	w := newWorld(t)
	w.create("next")
	night := Job{Kind: Import, Label: "night"}
	first, _, _ := w.trySubmit(night)
	w.claim(first.Hold())
	require.NoError(t, w.publish(first.Hold(), Publication{}))
	require.Nil(t, w.migrate("swap", rename("t", "tmp", "next", "t", "tmp", "next")))
	second, attached, _ := w.trySubmit(night)
	require.False(t, attached)
	require.Nil(t, w.migrate("swap back", rename("t", "tmp", "next", "t", "tmp", "next")))
	_, err := w.tryClaim(second.Hold(), Claim{Table: w.id, Generation: w.table().Generation})
	w.refused(err, fault.BadInput)
}

func TestRenameIsAllOrNothing(t *testing.T) {
	w := newWorld(t)
	other := w.create("next")
	w.refused(w.apply(func(tx *kv.Tx) error {
		_, err := Migrate(tx, Request{Turn: "clash"}, rename("t", "old", "next", "OLD"), nil)
		return err
	}), fault.Exists)
	require.Equal(t, w.id, w.table().ID)

	require.Nil(t, w.migrate("swap", rename("t", "tmp", "next", "t", "tmp", "next")))
	require.Equal(t, other, w.table().ID)
	require.Len(t, w.view().Tables("db"), 2)
}

func TestDropDatabaseWaitsForEveryTable(t *testing.T) {
	w := newWorld(t)
	hold := w.submit(Import)
	w.claim(hold)
	require.NotNil(t, w.migrate("drop", DropDatabase("db", time.Time{})))
	late := w.create("late")
	require.NoError(t, w.abort(hold))
	require.Nil(t, w.migrate("drop", DropDatabase("db", time.Time{})))
	require.Empty(t, w.view().Databases())
	require.True(t, w.oldestIsNow().Dead(late, schema.PrimaryID))
}

func TestStalledJobThatMovedIsSpared(t *testing.T) {
	w := newWorld(t)
	hold := w.submit(Import)
	stalled := func(seen Job) {
		w.must(func(tx *kv.Tx) error { return AbortStalled(tx, seen, context.DeadlineExceeded, now) })
	}
	seen := w.job(hold)
	w.must(func(tx *kv.Tx) error { return Report(tx, hold, Progress{Mark: 2}, now) })
	stalled(seen)
	require.Equal(t, Running, w.job(hold).State)

	seen = w.job(hold)
	w.must(func(tx *kv.Tx) error { return Report(tx, hold, Progress{Mark: 1}, now) })
	stalled(seen)
	require.Equal(t, Failed, w.job(hold).State, "a lower mark is no progress")
}

// Were the submitter to coordinate it, the job would have two coordinators that no epoch check tells apart.
func TestJobTakenOverBeforeItsSubmitIsAnsweredIsNotTheSubmitters(t *testing.T) {
	w := newWorld(t)
	var job Job
	var attached bool
	submit := func(tx *kv.Tx) (err error) {
		job, attached, err = Submit(tx, "token", Job{Kind: Import, Database: "db", TableName: "t", Coordinator: 1}, now)
		return err
	}
	w.must(submit)
	require.False(t, attached)

	w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, job.Hold(), 2); return err })
	w.must(submit)
	require.True(t, attached)
	require.False(t, job.Attached, "no earlier statement's label led to it")
}
