package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		done, began := make(chan struct{}), time.Now()
		time.AfterFunc(90*time.Second, func() { close(done) })
		ctx, cancel := Until(t.Context(), done)
		defer cancel()
		require.True(t, Sleep(ctx, time.Minute))
		require.False(t, Sleep(ctx, time.Minute))
		require.Equal(t, 90*time.Second, time.Since(began))
	})
}

func TestNudgesAddUpToOne(t *testing.T) {
	c := make(chan struct{}, 1)
	Nudge(c)
	Nudge(c)
	require.Len(t, c, 1)
}

func TestEveryPausesBetweenCallsAndEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second+time.Millisecond)
		defer cancel()
		began, calls := time.Now(), make(chan time.Duration, 10)
		Every(ctx, func() time.Duration { return 2 * time.Second }, func() {
			calls <- time.Since(began)
			time.Sleep(time.Second)
		})
		time.Sleep(time.Minute)
		require.Len(t, calls, 2)
		require.Equal(t, []time.Duration{2 * time.Second, 5 * time.Second}, []time.Duration{<-calls, <-calls})
	})
}
