package yield

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAllUpkeepSharesAFifthOfABusyNodeUntilItFallsBehind(t *testing.T) {
	const work, workers = time.Second, 2
	for name, c := range map[string]struct {
		statements, job bool
		pressure, share float64
	}{
		"idle":       {share: workers},
		"statements": {statements: true, share: 0.2},
		"a job":      {job: true, share: 0.2},
		"behind":     {statements: true, pressure: 0.5, share: 0.6},
		"far behind": {job: true, pressure: 7, share: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gate, began := NewGate(), time.Now()
				gate.meter.used = func() time.Duration { return workers * time.Since(began) }
				gate.SetPressure(c.pressure)
				if c.statements {
					gate.busyUntil.Store(int64(time.Hour))
				}
				if c.job {
					gate.jobsUntil.Store(int64(time.Hour))
				}
				var all sync.WaitGroup
				for range workers {
					all.Go(func() { workFor(gate.EnterUpkeep(t.Context()), t, work) })
				}
				all.Wait()
				assert.InEpsilon(t, c.share, workers*work.Seconds()/time.Since(began).Seconds(), 0.05)
				time.Sleep(2 * sampleFor)
			})
		})
	}
}

func TestUpkeepHoldsUpWritesForOnlyItsShareOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		rest := func(ctx context.Context) time.Duration {
			began := time.Now()
			Stall(ctx, 20*time.Millisecond)
			return time.Since(began)
		}
		assert.Zero(t, rest(gate.EnterUpkeep(t.Context())))
		gate.Statement()
		assert.InDelta(t, 80*time.Millisecond, rest(gate.EnterUpkeep(t.Context())), float64(time.Millisecond))
	})
}
