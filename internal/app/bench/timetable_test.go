package bench

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStallCountsAgainstEveryStatementThatWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := newTimetable()
		stall := period{time.Second, 3 * time.Second}
		got := plan.add(t.Context(), 10, func() statement {
			return func(context.Context) (int, error) {
				if now := plan.elapsed(); now >= stall.from && now < stall.to {
					time.Sleep(stall.to - now)
					return 0, errors.New("stalled")
				}
				return 0, nil
			}
		})
		time.Sleep(4*time.Second - time.Millisecond)
		plan.stop()

		require.Equal(t, Percentiles{Count: 10, Worst: []int64{0, 0}}, got.summary(period{0, stall.from}))
		require.Equal(t, Percentiles{
			Count: 20, Errors: 20, FirstError: "stalled", P50: 1000, P99: 2000, Max: 2000, Worst: []int64{2000, 1500, 1000, 500},
		}, got.summary(stall))
		require.Equal(t, 40, got.summary(always).Count)
	})
}
