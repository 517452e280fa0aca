package wait

import (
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
