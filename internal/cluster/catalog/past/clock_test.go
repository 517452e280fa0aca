package past

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFullClockStillReachesBackOverTheRetention(t *testing.T) {
	const interval = 20 * time.Second
	const retention = 3 * maxTicks / 2 * interval
	var clock Clock
	var now time.Duration
	for revision := int64(1); revision <= 2*maxTicks; revision++ {
		now = time.Duration(revision) * interval
		clock = append(clock, Tick{Elapsed: now, Revision: revision})
		if revision%64 == 0 {
			clock, _ = clock.Trim(now - retention)
			require.LessOrEqual(t, len(clock), maxTicks)
		}
	}
	for then := now - retention; then <= now; then += interval {
		exact := int64(then / interval)
		require.LessOrEqual(t, clock.RevisionAt(then), exact)
		require.Greater(t, clock.RevisionAt(then), exact-4)
	}
}

func TestAWrongWallClockMovesTheClockByOneIntervalAtMost(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	clock := Clock{{Elapsed: time.Hour, Time: now.UnixMilli()}}
	require.Equal(t, time.Hour+time.Second, clock.Resume(now.Add(time.Second), time.Minute))
	require.Equal(t, time.Hour+time.Minute, clock.Resume(now.AddDate(1, 0, 0), time.Minute))
	require.Equal(t, time.Hour, clock.Resume(now.AddDate(-1, 0, 0), time.Minute))
}
