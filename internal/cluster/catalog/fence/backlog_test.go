package fence

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
)

func TestOnlyTheHeadOfABacklogNeedsToAskForAFreeSeat(t *testing.T) {
	w := newWorld(t)
	seats := order.Seats(1)
	var jobs []Hold
	for i := range seats + 2 {
		jobs = append(jobs, w.submit(Import))
		require.Equal(t, i < seats, w.claim(jobs[i]).Job.Claimed)
	}
	head, last := jobs[seats], jobs[seats+1]
	require.NotNil(t, w.state().SureBlocker(head).Blocker)
	require.NoError(t, w.publish(jobs[3], Publication{}))
	require.Nil(t, w.state().SureBlocker(head).Blocker)
	require.NotNil(t, w.state().SureBlocker(last).Blocker)
	require.NotNil(t, w.claim(last).Blocker, "the free seat is the head's")
	require.True(t, w.claim(head).Job.Claimed)
	require.NoError(t, w.cancel(last))
	require.Nil(t, w.state().SureBlocker(last).Blocker, "it must ask, and so learn that it has ended")
}

func TestNoTwoSharersConfirmTheSameImport(t *testing.T) {
	w := newWorld(t)
	share := func() Job {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1})
		require.NoError(t, err)
		return w.claim(job.Hold()).Job
	}
	first := share()
	require.NoError(t, w.publish(first.Hold(), Publication{Provenance: Provenance{Sealed: true}}))
	second := share()
	require.Equal(t, []uint64{first.ID}, second.Confirms)
	require.Empty(t, share().Confirms)
	require.NoError(t, w.cancel(second.Hold()))
	require.Equal(t, []uint64{first.ID}, share().Confirms)
}

func TestNeitherAClaimNorAWaitLosesToThoseWhoJoinTheQueue(t *testing.T) {
	w := newWorld(t)
	_, queued := w.backlog(order.FarBack + 1)
	join := func() {
		require.NotNil(t, w.claim(w.submit(Import)).Blocker)
		require.NotNil(t, w.migrate(w.token(), w.comment("later")))
	}
	require.False(t, w.losesTo(join, w.claiming(queued[0])))
	require.False(t, w.losesTo(func() { join(); w.claim(queued[1]) }, w.claiming(w.submit(Import))))
}

func TestAChangeAllocatesTheSameHoweverLongTheQueueIs(t *testing.T) {
	w := newWorld(t)
	var allocations []float64
	for range 2 {
		for range 50 {
			w.claim(w.submit(Import))
		}
		state := w.state()
		entries, _ := state.Entries(kv.Span{Key: JobKey(1)})
		next, err := state.Apply(kv.Delta{Revision: state.Revision + 1, Entries: entries})
		require.NoError(t, err)
		require.Same(t, state.Jobs[1], next.Jobs[1])
		allocations = append(allocations, testing.AllocsPerRun(1, func() {
			require.NoError(t, kv.ReadAt(t.Context(), mirrored{State: state}, state.Revision, func(tx *kv.Tx) { peekQueue(tx) }))
		}))
	}
	require.InDelta(t, allocations[0], allocations[1], 25)
}

type mirrored struct {
	*State
	kv.Store
}

func (m mirrored) Read(_ context.Context, q kv.Query) (kv.Result, error) {
	entries, _ := m.Entries(q.Span)
	return kv.Result{Revision: m.Revision, Entries: entries, Decoded: m.State}, nil
}

func TestAFullBacklogRefusesNewJobsButAttachesALabel(t *testing.T) {
	w := newWorld(t)
	job := Job{Kind: Import, Coordinator: 1, Label: "first", MostJobs: 1}
	first, _, err := w.trySubmit(job)
	require.NoError(t, err)
	_, attached, err := w.trySubmit(job)
	require.NoError(t, err)
	require.True(t, attached)
	job.Label = "second"
	_, _, err = w.trySubmit(job)
	w.refused(err, fault.LockWait)
	require.NoError(t, w.cancel(first.Hold()))
	_, _, err = w.trySubmit(job)
	require.NoError(t, err)
}

func TestABacklogPlansAgainSideBySide(t *testing.T) {
	w := newWorld(t)
	holder := w.hold()
	require.NotNil(t, w.migrate("alter", w.comment("changed")))
	planned := Claim{Table: w.id, Generation: w.table().Generation}
	var last Hold
	for range order.FarBack {
		last = w.submit(Import)
		require.NotNil(t, w.claim(last).Blocker)
	}
	require.NoError(t, w.cancel(holder))
	require.Nil(t, w.migrate("alter", w.comment("changed")))
	got, err := w.tryClaim(last, planned)
	require.NoError(t, err)
	require.True(t, got.Stale)
}

// backlog returns a batch that shares the table, and those that are still queued though nothing else holds it.
func (w *world) backlog(length int) (sharer Hold, queued []Hold) {
	holder := w.hold()
	for i := range length + 1 {
		queued = append(queued, w.submit(Import))
		require.NotNil(w, w.claim(queued[i]).Blocker)
	}
	require.NoError(w, w.cancel(holder))
	require.True(w, w.claim(queued[0]).Job.Claimed)
	return queued[0], queued[1:]
}

