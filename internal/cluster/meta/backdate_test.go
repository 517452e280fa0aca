package meta

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/mvcc"
)

func TestSparesLieBetweenTheTimestampsOfTheirTime(t *testing.T) {
	const ms = time.Millisecond
	var s spares
	began := time.Now()
	s.open(began.Add(-time.Second), began)
	first := s.skip(mvcc.At(7, 0), began) + 1
	second := s.skip(mvcc.At(9, 0), began.Add(400*ms)) + 1
	require.Equal(t, second, s.skip(second, began.Add(401*ms)), "a busy oracle skips seldom")

	ask := func(clock uint64, times ...time.Duration) []mvcc.Timestamp {
		asked := metarpc.Arrivals{Clock: clock}
		for _, at := range times {
			asked.List = append(asked.List, metarpc.Arrival{At: at, Unique: true, Prompt: true})
		}
		return s.answer(asked, began.Add(time.Second)).Stamps
	}
	require.Zero(t, ask(s.clock, -500*ms)[0], "the catalog has yet to hear of it")
	s.idleFrom = -time.Second
	got := ask(s.clock, 300*ms, 100*ms, 100*ms, -500*ms)
	require.IsIncreasing(t, []mvcc.Timestamp{mvcc.At(7, 0), got[3], first, got[1], got[2], got[0], second})
	require.Equal(t, []mvcc.Timestamp{0, 0}, ask(s.clock, -2*time.Second, time.Second), "another term's time, and the future")
	require.Equal(t, []mvcc.Timestamp{0}, ask(s.clock+1, 200*ms), "another term's clock")
	require.Zero(t, s.take(metarpc.Arrival{At: -500 * ms}), "it has waited for more than the election")
	for range farthestSpare/spareEvery + 1 {
		require.NotZero(t, ask(s.clock, 200*ms)[0])
	}
	require.Zero(t, ask(s.clock, 200*ms)[0], "the next spare is too late")
}

func TestANewCounterIsNoElection(t *testing.T) {
	t.Parallel()
	o := &oracle{store: newStore(t)}
	require.NoError(t, o.elect(t.Context()))
	before, err := o.serve(t.Context(), []metarpc.StampRequest{{Count: mvcc.MaxCounter - 2*mostSpares - mostSpares/2}})
	require.NoError(t, err)
	commit := []metarpc.StampRequest{{Count: 1, Locks: []metarpc.RowLocks{{Written: []uint32{1}}}}}
	_, err = o.serve(t.Context(), commit)
	require.ErrorContains(t, err, "used up", "the next gap's spares might have no numbers")
	after, err := o.serve(t.Context(), commit)
	require.NoError(t, err)
	require.Less(t, after[0].LastLocked[0], before[0].First)
}
