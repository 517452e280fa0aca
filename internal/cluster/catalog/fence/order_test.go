//go:build testhooks

package fence

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/schema"
	"bulkhead/test/mutation"
)

func init() { compat.Reach(compat.Newest) }

var (
	batch      = loadOf("t", true)
	deletion   = Job{Kind: Delete, Database: "db", TableName: "t", Shared: true}
	correction = Job{Kind: Import, Database: "db", TableName: "t", Shared: true, Corrects: true}

	replacement = Job{Kind: Import, Database: "db", TableName: "t", Replaces: true}
)

// arrive submits a job, and asks for its table once.
func (w *world) arrive(job Job) Job { return w.step(w.submitAlone(job)) }

func (w *world) night() Hold {
	hold := w.submitAlone(batch).Hold()
	_, err := w.tryClaim(hold, Claim{Table: w.id, Generation: w.table().Generation, Bytes: 1 << 30})
	require.NoError(w, err)
	return hold
}

func (w *world) giveWay(job Job) {
	w.mustOnce(func(tx *kv.Tx) error { return GiveWay(tx, job.Hold()) })
}

// Each script reports whether one got ahead that must not.
func TestWhatTheGuardsOfTheOrderStop(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	for guard, script := range map[string]func(*world) bool{
		"no-place-for-a-new-write": func(w *world) bool { // a DELETE would remove the rows of a later import
			w.submitAlone(deletion)
			return w.arrive(batch).Claimed
		},
		"no-kept-place": func(w *world) bool { // a TRUNCATE would come before the import that it has waited for
			build, _ := w.build()
			load := w.arrive(batch)
			w.migrate("later", w.comment("later"))
			w.giveWay(load)
			w.step(load)
			require.NoError(w, w.abort(build))
			return w.migrate("later", w.comment("later")) == nil
		},
		"no-check-for-new-sharers": func(w *world) bool { // a migration would run under a batch
			sharer, queued := w.backlog(1)
			w.losesTo(func() { w.claim(queued[0]) }, func(tx *kv.Tx) error { return Cancel(tx, sharer.Job, now) })
			return w.migrate("later", w.comment("later")) == nil
		},
		"no-seats-for-those-ahead": func(w *world) bool {
			_, queued := w.backlog(maxSharers(1))
			return w.claimsEarly(queued[len(queued)-1], func() {
				for _, hold := range queued[:len(queued)-1] {
					w.claim(hold)
				}
			})
		},
		"no-order-of-early-claims": func(w *world) bool {
			_, queued := w.backlog(2)
			return w.claimsEarly(queued[1], func() {})
		},
		"no-check-for-other-waiters": func(w *world) bool { // a batch would get a migration's place
			w.backlog(FarBack)
			w.losesTo(func() { w.migrate("earlier", w.comment("earlier")) }, w.claiming(w.batch()))
			last := w.state().Queue[FarBack:]
			return last[0].Place == last[1].Place
		},
		"no-bound-on-overtaking": func(w *world) bool {
			w.build()
			first, second := w.arrive(deletion), w.arrive(correction)
			w.giveWay(first)
			return w.step(second).Claimed
		},
		"no-falling-behind": func(w *world) bool {
			w.build()
			w.giveWay(w.arrive(Job{Kind: Undo, Database: "db", TableName: "t"}))
			load := w.share()
			w.mustOnce(func(tx *kv.Tx) error { _, err := FallBehind(tx, load, Undo); return err })
			return w.publish(load, Publication{}) == nil
		},
		"no-kept-removal": func(w *world) bool {
			w.build()
			w.giveWay(w.arrive(deletion))
			return w.publish(w.share(), Publication{}) == nil
		},
		"no-rival-that-gave-way": func(w *world) bool {
			w.build()
			first, load := w.arrive(deletion), w.share()
			w.giveWay(first)
			return !w.contend(load, first.Hold())
		},
		"no-queueing-behind-a-rival": func(w *world) bool {
			w.build()
			first, load := w.arrive(deletion), w.share()
			w.contend(load, first.Hold())
			w.giveWay(first)
			return w.outwait(load) && w.publish(load, Publication{Spares: first.ID}) == nil
		},
		"no-place-for-a-paused-build": func(w *world) bool {
			build := w.submit(IndexBuild)
			w.must(func(tx *kv.Tx) error { return Pause(tx, build.Job, now) })
			return w.migrate("later", w.comment("later")) == nil
		},
		"no-hidden-names": func(w *world) bool {
			hidden := NameOf(w.rewrite().hidden)
			token, load := w.token(), Job{Kind: Import, Database: hidden.Database, TableName: hidden.Table}
			return w.apply(func(tx *kv.Tx) error { _, _, err := Submit(tx, token, load, now); return err }) == nil ||
				w.apply(func(tx *kv.Tx) error {
					_, err := TakeTurn(tx, Ticket{ID: "turn", Names: []Name{hidden}}, nil)
					return err
				}) == nil ||
				w.tryMigrate(DropTables([]Name{hidden}, NoSuchTable)) == nil
		},
	} {
		t.Run(guard, func(t *testing.T) {
			require.False(t, script(newWorld(t)))
			defer testhook.Set(guard)()
			require.True(t, script(newWorld(t)))
		})
	}
}

