package fence

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/test/knownbug"
)

func TestOnlyTheHeadOfABacklogNeedsToAskForAFreeSeat(t *testing.T) {
	w := newWorld(t)
	seats := maxSharers(1)
	var jobs []Hold
	for i := range seats + 2 {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
		require.NoError(t, err)
		require.Equal(t, i < seats, w.claim(job.Hold()).Job.Claimed)
		jobs = append(jobs, job.Hold())
	}
	head, last := jobs[seats], jobs[seats+1]
	require.NotNil(t, w.state().SureBlocker(head))
	require.NoError(t, w.publish(jobs[3], Publication{}))
	require.Nil(t, w.state().SureBlocker(head))
	require.Equal(t, head.Job, w.state().SureBlocker(last).Job)
	require.True(t, w.claim(head).Job.Claimed)
	require.NoError(t, w.cancel(last))
	require.Nil(t, w.state().SureBlocker(last), "it must ask, and so learn that it has ended")
}

func TestNoTwoSharersConfirmTheSameImport(t *testing.T) {
	w := newWorld(t)
	share := func() Job {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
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

// racesWithClaim reports whether a write that commits during the claim of the batch which is first in line makes that try again.
func racesWithClaim(w *world, write func()) bool {
	holder := w.submit(Import)
	w.claim(holder)
	head, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
	require.NoError(w, err)
	require.NotNil(w, w.claim(head.Hold()).Blocker)
	require.NoError(w, w.cancel(holder))
	tries, claim := 0, Claim{Table: w.id, Generation: w.table().Generation}
	_, err = kv.Update(w.Context(), w.store, func(tx *kv.Tx) error {
		_, err := ClaimTable(tx, head.Hold(), claim, now)
		if tries++; tries == 1 {
			write()
		}
		return err
	})
	require.NoError(w, err)
	return tries > 1
}

func TestTheHeadOfABacklogLosesOnlyToThoseWhoJoinAhead(t *testing.T) {
	w := newWorld(t)
	require.False(t, racesWithClaim(w, func() { require.NotNil(t, w.claim(w.submit(Import)).Blocker) }))

	w = newWorld(t)
	build, _ := w.build()
	step := w.job(build).ticket(now)
	require.True(t, racesWithClaim(w, func() { get(w, step.wait) }))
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

func TestABuildsStepDoesNotLoseToThoseWhoJoinTheQueue(t *testing.T) {
	w := newWorld(t)
	build, _ := w.build()
	w.claim(w.submit(Import))
	step, tries := w.job(build).ticket(now), 0
	_, err := kv.Update(t.Context(), w.store, func(tx *kv.Tx) error {
		require.NotNil(t, step.blocker(tx))
		step.wait(tx)
		if tries++; tries == 1 {
			require.NotNil(t, w.claim(w.submit(Import)).Blocker)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 1, tries)
}

func TestABacklogPlansAgainAllAtOnce(t *testing.T) {
	w := newWorld(t)
	holder := w.submit(Import)
	w.claim(holder)
	require.NotNil(t, w.migrate("alter", w.comment("changed")))
	planned := Claim{Table: w.id, Generation: w.table().Generation}
	var last Hold
	for range 2 {
		job, _, err := w.trySubmit(Job{Kind: Import, Coordinator: 1, Shared: true})
		require.NoError(t, err)
		last = job.Hold()
		require.NotNil(t, w.claim(last).Blocker)
	}
	_, isNext := w.state().AmongNextBatches(last)
	require.False(t, isNext, "a migration is ahead")
	require.NoError(t, w.cancel(holder))
	require.Nil(t, w.migrate("alter", w.comment("changed")))
	before := w.state()
	_, isNext = before.AmongNextBatches(last)
	require.True(t, isNext)
	got, err := w.tryClaim(last, planned)
	require.NoError(t, err)
	require.True(t, got.Stale)
	require.Equal(t, before.Revision, w.state().Revision, "a write would lose to each claim ahead")
	knownbug.Open(t, "a backlog of batches on a fleet clears one claim at a time", func() error {
		if !w.claim(last).Job.Claimed {
			return errors.New("a batch waits for each claim ahead of it, though there are seats for all")
		}
		return nil
	})
}
