package network

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARequestThatHasTheLastSegmentIsDatedExactly(t *testing.T) {
	now := time.Now()
	in := Inflow{Segments: 5, Last: now, Awake: now.Add(-time.Minute)}
	a := &Arrivals{inflow: func() Inflow { return in }}
	a.Skip()
	hasMore := false
	earliestAfter := func(segments uint32) time.Time {
		in.Segments += segments
		earliest, latest := a.Next(hasMore)
		require.Equal(t, in.Last, latest)
		return earliest
	}
	require.Equal(t, in.Last, earliestAfter(1))
	require.Equal(t, in.Awake, earliestAfter(2))
	require.Equal(t, in.Awake, earliestAfter(0))
	a.idleFrom = now.Add(time.Second)
	require.Equal(t, in.Awake, earliestAfter(1), "it was sent ahead, and the segment may be another's")
	in.IsRead = true
	require.Equal(t, in.Last, earliestAfter(2), "the last segment is its own")
	hasMore = true
	require.Equal(t, in.Awake, earliestAfter(2))
}

func TestARequestWhoseEndHasWaitedForRoomIsInDoubtFromTheStall(t *testing.T) {
	now := time.Now()
	var in Inflow
	a := &Arrivals{inflow: func() Inflow { return in }}
	earliestOf := func(awake time.Time, laterSegments uint32) time.Time {
		in = Inflow{Segments: in.Segments + 3, Last: now, Awake: awake, IsRead: true}
		a.Expect(1 << 20)
		if in.Segments += laterSegments; laterSegments > 0 {
			in.Last, in.Awake = now.Add(time.Second), now.Add(time.Second)
		}
		a.Expect(2 << 20)
		earliest, latest := a.Next(false)
		require.Equal(t, in.Last, latest)
		return earliest
	}
	stalled := now.Add(-time.Minute)
	require.Equal(t, stalled, earliestOf(stalled, 1))
	require.Equal(t, now, earliestOf(stalled, 0), "all of it was there")
	require.Equal(t, now.Add(time.Second), earliestOf(now, 1), "the client was slow")
}

func TestAProcessKnowsWhenItStoodStill(t *testing.T) {
	began := time.Now()
	at := func(ms int) time.Time { return began.Add(time.Duration(ms) * time.Millisecond) }
	p := new(pulse)
	p.Store(&stalls{beat: began})
	require.Equal(t, at(20), p.awake(at(20), at(60)))
	require.Equal(t, began, p.awake(at(700), at(900)), "before the first beat")
	p.Store(new(p.Load().after(at(900)).after(at(950)).after(at(1000)).after(at(1050))))
	require.Equal(t, began, p.awake(at(700), at(1060)))
	require.Equal(t, at(1040), p.awake(at(1040), at(1060)))
}
