package shard

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// busyRig has so many overlapping nights, and a job at work.
func busyRig(t *testing.T, nights int) *rig {
	r := newRig(t)
	r.jobsAtWork = func(context.Context) bool { return true }
	for night := range nights {
		r.addWideNight(night)
	}
	return r
}

func (r *rig) addWideNight(night int) {
	load := r.claim(false)
	r.stageWith(load, func(add func(name, payload string)) {
		for n := range smallLoad {
			add(fmt.Sprintf("%05d%02d", n, night), "enough for 17 nights to be two slices")
		}
	})
	r.prepare(load)
	r.publish(load)
	r.end(load, true)
}

func TestALongMergeWaitsForJobsUntilReadsWouldSuffer(t *testing.T) {
	r := busyRig(t, mostWaitingLanes)
	r.rewriteRuns(PickRewrites)
	require.Len(t, r.lanes(), mostWaitingLanes)

	r.addWideNight(mostWaitingLanes)
	r.rewriteRuns(PickRewrites)
	require.Len(t, r.lanes(), mostWaitingLanes+1-2*maxRecentLanes, "two merges, each as wide as a prompt one")
}

func TestAMergeThatAJobInterruptsGoesOnAfterIt(t *testing.T) {
	const nights = maxRecentLanes + 1
	r, asked := busyRig(t, nights), 0
	merge := r.rewrites(PickRewrites)[0]
	merge.slice = leastSlice
	r.jobsAtWork = func(context.Context) bool {
		asked++
		return asked == 1
	}
	require.NoError(t, merge.run(t.Context()))
	require.Equal(t, waitStep, merge.waited)
	require.Len(t, r.lanes(), 1)
	r.requireEntries(r.snapshot(), nights*smallLoad)
}

func TestLoadsThatPileUpBesideALongMergeAreMergedBetweenItsSlices(t *testing.T) {
	const before, all = maxRecentLanes + 1, mostWaitingLanes + 1
	r := busyRig(t, before)
	r.jobsAtWork = func(context.Context) bool { return false }
	r.rewriteRuns(func(stack Stack) Rewrites {
		for night := before; night < all; night++ {
			r.addWideNight(night)
		}
		return PickRewrites(stack)
	})
	require.Len(t, r.lanes(), all-2*maxRecentLanes)
	r.requireEntries(r.snapshot(), all*smallLoad)
}

func TestOneRoundCatchesUpWithManySettledNights(t *testing.T) {
	const nights = maxSettledLanes + 2*fanIn
	r := newRig(t)
	for night := range nights {
		r.addWideNight(night)
	}
	r.collectAll(r.now())
	r.rewriteRuns(PickRewrites)
	require.LessOrEqual(t, len(r.lanes()), maxSettledLanes)
}