func TestJobsThatGaveWayComeBackInTheirOrder(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	first, second := w.arrive(correction), w.arrive(correction)
	require.True(t, w.contend(second.Hold(), first.Hold()))
	w.giveWay(first)
	require.False(t, w.step(w.step(second)).Claimed, "the build could not end")
	require.NoError(t, w.publish(w.share(), Publication{}), "a batch passes both")

	require.NoError(t, w.abort(build))
	require.False(t, w.step(second).Claimed)
	first, second = w.step(first), w.step(second)
	require.False(t, w.contend(first.Hold(), second.Hold()))
	require.Equal(t, &Blocker{Job: first.ID}, w.state().Blocker(second.ID))
}

func TestADeleteThatEndsWhileItGivesWayFreesItsRows(t *testing.T) {
	w := newWorld(t)
	w.build()
	job := w.arrive(deletion)
	w.giveWay(job)
	require.NotNil(t, w.table().Removing)
	require.NoError(t, w.cancel(job.Hold()))
	require.Nil(t, w.table().Removing)
}

func TestAnUpdateThatGivesWayHoldsItsRowsButNotTheCatalogsHistory(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	job := w.arrive(Job{Kind: Update, Database: "db", TableName: "t", Shared: true})
	w.giveWay(job)
	require.NoError(t, w.abort(build))
	w.settle(build)
	far := 100 * job.Version
	points := w.advanceTo(far)
	require.Less(t, points.Of(w.id), job.Version)
	require.Equal(t, far, points.Floor)
	require.NoError(t, w.cancel(job.Hold()))
	require.Equal(t, far, w.advanceTo(far).Of(w.id))
}

func TestNoBatchPassesADeleteThatHasLetGoOfItsRowsForARewrite(t *testing.T) {
	w := newWorld(t)
	w.rewrite()
	job := w.arrive(deletion)
	require.True(t, job.Claimed)
	w.giveWay(job)
	require.False(t, w.arrive(batch).Claimed)
}

func TestABuildThatIsPausedBeforeItsClaimHoldsUpOnlyMigrations(t *testing.T) {
	w := newWorld(t)
	build := w.submit(IndexBuild)
	w.must(func(tx *kv.Tx) error { return Pause(tx, build.Job, now) })
	require.NotNil(t, w.migrate("later", w.comment("later")))

	load := w.submit(Import)
	require.True(t, w.claim(load).Job.Claimed)
	require.NoError(t, w.publish(load, Publication{}))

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
}

