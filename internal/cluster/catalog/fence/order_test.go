//go:build testhooks

package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/test/mutation"
)

var (
	batch       = loadOf("t")
	deletion    = Job{Kind: Delete, Database: "db", TableName: "t"}
	correction  = Job{Kind: Import, Database: "db", TableName: "t", Corrects: true}
	replacement = Job{Kind: Import, Database: "db", TableName: "t", Replaces: true}
)

// arrive submits a job, and asks for its table once.
func (w *world) arrive(job Job) Job { return w.step(w.submitAlone(job)) }

func (w *world) tryTurn(turn Turn, name order.Name) (blocker *order.Blocker, err error) {
	err = w.apply(func(tx *kv.Tx) (err error) {
		blocker, err = TakeTurn(tx, Request{Turn: turn}, order.Alter, "ALTER TABLE", []order.Name{name}, nil)
		return err
	})
	return blocker, err
}

// awaitRemovals has a job find that every earlier removal fits a stored row with one of its keys.
func (w *world) awaitRemovals(job Job) {
	var met Met
	removals, known := w.state().RemovalsAhead(job)
	require.True(w, known)
	for _, removal := range removals {
		met.Removals = append(met.Removals, removal.Ticket)
	}
	w.must(func(tx *kv.Tx) error { _, err := Contend(tx, job.Hold(), met); return err })
}

// Each script reports whether the harm was done.
func TestWhatTheGuardsOfTheOrderStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for guard, script := range map[string]func(*world) bool{
		"no-check-for-new-sharers": func(w *world) bool { // a migration would run under a batch
			sharer, queued := w.backlog(1)
			w.losesTo(func() { w.claim(queued[0]) }, func(tx *kv.Tx) error { return Cancel(tx, sharer.Job, now) })
			return len(w.sharers()) == 0
		},
		"no-seats-for-those-ahead": func(w *world) bool {
			_, queued := w.backlog(order.Seats(1))
			return w.claim(queued[len(queued)-1]).Job.Claimed
		},
		"no-order-of-tickets": func(w *world) bool { // a ticket would turn up ahead of one whose holder has already looked
			w.hold()
			var load Job
			w.losesTo(func() { w.create("other"); load = w.submitAlone(batch) }, func(tx *kv.Tx) error {
				_, err := Migrate(tx, Request{Turn: "truncate"}, Truncate(theName), nil)
				return err
			})
			return w.state().Queue[2].Job == load.ID
		},
		"no-check-for-a-granted-turn": func(w *world) bool { // an import that was listing would claim a table during a turn
			load := w.submit(Import)
			w.losesTo(func() { _, _ = w.tryTurn("turn", theName) }, w.claiming(load))
			return w.job(load).Claimed
		},
		"no-place-for-a-paused-build": func(w *world) bool {
			build := w.submit(IndexBuild)
			w.must(func(tx *kv.Tx) error { return Pause(tx, build.Job, now) })
			return w.migrate("later", w.comment("later")) == nil
		},
		"no-leaving-for-a-waiter": func(w *world) bool { // the DELETE waits for a step, and that for the import
			build, _ := w.build()
			require.NoError(w, w.commitSlice(w.job(build)))
			waiting, load := w.submitAlone(deletion), w.arrive(correction)
			w.awaitRemovals(load)
			w.begin(build, Step{Kind: Check})
			require.False(w, w.step(waiting).Claimed)
			w.step(load)
			return w.begin(build, Step{Kind: Check}) != nil
		},
		"no-wait-for-a-truncate": func(w *world) bool { // which would remove a batch that was sent after it
			w.build()
			require.NotNil(w, w.migrate("truncate", Truncate(theName)))
			return w.arrive(batch).Claimed
		},
		"no-end-of-passing": func(w *world) bool { // batches would keep a build waiting for good
			first := w.share()
			w.claim(w.submit(IndexBuild))
			w.share()
			require.NoError(w, w.cancel(first))
			return w.arrive(batch).Claimed
		},
		"no-bound-on-passing": func(w *world) bool { // so would one night after another
			w.night()
			w.claim(w.submit(IndexBuild))
			return w.job(w.night()).Claimed
		},
		"no-draining-of-sharers": func(w *world) bool { // and so would they the index of one that has failed
			build, _ := w.build()
			w.night()
			require.NoError(w, w.cancel(build))
			return w.job(w.night()).Claimed
		},
		"no-hidden-names": func(w *world) bool {
			hidden := order.NameOf(w.rewrite().hidden)
			token, load := w.token(), Job{Kind: Import, Database: hidden.Database, TableName: hidden.Table}
			_, refusal := w.tryTurn("turn", hidden)
			return refusal == nil || w.tryMigrate(DropTables([]order.Name{hidden}, tables.NoSuchTable)) == nil ||
				w.apply(func(tx *kv.Tx) error { _, _, err := Submit(tx, token, load, now); return err }) == nil
		},
	} {
		t.Run(guard, func(t *testing.T) {
			require.False(t, script(newWorld(t)))
			defer testhook.Set(guard)()
			require.True(t, script(newWorld(t)))
		})
	}
}

