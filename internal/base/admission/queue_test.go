package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A node serves peak requests a second.
const peak, turns = 60, 16

// node is a queue before one processor, which serves in the order of arrival.
type node struct {
	*Queue
	clients sync.WaitGroup
	// patience is when a client leaves.
	patience            time.Duration
	good, refused, left atomic.Int64

	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration
}

func onNode(t *testing.T, body func(*testing.T, *node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{patience: time.Hour, Queue: NewQueue(Config{
			Turns: turns, Patience: 4 * time.Second, Longest: 8 * time.Second, Target: 250 * time.Millisecond,
			Grace: time.Second, Quiet: time.Second, LongestTurn: 5 * time.Second,
		})}
		body(t, n)
		n.clients.Wait()
		time.Sleep(2 * lookEvery)
		require.Equal(t, State{Refused: n.State().Refused}, n.State())
		require.Zero(t, n.refusable)
	})
}

// occupy returns once the processor has done so much more work.
func (n *node) occupy(length time.Duration) {
	n.mu.Lock()
	left := max(time.Until(n.freeAt), 0) + length
	n.freeAt = time.Now().Add(left)
	n.mu.Unlock()
	time.Sleep(left)
}

func (n *node) work(context.Context) { n.occupy(time.Second / peak) }

func (n *node) request(standing Standing, work func(context.Context)) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), n.patience)
	defer cancel()
	turn, err := n.Enter(standing)
	if err == nil {
		err = turn.Await(ctx)
		if err == nil {
			work(turn.With(ctx))
		}
		turn.End(ctx.Err() != nil)
	}
	switch {
	case errors.Is(err, ErrOverloaded):
		n.refused.Add(1)
	case ctx.Err() != nil:
		n.left.Add(1)
	default:
		n.good.Add(1)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.longest = max(n.longest, time.Since(began))
}

// offer sends a multiple of the peak on a timetable. It returns the share of the peak that was served in time.
func (n *node) offer(times float64, seconds int) float64 {
	before := n.good.Load()
	for range int(times * peak * float64(seconds)) {
		n.clients.Go(func() { n.request(New, n.work) })
		time.Sleep(time.Duration(float64(time.Second) / peak / times))
	}
	return float64(n.good.Load()-before) / float64(peak*seconds)
}

// takeLongest returns the longest wait since it was last called.
func (n *node) takeLongest() (longest time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	longest, n.longest = n.longest, 0
	return longest
}

func TestOverloadKeepsThePeakWhateverTheClientsPatience(t *testing.T) {
	for _, times := range []float64{1.1, 1.3, 3, 10} {
		for _, patience := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second, time.Hour} {
			onNode(t, func(t *testing.T, n *node) {
				n.patience = patience
				n.offer(times, 10+int(10/(times-1)))
				require.Less(t, n.takeLongest(), 9*time.Second)
				require.Greater(t, n.offer(times, 5), 0.95, "%v times, %v", times, patience)
				require.Less(t, n.takeLongest(), time.Second)

				n.offer(0.5, 1)
				refused := n.refused.Load()
				n.offer(0.5, 3)
				n.offer(3, 1)
				require.Equal(t, refused, n.refused.Load(), "it takes bursts again")
			})
		}
	}
}

func TestWhatClearsByItselfIsNotRefused(t *testing.T) {
	for name, load := range map[string]func(*node){
		"a burst": func(n *node) {
			n.offer(3, 2)
			n.offer(0.7, 20)
		},
		"all at once": func(n *node) {
			n.offer(7, 1)
			n.offer(0.2, 10)
		},
		"a stall": func(n *node) {
			n.clients.Go(func() { n.occupy(3 * time.Second) })
			n.offer(0.9, 40)
		},
		"many clients that each wait for their answer": func(n *node) {
			for range 5 * peak {
				n.clients.Go(func() {
					for range 5 {
						n.request(New, n.work)
					}
				})
			}
		},
	} {
		onNode(t, func(t *testing.T, n *node) {
			load(n)
			n.clients.Wait()
			require.Zero(t, n.refused.Load(), name)
		})
	}
}

func TestBegunWorkIsNeverRefusedAndStarvesNoOther(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		const clients, each = 2 * peak, 20
		var served atomic.Int64
		for range clients {
			n.clients.Go(func() {
				for range each {
					n.request(Begun, func(ctx context.Context) {
						n.work(ctx)
						served.Add(1)
					})
				}
			})
		}
		n.offer(3, 15)
		others := n.good.Load() - served.Load()
		n.offer(3, 15)
		require.Positive(t, n.refused.Load())
		require.Greater(t, n.good.Load()-served.Load(), others+10)
		n.clients.Wait()
		require.EqualValues(t, clients*each, served.Load())
	})
}

func TestATurnCountsUntilItEndsStepsAsideOrLapses(t *testing.T) {
	for name, test := range map[string]struct {
		work    func(context.Context)
		allWait time.Duration
		held    time.Duration
	}{
		"prolonged":          {work: func(ctx context.Context) { time.AfterFunc(time.Second/2, Prolong(ctx)) }, held: time.Second / 2},
		"stepped aside":      {work: func(ctx context.Context) { StepAside(ctx); time.Sleep(time.Minute) }},
		"waiting for a lock": {work: func(context.Context) { time.Sleep(time.Minute) }, held: time.Second},
		"waiting as all do":  {work: func(context.Context) { time.Sleep(time.Minute) }, allWait: 3 * time.Second, held: 3 * time.Second},
	} {
		onNode(t, func(t *testing.T, n *node) {
			n.config.AllWait = func(age time.Duration) bool { return age < test.allWait }
			for range turns {
				n.clients.Go(func() { n.request(New, test.work) })
			}
			synctest.Wait()
			began := time.Now()
			urgent, err := n.Enter(Urgent)
			require.NoError(t, err)
			require.False(t, urgent.MustWait())
			urgent.End(false)
			n.request(New, func(context.Context) {})
			require.Equal(t, test.held, time.Since(began), name)
		})
	}
}

func TestTurnsThatAreOvertakenLapseWhileOthersEnd(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		for range turns - 1 {
			n.clients.Go(func() { n.request(New, func(context.Context) { time.Sleep(time.Minute) }) })
		}
		synctest.Wait()
		for range 50 {
			n.clients.Go(func() { n.request(New, func(context.Context) { time.Sleep(time.Second / 4) }) })
		}
		time.Sleep(3 * time.Second)
		require.EqualValues(t, 50, n.good.Load())
	})
}
