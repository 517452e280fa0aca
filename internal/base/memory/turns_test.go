package memory

import (
	"context"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTurnsAreTakenOnlyWhenMemoryIsShort(t *testing.T) {
	const limit = 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	synctest.Test(t, func(t *testing.T) {
		var all turns
		waited := func(bytes int) time.Duration {
			began := time.Now()
			all.take(bytes)()
			return time.Since(began)
		}
		require.Zero(t, waited(2*limit), "one always runs")

		done := all.take(limit / 2)
		require.Zero(t, waited(limit/8), "it fits beside the first")
		require.Equal(t, longestTurn, waited(limit/2), "the first may be waiting for it")
		time.AfterFunc(longestTurn/2, done)
		require.Equal(t, longestTurn/2, waited(limit/2))
	})
}

func TestReadsThatOutwaitTheirTurnDoNotRunAllAtOnce(t *testing.T) {
	const limit, readers = 1 << 30, 10
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	synctest.Test(t, func(t *testing.T) {
		var all turns
		var group sync.WaitGroup
		line := make(chan struct{}, 1)
		for range readers {
			group.Go(func() {
				done, err := all.takeInLine(t.Context(), line, limit/2)
				assert.NoError(t, err)
				defer done()
				all.Lock()
				assert.Equal(t, limit/2, all.taken)
				all.Unlock()
				time.Sleep(longestTurn / 2)
			})
		}
		group.Wait()
	})
}

func TestAReadLeavesTheLineWhenItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := make(chan struct{}, 1)
		line <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := new(turns).takeInLine(ctx, line, long)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestWorkThatQueuesTogetherDoesNotRunTogether(t *testing.T) {
	const limit, shards = 1 << 30, 12
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	for stuck := range 2 {
		synctest.Test(t, func(t *testing.T) {
			var all turns
			var group sync.WaitGroup
			defer all.take(stuck * limit / 2)()
			for range shards {
				group.Go(func() {
					defer all.take(limit / 2)()
					all.Lock()
					assert.Equal(t, (1+stuck)*limit/2, all.taken)
					all.Unlock()
					time.Sleep(longestTurn / 3)
				})
			}
			group.Wait()
		})
	}
}