// A timestamp has the catalog's latest revision, and any counter.
func TestALineLiesBetweenTheImportsBeforeAndAfterItsStatement(t *testing.T) {
	w := newWorld(t)
	var before []Job
	revision, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) error {
		for range 3 {
			job, _, err := Submit(tx, w.token(), batch, now)
			require.NoError(t, err)
			before = append(before, job)
		}
		return nil
	})
	require.NoError(t, err)
	after := w.submitAlone(batch)
	for _, counter := range []uint32{1, 2, mvcc.MaxCounter} {
		line := order.LineAt(mvcc.At(revision, counter))
		require.LessOrEqual(t, before[2].Ticket, line)
		require.Greater(t, after.Ticket, line)
	}
}

func TestAJobKeepsItsTicketThroughATakeoverARestartAndGivingWay(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	job := w.arrive(deletion)
	w.must(func(tx *kv.Tx) error { _, err := Adopt(tx, job.Hold(), 2); return err })
	again := w.job(job.Hold())
	w.mustOnce(func(tx *kv.Tx) error { return Restart(tx, again.Hold()) })
	w.giveWay(w.job(job.Hold()))
	require.Equal(t, job.ID, w.table().Removing.Job, "writers still keep off its rows")
	later := w.arrive(deletion)
	require.NotNil(t, w.migrate("later", w.comment("later")))
	require.NoError(t, w.publish(w.share(), Publication{}), "a batch passes all three")

	require.NoError(t, w.abort(build))
	require.False(t, w.step(later).Claimed)
	require.NotNil(t, w.migrate("later", w.comment("later")))
	require.True(t, w.step(job).Claimed)
	require.Equal(t, job.Ticket, w.ticket(job.Hold()).Number)
}

func TestTheEarlierRivalGoesOnAndTheLaterChecksAgain(t *testing.T) {
	w := newWorld(t)
	earlier, later := w.submit(Import), w.share()
	w.claim(earlier)
	require.False(t, w.contend(earlier, later))
	w.refused(w.publish(later, Publication{}), fault.Conflict)
	require.False(t, w.outwait(later))
	require.NoError(t, w.publish(earlier, Publication{}))
	w.refused(w.publish(later, Publication{}), fault.Conflict)
	require.Equal(t, Outwaited{}, w.outwaitAs(later, false))
	require.NoError(t, w.publish(later, Publication{}))
}

func TestBatchesThatWaitForARivalLeaveTheirSeats(t *testing.T) {
	w := newWorld(t)
	night := w.night()
	var waiting []Job
	for range 2 * order.Seats(1) {
		job := w.arrive(correction)
		require.True(t, job.Claimed)
		require.True(t, w.contend(job.Hold(), night))
		require.True(t, w.outwaitAs(job.Hold(), true).BeginsAgain)
		require.False(t, w.step(job).Claimed)
		waiting = append(waiting, job)
	}
	require.NoError(t, w.publish(w.share(), Publication{}))
	require.Equal(t, night.Job, w.state().Blocker(waiting[0].ID).Job)
	require.NoError(t, w.publish(night, Publication{}))
	require.Equal(t, Succeeded, w.step(w.step(waiting[0])).State)
}

func joinAsDelete(where *schema.Condition) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		_, err := Join(tx, Request{Turn: "delete"}, Place{Kind: Delete, Name: theName, Removes: where})
		return err
	}
}

func TestAWaitingDeleteIsKnownToLaterImportsAndPassesItsPlaceToItsJob(t *testing.T) {
	w := newWorld(t)
	where := &schema.Condition{Expression: "code = 5", Line: 1}
	w.must(joinAsDelete(where))
	load, update := w.arrive(correction), w.arrive(Job{Kind: Update, Database: "db", TableName: "t"})
	removals, _ := w.state().RemovalsAhead(load)
	require.Equal(t, where, removals[0].Condition)
	w.awaitRemovals(load)
	require.False(t, w.step(load).Claimed)

	asJob := deletion
	asJob.Lender = Request{Turn: "delete", Queued: true}
	job := w.arrive(asJob)
	require.True(t, job.Claimed)
	require.False(t, w.step(load).Claimed || w.step(update).Claimed)
	w.step(job)
	require.True(t, w.step(load).Claimed)
}

