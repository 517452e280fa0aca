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
			began := time.Now()
			require.NoError(t, Pause(bulk))
			return time.Since(began)
		}
		require.Zero(t, pause())
		require.NoError(t, Pause(ahead))
		require.Equal(t, lead, pause())
		require.Zero(t, pause())

		go func() {
			for range 20 {
				_ = Pause(ahead)
				time.Sleep(lead / 2)
			}
		}()
		synctest.Wait()
		require.Equal(t, longestStayBack, pause())
		time.Sleep(time.Second)

		g.SetCores(8, 16)
		require.NoError(t, Pause(ahead))
		require.Zero(t, pause())
	})
}
