package source

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"bulkhead/internal/base/fault"
)

var errSlowDown = refusal{status: http.StatusServiceUnavailable, code: "SlowDown"}

// The clock is simulated. Each task asks for all of its files, and the next begins once it has them.
func TestAThrottledStoreIsKeptAtItsLimit(t *testing.T) {
	const perSecond, nodes, tasks, files = 330, 24, 20, 30
	for _, burst := range []int{perSecond / 10, perSecond} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			limiter, refused, start := rate.NewLimiter(perSecond, burst), 0, time.Now()
			get := func() error {
				if time.Sleep(30 * time.Millisecond); limiter.Allow() {
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				refused++
				return errSlowDown
			}
			var fleet sync.WaitGroup
			for range nodes {
				fleet.Go(func() {
					var reads throttle
					for range tasks {
						var task sync.WaitGroup
						for range files {
							task.Go(func() { assert.NoError(t, reads.do(t.Context(), "s3://bucket/a.csv", get)) })
						}
						task.Wait()
					}
				})
			}
			fleet.Wait()
			const served = nodes * tasks * files
			require.Less(t, time.Since(start).Seconds(), 1.1*served/perSecond)
			require.Less(t, refused, 4*served)
		})
	}
}

func TestAStoreThatOnlyRefusesIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads throttle
		var all sync.WaitGroup
		start := time.Now()
		cancelled, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 100 {
			all.Go(func() {
				err := reads.do(t.Context(), "s3://bucket/a.csv", func() error { return errSlowDown })
				assert.True(t, fault.Is(err, fault.SourceDown), err)
			})
		}
		require.ErrorIs(t, reads.do(cancelled, "s3://bucket/a.csv", func() error { return errSlowDown }), context.DeadlineExceeded)
		all.Wait()
		require.InDelta(t, retryFor, time.Since(start), float64(time.Second))
	})
}

func TestThrottledKeysHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reads throttle
		var refused sync.WaitGroup
		for range 30 {
			refused.Go(func() {
				err := reads.do(t.Context(), "s3://bucket/hot.csv", func() error { return errSlowDown })
				assert.True(t, fault.Is(err, fault.SourceDown), err)
			})
		}
		defer refused.Wait()
		synctest.Wait()
		beforeTheyGiveUp, cancel := context.WithTimeout(t.Context(), retryFor/2)
		defer cancel()
		for range 20 {
			require.NoError(t, reads.do(beforeTheyGiveUp, "s3://bucket/cold.csv", func() error { return nil }))
		}
	})
}
