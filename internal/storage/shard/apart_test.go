package shard

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

func TestTheNightsOfAUniqueIndexAreNeverMerged(t *testing.T) {
	const nights = mostWaitingLanes + 1
	r := newRig(t)
	r.keepsApart = true
	r.crash()
	r.jobsAtWork = func(context.Context) bool { return true }
	for night := range nights {
		r.addWideNight(night)
	}
	require.Positive(t, r.Pressure(), "each read asks every night")
	require.NoError(t, r.UniteFilters(t.Context(), 1))
	require.Zero(t, r.Pressure())
	require.True(t, r.givesWay(t.Context()))

	r.jobsAtWork = func(context.Context) bool { return false }
	r.rewriteRuns(PickRewrites)
	r.collectAll(r.now())
	r.rewriteRuns(PickRewrites)
	require.Len(t, r.lanes(), nights)
	r.requireEntries(r.snapshot(), nights*smallLoad)

	r.mostApart = nights - 1
	r.rewriteRuns(PickRewrites)
	require.LessOrEqual(t, len(r.lanes()), maxSettledLanes, "once the table keeps too many")
}

func TestOnlyLargeLoadsThatAFilterCanCoverStayApart(t *testing.T) {
	const night = 1_000_000
	var runs []*packed.Run
	for i, size := range []int64{night, night, night, night, night / 100, smallLoad - 1} {
		runs = append(runs, claimedRun(t, mvcc.At(int64(i+1), 0), []byte{0}, []byte{0xFF}, size))
	}
	runs[1].Merged = &packed.Period{Oldest: runs[1].Version(), Newest: runs[1].Version() + 1}
	apart := pickApart(runs, mostApart, func(run *packed.Run) bool { return run != runs[2] })
	require.Equal(t, map[*packed.Run]bool{runs[0]: true, runs[3]: true}, apart)
}

func TestPressureRisesAsRoomRunsOut(t *testing.T) {
	r := newRig(t)
	r.addWideNight(0)
	used, last := r.Metrics().DiskSpaceUsage(), -1.0
	for _, room := range []uint64{used, used / 8, 0} {
		r.room = func() (uint64, error) { return room, nil }
		require.Greater(t, r.Pressure(), last)
		last = r.Pressure()
	}
	require.InDelta(t, 1, last, 0.001)
}

func TestANightGetsAFilterAtOnceOnlyIfItOverlapsTheOthers(t *testing.T) {
	night := func(n int64, first, last byte) []*packed.Run {
		return []*packed.Run{claimedRun(t, mvcc.At(n, 0), []byte{first}, []byte{last}, 1000)}
	}
	covers := []cover{{keys: 1000, runs: night(1, 0, 9)}}
	due, _ := pickUnion(night(2, 0, 9), covers)
	require.Len(t, due, 1)
	due, _ = pickUnion(night(2, 10, 19), covers)
	require.Empty(t, due)
}

func TestALargeWindowIsMaskedOnlyForSeveralRetiredNightsAtOnce(t *testing.T) {
	const nights = longMerge/smallLoad + 1
	r := newRig(t)
	for night := range nights + 1 {
		r.importNight(night, smallLoad, 1)
	}
	r.rewriteRuns(mergeSettled)
	for night, masked := range []int{1, 1, 1, 1, 1 + gatheredLanes} {
		load := r.claimToRetire(ranks(night, night))
		r.publishAll(load)
		r.collectAll(r.now())
		r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })
		require.EqualValues(t, (nights+1-masked)*smallLoad, entries(r.runs()), night)
	}
	require.Empty(t, r.shard(testShard).retired)
}
