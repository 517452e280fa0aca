package yield

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// busyCores runs 40 goroutines for ten seconds of a fake clock, and returns how many ran at once on average.
func busyCores(t *testing.T, threads int, enter func(*Gate, context.Context) context.Context, statements bool) float64 {
	t.Helper()
	return underWay(t, threads, enter, statements, 1)
}

// underWay is busyCores for goroutines that need a processor for only a part of each step.
func underWay(
	t *testing.T, threads int, enter func(*Gate, context.Context) context.Context, statements bool, working float64,
) (cores float64) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		const step, length = time.Millisecond, 10 * time.Second
		gate := NewGate()
		gate.SetCores(10, threads)
		ctx, cancel := context.WithTimeout(t.Context(), length)
		defer cancel()
		var (
			workers sync.WaitGroup
			mu      sync.Mutex
		)
		gate.meter.used = func() time.Duration {
			mu.Lock()
			defer mu.Unlock()
			return time.Duration(working * cores * float64(length))
		}
		for range 40 {
			workers.Go(func() {
				for ctx := enter(gate, ctx); Pause(ctx) == nil; {
					if statements {
						gate.Statement()
					}
					time.Sleep(step)
					mu.Lock()
					cores += float64(step) / float64(length)
					mu.Unlock()
				}
			})
		}
		workers.Wait()
	})
	return cores
}

func TestBulkWorkGetsItsShareBesideStatements(t *testing.T) {
	assert.InDelta(t, 10*share+extra, busyCores(t, 30, (*Gate).Enter, true), 0.1)
	fork := func(g *Gate, ctx context.Context) context.Context { return Fork(g.Enter(ctx)) }
	assert.InDelta(t, 10*share+extra, busyCores(t, 30, fork, true), 0.1)
}

func TestHalfOfTheThreadsStayFree(t *testing.T) {
	assert.InDelta(t, 5, busyCores(t, 10, (*Gate).Enter, true), 0.1)
}

func TestBulkWorkAloneNeverWaits(t *testing.T) {
	assert.InDelta(t, 40, busyCores(t, 30, (*Gate).Enter, false), 0.1)
}

func TestOtherWorkNeverWaits(t *testing.T) {
	assert.InDelta(t, 40, busyCores(t, 30, func(_ *Gate, ctx context.Context) context.Context { return Fork(ctx) }, true), 0.1)
}

func TestWaitingIsNotChargedAsWork(t *testing.T) {
	assert.InDelta(t, 40, underWay(t, 2, (*Gate).Enter, true, 0.01), 0.1, "together they need under half a core")
	assert.InDelta(t, 10, underWay(t, 2, (*Gate).Enter, true, 0.1), 0.1, "ten fill the one core that they may have")
}

func TestAKnownWaitIsFreeHoweverBusyTheProcessIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		gate.meter.used = func() time.Duration { return 2 * gate.now() }
		ctx := gate.Enter(t.Context())
		time.Sleep(leastCharge)
		ended := Waiting(ctx)
		time.Sleep(time.Second)
		ended()
		gate.Statement()
		assert.NoError(t, Pause(ctx))
		assert.InDelta(t, (mostCharge - leastCharge).Microseconds(), gate.bucket.Tokens(), 1)
	})
}