// losesTo reports whether a transition tries again for a write that commits during its first try.
func (w *world) losesTo(write func(), transition func(*kv.Tx) error) bool {
	tries := 0
	_, err := kv.Update(w.Context(), w.store, func(tx *kv.Tx) error {
		err := transition(tx)
		if tries++; tries == 1 {
			write()
		}
		return err
	})
	require.NoError(w, err)
	return tries > 1
}

func (w *world) claiming(hold Hold) func(*kv.Tx) error {
	claim := Claim{Table: w.id, Generation: w.table().Generation}
	return func(tx *kv.Tx) error {
		_, err := ClaimTable(tx, hold, claim, now)
		return err
	}
}

// claimsAtOnce reports whether a batch's claim commits, if some writes come between its snapshot and its commit.
func (w *world) claimsAtOnce(hold Hold, meanwhile func()) bool {
	return !w.losesTo(meanwhile, w.claiming(hold)) && w.job(hold).Claimed
}

func (w *world) sharers() []uint64 {
	return get(w, func(tx *kv.Tx) []uint64 { return Sharers(tx, w.id) })
}

func TestQueuedBatchesClaimFromOneSnapshot(t *testing.T) {
	w := newWorld(t)
	sharer, queued := w.backlog(3)
	require.NoError(t, w.cancel(queued[0]))
	require.True(t, w.claimsAtOnce(queued[2], func() { w.claim(queued[1]) }))
	require.Equal(t, []uint64{sharer.Job, queued[1].Job, queued[2].Job}, w.sharers())
	require.NotEqual(t, w.job(queued[1]).Version, w.job(queued[2]).Version)

	for _, hold := range []Hold{sharer, queued[1], queued[2]} {
		require.NotNil(t, w.migrate("alter", w.comment("changed")))
		require.NoError(t, w.publish(hold, Publication{}))
	}
	require.Nil(t, w.migrate("alter", w.comment("changed")))
	next := w.submit(Import)
	w.claim(next)
	require.Equal(t, []uint64{next.Job}, w.sharers())
}

func TestTheLastSharerDoesNotLeaveUnderAQueuedBatchsClaim(t *testing.T) {
	for _, claimWins := range []bool{true, false} {
		w := newWorld(t)
		sharer, queued := w.backlog(1)
		winner, loser := w.claiming(queued[0]), func(tx *kv.Tx) error { return Publish(tx, sharer, Publication{}, now) }
		if !claimWins {
			winner, loser = loser, winner
		}
		require.True(t, w.losesTo(func() { w.must(winner) }, loser))
		require.Equal(t, []uint64{queued[0].Job}, w.sharers())
		require.NotEqual(t, w.job(sharer).Version, w.job(queued[0]).Version)
	}
}

func TestBatchesThatDisagreeAboutTheLastSeatDoNotBothGetIt(t *testing.T) {
	w := newWorld(t)
	early, late := w.submit(Import), w.submit(Import)
	for range order.Seats(1) - 1 {
		w.share()
	}
	join := func(hold Hold) {
		claim := Claim{Table: w.id, Generation: w.table().Generation, Crowded: true}
		_, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) error { _, err := ClaimTable(tx, hold, claim, now); return err })
		require.NoError(t, err)
	}
	join(late)
	require.False(t, w.claimsAtOnce(late, func() { join(early); w.claim(early) }))
	require.Len(t, w.sharers(), order.Seats(1))
}

func TestOfBatchesThatClaimAtOnceOnlyTheFirstConfirms(t *testing.T) {
	w := newWorld(t)
	sharer, queued := w.backlog(3)
	w.claim(queued[0])
	require.NoError(t, w.publish(sharer, Publication{Provenance: Provenance{Sealed: true}}))
	require.True(t, w.claimsAtOnce(queued[2], func() { w.claim(queued[1]) }))
	require.Equal(t, []uint64{sharer.Job}, w.job(queued[1]).Confirms)
	require.Empty(t, w.job(queued[2]).Confirms)
}

func TestImportsThatOneWriteSubmitsSeeEachOther(t *testing.T) {
	w := newWorld(t)
	table := w.table()
	_, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) error {
		submit := func(token, label string) (Job, bool, error) {
			return Submit(tx, token, Job{Kind: Import, Database: table.Database, TableName: table.Name, Label: label, MostJobs: 2}, now)
		}
		first, _, err := submit("a", "first")
		require.NoError(t, err)
		again, attached, err := submit("b", "first")
		require.NoError(t, err)
		require.True(t, attached && again.ID == first.ID)
		second, _, err := submit("c", "second")
		require.NoError(t, err)
		require.Greater(t, second.Ticket, first.Ticket)
		_, _, err = submit("d", "third")
		w.refused(err, fault.LockWait)
		return nil
	})
	require.NoError(t, err)
	require.Len(t, w.state().Jobs, 2)
}

func TestACrowdQueuesForAFreeTableWithoutARace(t *testing.T) {
	w := newWorld(t)
	first, second := w.submit(Import), w.submit(Import)
	crowded := Claim{Table: w.id, Generation: w.table().Generation, Crowded: true}
	require.False(t, w.losesTo(func() { w.claim(first) }, func(tx *kv.Tx) error {
		_, err := ClaimTable(tx, second, crowded, now)
		return err
	}))
	require.True(t, w.state().IsQueued(w.job(second)))
	got, err := w.tryClaim(second, crowded)
	require.NoError(t, err)
	require.True(t, got.Job.Claimed)
}