func TestBatchesPassAJointLoadOnlyWhileItWaitsElsewhere(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	holder := w.arrive(loadOf("u", false))
	joint := w.submitJoint(loadOf("u", true), loadOf("t", false))
	w.step(joint[0])
	w.step(joint[1])
	passed := w.share()

	w.step(holder)
	w.step(joint[0])
	require.False(t, w.arrive(batch).Claimed, "batches must not starve it")
	require.NoError(t, w.publish(passed, Publication{}))
	require.True(t, w.step(joint[1]).Claimed)
}

func TestBatchesPassAReplacementThatGaveWay(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	job := w.submitAlone(loadOf("t", false))
	_, err := w.tryClaim(job.Hold(), Claim{Table: w.id, Generation: w.table().Generation, Removes: &schema.Condition{Expression: "id = 1"}})
	require.NoError(t, err)
	w.giveWay(job)

	spared, refused := w.share(), w.share()
	require.Error(t, w.publish(spared, Publication{}), "it has not held its rows against the condition")
	require.NoError(t, w.publish(spared, Publication{Spares: job.ID}))
	w.mustOnce(func(tx *kv.Tx) error { _, err := FallBehind(tx, refused, Import); return err })
	require.False(t, w.step(w.job(refused)).Claimed)
	require.NoError(t, w.publish(w.share(), Publication{Spares: job.ID}), "a batch passes both")
	require.False(t, w.arrive(correction).Claimed)

	require.NoError(t, w.abort(build))
	require.False(t, w.step(w.job(refused)).Claimed)
	require.True(t, w.step(job).Claimed)
}

func TestCopiesThatGoTogetherBeginAgainTogether(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	first, second := loadOf("t", false), loadOf("u", false)
	first.Source, second.Source = CopySource+"a", CopySource+"b"
	joint := w.submitJoint(first, second)
	w.step(joint[0])
	second, first = w.step(joint[1]), w.step(joint[0])
	require.True(t, first.Claimed && second.Claimed)

	w.mustOnce(func(tx *kv.Tx) error { return Restart(tx, first.Hold()) })
	require.Contains(t, w.job(second.Hold()).Abandoned, second.Version, "it keeps what it copied at the earlier moment")
}

func TestNoBatchPassesAWaitingDelete(t *testing.T) {
	w := newWorld(t)
	w.night()
	w.submitAlone(deletion)
	require.False(t, w.arrive(batch).Claimed, "the DELETE could run beside the night")

	w = newWorld(t)
	w.night()
	require.True(t, w.arrive(deletion).Claimed)
	w.submitAlone(deletion)
	require.False(t, w.arrive(batch).Claimed, "it waits for no import")

	w = newWorld(t)
	w.night()
	w.arrive(loadOf("t", false))
	w.submitAlone(deletion)
	require.False(t, w.arrive(batch).Claimed, "it waits behind a load that waits for the night")

	w = newWorld(t)
	w.night()
	corrector := w.arrive(correction)
	w.submitAlone(deletion)
	require.False(t, w.arrive(batch).Claimed, "it waits for the correction")
	require.NoError(t, w.cancel(corrector.Hold()))
	require.False(t, w.arrive(batch).Claimed)
}

func TestBatchesDoNotPassACorrectionThatWaitsForADelete(t *testing.T) {
	w := newWorld(t)
	require.True(t, w.arrive(deletion).Claimed)
	hold := w.submitAlone(correction).Hold()
	_, _ = w.tryClaim(hold, Claim{Table: w.id, Generation: w.table().Generation, Removes: &schema.Condition{}})
	require.Len(t, w.state().Queue, 1)
	require.False(t, w.arrive(batch).Claimed)
}

