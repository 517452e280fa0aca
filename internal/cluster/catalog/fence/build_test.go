package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// begin returns nil once the step has begun.
func (w *world) begin(hold Hold, step Step) *order.Blocker {
	var got Claimed
	after := w.job(hold).Version
	w.must(func(tx *kv.Tx) (err error) { got, err = BeginStep(tx, hold, after, step, now); return err })
	return got.Blocker
}

func (w *world) commitSlice(slice Job) error {
	return w.apply(func(tx *kv.Tx) error {
		_, err := CommitSlice(tx, slice.Hold(), slice.Version, StagedSlice{Rows: 10})
		return err
	})
}

// finishSlices takes a build from its claim to its check.
func (w *world) finishSlices(hold Hold) {
	require.NoError(w, w.commitSlice(w.job(hold)))
	require.Nil(w, w.begin(hold, Step{Kind: Slice, Until: 2}))
	require.NoError(w, w.commitSlice(w.job(hold)))
	require.Nil(w, w.begin(hold, Step{Kind: Check}))
}

func (w *world) publishIndexes(hold Hold, final *schema.Table) error {
	return w.publish(hold, Publication{Final: final})
}

func TestLoadsPassABuildAndTheMigrationsThatWaitForIt(t *testing.T) {
	w := newWorld(t)
	build, final := w.build()
	require.Equal(t, &order.Blocker{Job: build.Job}, w.migrate("alter", w.comment("x")))
	first := w.night()
	require.True(t, w.job(first).Claimed)
	require.NoError(t, w.commitSlice(w.job(build)))
	require.Nil(t, w.begin(build, Step{Kind: Slice, Until: 2}), "a slice waits for nobody")
	require.NoError(t, w.commitSlice(w.job(build)))

	earlier := w.submit(Import)
	require.Equal(t, &order.Blocker{Job: first.Job, Waiters: 1}, w.begin(build, Step{Kind: Check}))
	require.Equal(t, first.Job, w.state().Blocker(build.Job).Job)
	require.NoError(t, w.publish(first, Publication{}))
	require.Equal(t, build.Job, w.claim(earlier).Blocker.Job, "a step goes before all loads that have no claim")
	require.NoError(t, w.cancel(earlier))

	require.Nil(t, w.begin(build, Step{Kind: Check}))
	w.must(func(tx *kv.Tx) error { _, err := QueueToPublish(tx, build, now); return err })
	third := w.submit(Import)
	require.NotNil(t, w.claim(third).Blocker)
	require.NoError(t, w.publishIndexes(build, final))
	require.NotNil(t, w.claim(third).Blocker, "the migration has kept its place")
	require.Nil(t, w.migrate("alter", w.comment("x")))
}

func TestAnIndexIsNeitherPublishedNorRemovedUnderALoad(t *testing.T) {
	w := newWorld(t)
	build, final := w.build()
	w.refused(w.publishIndexes(build, final), fault.Internal)
	w.finishSlices(build)
	load := w.submit(Import)
	claimed := w.claim(load).Table
	w.refused(w.publishIndexes(build, final), fault.Internal)

	require.NoError(t, w.cancel(build))
	require.Equal(t, claimed, w.table())
	require.NoError(t, w.publish(load, Publication{}))
	require.Len(t, w.table().Indexes, 1)
	require.Equal(t, w.job(load).Version, w.table().LastLoad)
}

// The new generation refuses the commits of transactions that may not have seen the last slice.
func TestTheCheckBeginsANewGeneration(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	during := w.table().Generation
	w.finishSlices(build)
	require.Equal(t, during+1, w.table().Generation)
}

func TestAPausedBuildKeepsItsSlicesAndItsReservation(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	first := w.job(build)
	require.Equal(t, Pending, w.outcome(first))
	require.NoError(t, w.commitSlice(first))
	require.Nil(t, w.begin(build, Step{Kind: Slice, Until: 2}))
	second := w.job(build)

	w.must(func(tx *kv.Tx) error { return Pause(tx, build.Job, time.Time{}) })
	w.refused(w.commitSlice(second), fault.Fenced)
	require.Equal(t, []Outcome{Committed, Aborted}, []Outcome{w.outcome(first), w.outcome(second)})
	require.False(t, w.job(build).NeedsVersion())
	require.Equal(t, &order.Blocker{Job: build.Job}, w.migrate("alter", w.comment("x")))
	load := w.submit(Import)
	require.True(t, w.claim(load).Job.Claimed)
	w.refused(w.apply(func(tx *kv.Tx) error { return Pause(tx, load.Job, time.Time{}) }), fault.BadInput)

	w.must(func(tx *kv.Tx) error { return Resume(tx, build.Job) })
	w.refused(w.commitSlice(second), fault.Fenced)
	require.Equal(t, &Build{Ranges: 2, Done: 1, Rows: 10, Committed: first.Version}, w.job(build).Build)
}

func TestALateRepeatNeitherCommitsNorRestartsTheNextSlice(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	first := w.job(build)
	require.NoError(t, w.commitSlice(first))
	next := Step{Kind: Slice, Until: 2}
	require.Nil(t, w.begin(build, next))
	second := w.job(build)
	require.NoError(t, w.commitSlice(first))
	w.must(func(tx *kv.Tx) error { _, err := BeginStep(tx, build, first.Version, next, now); return err })
	require.Equal(t, second, w.job(build))
}

