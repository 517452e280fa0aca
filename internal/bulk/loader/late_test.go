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

func TestANodeThatKeepsBeingTheLastOfManySlowOnesIsLate(t *testing.T) {
	lastOf := func(few, last int) []stageTimes {
		times := fleetTimes(few, 1500*time.Millisecond)
		times[last].Pack = 2 * time.Second
		return times
	}
	var l lateness
	for tick := range 20 {
		require.Empty(t, l.note(time.Now(), lastOf(20, 1+tick%10)), "they take turns")
	}
	for range 20 {
		require.Empty(t, l.note(time.Now(), lastOf(100, 0)), "all are slow")
	}
	for range 3 {
		require.Empty(t, l.note(time.Now(), lastOf(20, 0)))
	}
	require.Equal(t, []string{"0"}, l.note(time.Now(), lastOf(20, 0)))
}