func TestAJobThatTheFirstReleasesQueuedGetsItsTurn(t *testing.T) {
	w := newWorld(t)
	holder, waiter := w.arrive(loadOf("t", false)), w.submitAlone(loadOf("t", false))
	w.mustOnce(func(tx *kv.Tx) error {
		id := jobTicket(waiter.ID)
		tx.Put(ticketPrefix+id, map[string]any{"ID": id, "Job": waiter.ID, "Tables": []schema.TableID{w.id}, "Place": tx.Revision()})
		return nil
	})
	require.False(t, w.step(waiter).Claimed)
	require.NoError(t, w.cancel(holder.Hold()))
	require.True(t, w.step(waiter).Claimed)
}

func TestBatchesStopPassingADeleteOnceTheWaiterAheadIsCancelled(t *testing.T) {
	w := newWorld(t)
	w.night()
	ahead := w.arrive(loadOf("t", false))
	w.submitAlone(deletion) // whose node is then lost
	require.NoError(t, w.cancel(ahead.Hold()))
	require.NoError(t, w.refusesBatch())
}

func TestACorrectionHasItsPlaceWhileItListsItsFiles(t *testing.T) {
	w := newWorld(t)
	job := w.submitAlone(replacement)
	require.Nil(t, w.migrate("later", w.comment("later")), "a migration does not wait for a listing")
	require.NoError(t, w.refusesBatch())
	require.False(t, w.arrive(replacement).Claimed)
	require.False(t, w.job(w.night()).Claimed)
	require.Nil(t, w.state().Blocker(w.submitAlone(replacement).ID), "a listing that hangs would never count as stalled")
	require.True(t, w.step(job).Claimed)
}

func TestATurnThatHasPassedAListingKeepsTheTable(t *testing.T) {
	w := newWorld(t)
	job := w.submitAlone(replacement)
	w.must(func(tx *kv.Tx) error {
		blocker, err := TakeTurn(tx, Ticket{ID: "turn", Names: []Name{theName}}, nil)
		require.Nil(t, blocker)
		return err
	})
	require.False(t, w.step(job).Claimed)
	require.NotNil(t, w.migrate("later", w.comment("later")))
	require.Nil(t, w.migrate("alter", w.comment("alter").In("turn")))
	require.NotNil(t, w.migrate("later", w.comment("later")), "it has listed its files")
	require.True(t, w.step(job).Claimed)
}

func TestNoBatchPassesTheReplacementOfAJointLoad(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	joint := w.submitJoint(loadOf("u", true), replacement)
	holder := w.arrive(loadOf("u", false))
	require.True(t, holder.Claimed, "nothing is replaced there")
	later := w.arrive(batch)
	require.False(t, later.Claimed)
	w.step(joint[1])
	require.False(t, w.step(later).Claimed, "its partner is listing")
	w.step(joint[0])
	require.False(t, w.step(later).Claimed, "it waits for the other table")

	w.step(holder)
	require.True(t, w.step(joint[0]).Claimed && w.step(joint[1]).Claimed)
}

func TestNoBatchPassesAJointUndoThatWaitsElsewhere(t *testing.T) {
	w := newWorld(t)
	w.create("u")
	w.arrive(loadOf("u", false))
	joint := w.submitJoint(Job{Kind: Undo, Database: "db", TableName: "u"}, Job{Kind: Undo, Database: "db", TableName: "t"})
	w.step(joint[0])
	w.step(joint[1])
	require.NoError(t, w.refusesBatch())
}

func TestNoBatchPassesAReplacementThatHasLetGoOfItsRowsForARewrite(t *testing.T) {
	w := newWorld(t)
	w.rewrite()
	job := w.submitAlone(replacement)
	got, err := w.tryClaim(job.Hold(), Claim{Table: w.id, Generation: w.table().Generation, Removes: new(schema.Condition)})
	require.NoError(t, err)
	require.True(t, got.Job.Claimed)
	w.giveWay(job)
	require.NoError(t, w.refusesBatch())
}

func (w *world) refusesBatch() error {
	if w.arrive(batch).Claimed {
		return errors.New("a later batch went first")
	}
	return nil
}
