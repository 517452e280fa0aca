package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// contender is a job with so many tasks that all want more bytes.
type contender struct {
	turn  time.Duration
	tasks int
}

// partsOf returns the part of the limit that each job gets, by a fake clock.
func partsOf(t *testing.T, jobs ...contender) (parts []float64) {
	const length = 10 * time.Second
	turns := make([]atomic.Int64, len(jobs))
	synctest.Test(t, func(t *testing.T) {
		limit := newRateLimit(func() int64 { return 1 << 20 }, 1)
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		var tasks sync.WaitGroup
		for i, job := range jobs {
			share := limit.newShare(job.turn)
			for range job.tasks {
				tasks.Go(func() { _ = share.admit(ctx, 1<<30, func() { turns[i].Add(1) }) })
			}
		}
		tasks.Wait()
	})
	for i, job := range jobs {
		parts = append(parts, float64(turns[i].Load())*job.turn.Seconds()/length.Seconds())
	}
	return parts
}

func TestJobsShareTheLimitEvenlyHoweverManyTasksTheyHave(t *testing.T) {
	require.InDeltaSlice(t, []float64{0.5, 0.5}, partsOf(t, contender{jobTurn, 1}, contender{jobTurn, 20}), 0.01)
}

func TestJobsWithoutAClaimGetLessOnlyWhileAnotherWantsIt(t *testing.T) {
	reader := contender{unclaimedTurn, 20}
	require.InDeltaSlice(t, []float64{0.8, 0.2}, partsOf(t, contender{jobTurn, 1}, reader), 0.01)
	require.InDeltaSlice(t, []float64{1}, partsOf(t, reader), 0.01)
}

func TestLiftingTheLimitFreesTheTasksThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var setting atomic.Int64
		setting.Store(1000)
		time.AfterFunc(3*time.Second, func() { setting.Store(0) })
		began := time.Now()
		require.NoError(t, newRateLimit(setting.Load, 1).newShare(jobTurn).admit(t.Context(), 1<<30, func() {}))
		require.LessOrEqual(t, time.Since(began), 4*time.Second)
	})
}

func TestUnderALimitAJobsTasksLeaveMemoryToOtherJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var setting atomic.Int64
		setting.Store(1000)
		limit := newRateLimit(setting.Load, 100)
		begins := func(job *share, memory int64) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := job.begin(ctx, memory)
			return err == nil
		}
		night, batch := limit.newShare(jobTurn), limit.newShare(jobTurn)
		require.True(t, begins(night, 60))
		require.False(t, begins(night, 60))
		require.True(t, begins(batch, 500), "a task that needs more than the share runs alone")
		setting.Store(0)
		require.True(t, begins(night, 60))
	})
}
