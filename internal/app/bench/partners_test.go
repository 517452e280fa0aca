package bench

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/shipments"
)

func TestFailedBatchesAreSentAgainTogetherAndAfterWhatTheyCorrect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, tick = 300, time.Second
		p := &partners{sent: make([]chan struct{}, batches), unsettled: map[int]bool{}}
		p.extras = Extras{Batches: batches, Partners: shipments.Partners{MostRows: 1000, Resending: 0.3}}
		var loaded sync.Map
		corrections := 0
		for number := range batches {
			if p.unsettled[number] = number%5 != 0; !p.unsettled[number] {
				loaded.Store(number, true)
			} else if p.extras.batch(number).Resent > 0 {
				corrections++
			}
		}
		require.NotZero(t, corrections)
		began := time.Now()
		require.NoError(t, p.sendAgain(t.Context(), func(_ context.Context, number int) error {
			if batch := p.extras.batch(number); batch.Resent > 0 {
				_, follows := loaded.Load(batch.Source)
				assert.True(t, follows, "batch %d", number)
			}
			time.Sleep(tick)
			_, twice := loaded.LoadOrStore(number, true)
			assert.False(t, twice, "batch %d", number)
			return nil
		}))
		require.Less(t, time.Since(began)/tick, time.Duration(batches/20), "ticks")
		for number := range batches {
			_, is := loaded.Load(number)
			require.True(t, is, "batch %d", number)
		}
	})
}
