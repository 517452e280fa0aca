package liveness_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/liveness"
)

// world has peers that stall for a delay when they are probed, or for ever if that is 0.
type world struct {
	*liveness.Detector
	delay, probes atomic.Int64
	stalled       atomic.Bool
}

func inWorld(t *testing.T, test func(*testing.T, *world, *liveness.Peer)) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		w.Detector = liveness.New(func(addr string) {
			w.probes.Add(1)
			if delay := time.Duration(w.delay.Load()); delay > 0 && !w.stalled.Swap(true) {
				time.AfterFunc(delay, func() {
					w.stalled.Store(false)
					w.Peer(addr).Heard()
				})
			}
		})
		time.Sleep(time.Second)
		w.Peer("a").Heard()
		time.Sleep(time.Second)
		test(t, w, w.Peer("a"))
		time.Sleep(2 * time.Minute) // the detector stops by itself, or the test does not end
	})
}

// verdict returns how long the peer took to be found silent, or 0 if it was not within a minute.
func verdict(p *liveness.Peer, extra time.Duration) time.Duration {
	began, told := time.Now(), make(chan struct{})
	defer p.WhenSilent(extra, func(error) { close(told) })()
	select {
	case <-told:
		return time.Since(began)
	case <-time.After(time.Minute):
		return 0
	}
}

func TestLostPeerIsSilentInTwoSecondsAndUntilItIsHeard(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		require.InDelta(t, 2.2, verdict(p, 0).Seconds(), 0.2)
		require.True(t, p.Silent())
		require.InDelta(t, 0.4, verdict(p, 0).Seconds(), 0.2)
		require.Greater(t, verdict(p, 10*time.Second), 9*time.Second)
		w.delay.Store(int64(time.Millisecond))
		time.Sleep(time.Second)
		require.False(t, p.Silent())
		require.Zero(t, verdict(p, 0))
	})
}

func TestPeerThatGrowsSlowIsNotLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		for delay := time.Second; delay <= 4*time.Second; delay += time.Second {
			w.delay.Store(int64(delay))
			require.Zero(t, verdict(p, 0), delay)
		}
		w.delay.Store(int64(time.Millisecond))
		require.Zero(t, verdict(p, 0))
		w.delay.Store(0)
		require.InDelta(t, 2, verdict(p, 0).Seconds(), 0.5, "the slack has worn off")
	})
}

func TestCrowdAndFirstContactAreAllowedMore(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, _ *liveness.Peer) {
		for i := range 400 {
			w.Peer(fmt.Sprint(i))
		}
		require.InDelta(t, 7, verdict(w.Peer("0"), 0).Seconds(), 0.3)
		require.InDelta(t, 4, verdict(w.Peer("a"), 0).Seconds(), 0.3)
	})
}

func TestInACrowdAPeerThatSpeaksEverySecondOrTwoIsNotProbed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		for i := range 400 {
			w.Peer(fmt.Sprint(i))
		}
		defer p.WhenSilent(0, func(error) { t.Error("it was found silent") })()
		for range 10 {
			p.Heard()
			time.Sleep(1700 * time.Millisecond)
		}
		require.Zero(t, w.probes.Load())
	})
}

func TestRefusalIsToldAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, _ *world, p *liveness.Peer) {
		time.AfterFunc(time.Millisecond, func() { p.Refused(errors.New("refused")) })
		require.Equal(t, time.Millisecond, verdict(p, time.Hour))
	})
}

func TestProbesAreSharedAndOnlyForThoseWhoWait(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		time.Sleep(time.Hour)
		require.Zero(t, w.probes.Load())
		w.delay.Store(int64(100 * time.Millisecond))
		var askers sync.WaitGroup
		for range 1000 {
			askers.Go(func() { assert.True(t, p.Answers(t.Context(), time.Second)) })
		}
		askers.Wait()
		require.EqualValues(t, 1, w.probes.Load())
		time.Sleep(time.Second)
		require.False(t, p.Answers(t.Context(), 50*time.Millisecond))
	})
}

func TestPeerIsOverdueOnlyAfterAProbe(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		w.delay.Store(int64(200 * time.Millisecond))
		for range 100 {
			require.False(t, p.Overdue())
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Hour)
		w.delay.Store(0)
		require.False(t, p.Overdue())
		for range 3 {
			require.False(t, p.Answers(t.Context(), 100*time.Millisecond))
		}
		require.True(t, p.Overdue())
	})
}

func TestASuspectIsSilentOnceItMissesOneProbe(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		p.Suspect(true)
		w.delay.Store(int64(100 * time.Millisecond))
		require.Zero(t, verdict(p, 0), "it answers")
		w.delay.Store(0)
		took := verdict(p, 0)
		require.Positive(t, took)
		require.LessOrEqual(t, took, time.Second)
	})
}

func TestASlowPeerIsAroundFromItsAnswerOn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world, p *liveness.Peer) {
		require.True(t, p.Around(t.Context()))
		time.Sleep(time.Minute)
		require.False(t, p.Around(t.Context()))

		time.Sleep(time.Second)
		w.delay.Store(int64(time.Second))
		require.False(t, p.Around(t.Context()))
		time.Sleep(2 * time.Second)
		require.True(t, p.Around(t.Context()))
	})
}
