package wait

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACorkDelaysNudgesAndLosesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cork Cork
		woken := make(chan struct{}, 1)
		cork.Hold()
		cork.Hold()
		cork.Nudge(woken)
		require.Empty(t, woken)
		cork.Release()
		require.Len(t, woken, 1, "either holder lets them pass")
		<-woken

		began := time.Now()
		cork.Nudge(woken)
		<-woken
		require.Equal(t, longestCork, time.Since(began), "the other holder is stuck")

		cork.Release()
		cork.Nudge(woken)
		require.Len(t, woken, 1)
	})
}
