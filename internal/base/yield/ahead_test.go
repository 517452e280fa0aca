package yield

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkWorkStaysBehindWorkThatGoesAheadButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGate()
		bulk, ahead := g.EnterJob(t.Context()), g.Ahead(t.Context())
		pause := func() time.Duration {
			time.Sleep(leastRun)
			began := time.Now()
			require.NoError(t, Pause(bulk))
			return time.Since(began)
		}
		require.Zero(t, pause())
		require.NoError(t, Pause(ahead))
		require.Equal(t, lead-leastRun, pause())
		require.Zero(t, pause())

		go func() {
			for range 40 {
				_ = Pause(ahead)
				time.Sleep(lead / 2)
			}
		}()
		synctest.Wait()
		require.Equal(t, longestStayBack, pause())
		began := time.Now()
		require.NoError(t, Pause(bulk))
		require.Zero(t, time.Since(began), "it has not run since")
		time.Sleep(time.Second)

		time.AfterFunc(leastRun+5*lead/2, g.Precede())
		require.Equal(t, 3*lead, pause())

		g.SetCores(8, 16)
		defer g.Precede()()
		require.NoError(t, Pause(ahead))
		require.Zero(t, pause())
	})
}