func TestALoadThatGivesWayWaitsForTheBuildAndHoldsUpNoOther(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	load := w.submit(Import)
	first := w.claim(load).Job
	_, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) error { return GiveWay(tx, load) })
	require.NoError(t, err)
	require.Equal(t, Aborted, w.outcome(first))
	load.Epoch++
	require.Equal(t, build.Job, w.claim(load).Blocker.Job)

	other := w.submit(Import)
	require.True(t, w.claim(other).Job.Claimed)
	require.NoError(t, w.publish(other, Publication{}))
	require.NoError(t, w.abort(build))
	require.Greater(t, w.claim(load).Job.Version, w.job(other).Version)
}

// No transition leads to this state, so the test writes it.
func TestALoadIsNotPublishedAfterALaterOne(t *testing.T) {
	w := newWorld(t)
	load := w.submit(Import)
	table := w.table().Clone()
	table.LastLoad = 2 * w.claim(load).Job.Version
	w.mustOnce(func(tx *kv.Tx) error { tables.Put(tx, table); return nil })
	require.ErrorContains(t, w.publish(load, Publication{}), "has published a later load")
	require.Equal(t, table.LastLoad, w.table().LastLoad)
}

// longBuild has committed one slice of hours, and has begun the next.
func (w *world) longBuild() (hold Hold, committed, open Job) {
	hold, _ = w.build()
	committed = w.job(hold)
	w.must(func(tx *kv.Tx) error {
		return Blob{hold.Job, PlanBlob}.PutChunk(tx, hold.Epoch, Upload{"a", 1}, 0, []byte("plan"))
	})
	w.must(func(tx *kv.Tx) error {
		_, err := CommitSlice(tx, hold, committed.Version, StagedSlice{Took: time.Hour})
		return err
	})
	require.Nil(w, w.begin(hold, Step{Kind: Slice, Until: 2}))
	return hold, committed, w.job(hold)
}

func (w *world) failInOutage(hold Hold) Job {
	w.must(func(tx *kv.Tx) error { return Abort(tx, hold, fault.New(fault.Unavailable, "shard 1 is lost"), now) })
	require.Equal(w, Failed, w.job(hold).State)
	return w.job(hold)
}

func TestALongBuildLeavesItsSlicesToAnHeir(t *testing.T) {
	w := newWorld(t)
	build, committed, open := w.longBuild()
	heir := w.job(Hold{Job: w.failInOutage(build).Heir})
	w.settle(build)
	require.Equal(t, []Outcome{Committed, Aborted}, []Outcome{w.outcome(committed), w.outcome(open)})
	require.Equal(t, "plan", get(w, func(tx *kv.Tx) string { plan, _ := Blob{heir.ID, PlanBlob}.Read(tx); return string(plan) }))
	require.True(t, w.claim(w.submit(Import)).Job.Claimed)
	require.True(t, w.table().IsUnfinished())

	w.must(func(tx *kv.Tx) error { return Resume(tx, heir.ID) })
	require.Equal(t, 1, w.job(heir.Hold()).Build.Done)
	require.NotNil(t, w.migrate("alter", w.comment("x")))
	require.Equal(t, Running, w.job(heir.Hold()).State)
}

func TestAnHeirIsInNoMigrationsWay(t *testing.T) {
	w := newWorld(t)
	build, _, _ := w.longBuild()
	heir := Hold{Job: w.failInOutage(build).Heir}
	require.Nil(t, w.migrate("later", w.comment("x")))
	require.Equal(t, Cancelled, w.job(heir).State)
	require.False(t, w.table().IsUnfinished())

	build, _, _ = w.longBuild()
	require.NotNil(t, w.migrate("earlier", w.comment("y")))
	require.Zero(t, w.failInOutage(build).Heir)
	require.Nil(t, w.migrate("earlier", w.comment("y")))

	build, _, _ = w.longBuild()
	require.NoError(t, w.abort(build))
	require.Zero(t, w.job(build).Heir, "it would fail again")
}

func (w *world) beginNext(slice Job) NextSlice {
	w.must(func(tx *kv.Tx) error { _, err := BeginNextSlice(tx, slice.Hold(), slice.Version, 2); return err })
	return w.job(slice.Hold()).Build.Step.Next
}

func TestASliceThatRunsAheadBecomesTheStepOnceTheOneBeforeIsCommitted(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	first, load := w.job(build), w.submit(Import)
	w.claim(load)
	require.NoError(t, w.publish(load, Publication{}))

	second := first
	second.Version = w.beginNext(first).Version
	require.Greater(t, second.Version, w.table().LastLoad)
	require.Equal(t, second.Version, w.beginNext(first).Version)
	require.False(t, w.job(build).HasLeft(second.Version))
	require.NoError(t, w.commitSlice(second))
	require.Zero(t, w.job(build).Build.Done)

	require.NoError(t, w.commitSlice(first))
	require.Equal(t, []Outcome{Committed, Pending}, []Outcome{w.outcome(first), w.outcome(second)})
	require.Equal(t, Step{Kind: Slice, Until: 2}, w.job(build).Build.Step)
	require.Zero(t, w.beginNext(first), "a late repeat")
}
