package loader

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fleetTimes has 100 nodes, of which the first few take slow.
func fleetTimes(few int, slow time.Duration) (times []stageTimes) {
	for node := range 100 {
		times = append(times, stageTimes{Addr: fmt.Sprint(node), Pack: 30 * time.Millisecond, Led: true})
		if node < few {
			times[node].Pack = slow
		}
	}
	return times
}

func TestOnlyANodeThatStandsOutAgainIsLate(t *testing.T) {
	var l lateness
	longAgo := time.Now().Add(-time.Minute)
	require.Empty(t, l.note(time.Now(), fleetTimes(1, time.Second)))
	require.Empty(t, l.note(longAgo, fleetTimes(1, time.Second)), "one stall has held up both")
	for range 3 {
		require.Empty(t, l.note(time.Now(), fleetTimes(20, 5*time.Second)), "a fifth of the nodes are slow")
	}
	require.Equal(t, []string{"0"}, l.note(time.Now(), fleetTimes(2, time.Second)))
}