// A job from a query has no condition of its own.
func TestAJobWaitsForTheCorrectionsThatHavePassedItsPlace(t *testing.T) {
	w := newWorld(t)
	w.must(func(tx *kv.Tx) error {
		_, err := Join(tx, Request{Turn: "update"}, Place{Kind: Update, Name: theName, Removes: schema.NoRow()})
		return err
	})
	load := w.arrive(correction)
	require.True(t, load.Claimed)
	update := w.arrive(Job{Kind: Update, Database: "db", TableName: "t", Lender: Request{Turn: "update", Queued: true}})
	require.False(t, update.Claimed)
	w.step(load)
	require.True(t, w.step(update).Claimed)
}

func TestADeleteWhoseTicketHasLapsedGoesNoFurther(t *testing.T) {
	w := newWorld(t)
	join := joinAsDelete(nil)
	check := func(tx *kv.Tx) error { return CheckPlace(tx, "delete") }
	w.must(join)
	w.must(check)
	w.must(func(tx *kv.Tx) error { DropTicket(tx, "delete"); return nil })
	w.refused(w.apply(check), fault.Unavailable)
	w.refused(w.apply(join), fault.Unavailable)
	_, _, err := w.trySubmit(Job{Kind: Delete, Lender: Request{Turn: "delete", Queued: true}})
	w.refused(err, fault.Unavailable)
}

func TestABuildThatIsPausedBeforeItsClaimHoldsUpOnlyMigrations(t *testing.T) {
	w := newWorld(t)
	build := w.submit(IndexBuild)
	w.must(func(tx *kv.Tx) error { return Pause(tx, build.Job, now) })
	require.NotNil(t, w.migrate("later", w.comment("later")))
	require.NoError(t, w.publish(w.night(), Publication{}))

	w.must(func(tx *kv.Tx) error { return Resume(tx, build.Job) })
	require.NotNil(t, w.migrate("later", w.comment("later")))
	require.True(t, w.claim(w.job(build).Hold()).Job.Claimed)
}

func TestACancelledBuildHoldsUpNoBatchBesideTheNight(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	night := w.night()
	require.NoError(t, w.cancel(build))
	next := w.night()
	require.False(t, w.job(next).Claimed)
	beside := w.share()

	require.NoError(t, w.publish(night, Publication{}))
	require.False(t, w.arrive(batch).Claimed, "batches must not keep the index for good")
	require.NoError(t, w.publish(beside, Publication{}))
	require.False(t, w.table().IsUnfinished())
	require.True(t, w.claim(next).Job.Claimed)
}

func TestBatchesPassAJointLoadThatWaitsElsewhere(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	other := order.Name{Database: "db", Table: "u"}
	_, err := w.tryTurn("turn", other)
	require.NoError(t, err)
	joint := w.submitJoint(loadOf("u"), replacement)
	require.False(t, w.step(joint[0]).Claimed || w.step(joint[1]).Claimed)
	w.share()
	get(w, func(tx *kv.Tx) bool { return Leave(tx, "turn") })
	require.True(t, w.step(joint[1]).Claimed && w.step(joint[0]).Claimed)
}

func TestCopiesThatGoTogetherBeginAgainTogether(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	first, second := loadOf("t"), loadOf("u")
	first.Source, second.Source = CopySource+"a", CopySource+"b"
	joint := w.submitJoint(first, second)
	w.step(joint[0])
	second, first = w.step(joint[1]), w.step(joint[0])
	require.True(t, first.Claimed && second.Claimed)

	w.mustOnce(func(tx *kv.Tx) error { return Restart(tx, first.Hold()) })
	require.Contains(t, w.job(second.Hold()).Abandoned, second.Version, "it keeps what it copied at the earlier moment")
}

func TestATurnThatHasPassedAListingKeepsTheTable(t *testing.T) {
	w := newWorld(t)
	job := w.submitAlone(replacement)
	require.Nil(t, w.state().Blocker(job.ID), "a listing that hangs must count as stalled")
	blocker, err := w.tryTurn("turn", theName)
	require.NoError(t, err)
	require.Nil(t, blocker)
	require.False(t, w.step(job).Claimed)
	require.NotNil(t, w.migrate("later", w.comment("later")))
	require.Nil(t, w.migrate("alter", w.comment("alter").In("turn")))
	require.NotNil(t, w.migrate("later", w.comment("later")), "it has listed its files")
	require.True(t, w.step(job).Claimed)
}
