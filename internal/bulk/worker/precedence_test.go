package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
)

// shareRun returns in how much of some virtual time a loop has worked.
func shareRun(ctx context.Context, length time.Duration) float64 {
	var ran time.Duration
	for end := time.Now().Add(length); time.Now().Before(end) && yield.Pause(ctx) == nil; ran += time.Millisecond {
		time.Sleep(time.Millisecond)
	}
	return ran.Seconds() / length.Seconds()
}

func TestALongCallRestsForALoadButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := carryOn
		ctx := newPrecedence(func() demand { return asked }).admit(yield.NewGate().Enter(t.Context()))
		asked = rest
		assert.InDelta(t, 1, shareRun(ctx, shortCall), 0.01, "while it may be about to end")
		asked = finish
		assert.InDelta(t, 1, shareRun(ctx, time.Second), 0.01, "while the load lacks memory")
		asked = rest
		assert.InDelta(t, 0.125, shareRun(ctx, longestRest), 0.04, "beside a night")
		shareRun(ctx, longestRest)
		assert.InDelta(t, 0.875, shareRun(ctx, 10*time.Second), 0.04, "beside loads that never stop")
		asked = carryOn
		assert.InDelta(t, 1, shareRun(ctx, time.Second), 0.02, "alone")
	})
}

func TestANewCallWaitsForALoadButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loadsEnd := time.Now().Add(time.Second)
		p := newPrecedence(func() demand {
			if time.Now().Before(loadsEnd) {
				return finish
			}
			return carryOn
		})
		waited := func() float64 {
			began := time.Now()
			p.admit(t.Context())
			return time.Since(began).Seconds()
		}
		assert.InDelta(t, 1, waited(), 0.02)
		assert.Zero(t, waited())
		loadsEnd = time.Now().Add(time.Hour)
		time.Sleep(time.Minute)
		assert.InDelta(t, longestRest.Seconds()*restShare/(restShare-1), waited(), 1)
		time.Sleep((restShare - 1) * time.Second)
		assert.InDelta(t, 1, waited(), 0.1)
	})
}

func TestOnlyALoadThatWouldGainDemandsAnything(t *testing.T) {
	for name, c := range map[string]struct {
		waits []delay.Cause
		still time.Duration
		want  demand
	}{
		"running":                      {want: rest},
		"one of two calls lacks input": {waits: []delay.Cause{delay.Input}, want: rest},
		"both lack input":              {waits: []delay.Cause{delay.Input, delay.Input}},
		"one lacks memory":             {waits: []delay.Cause{delay.Memory}, want: finish},
		"and the other input":          {waits: []delay.Cause{delay.Memory, delay.Input}},
		"at the rate limit":            {waits: []delay.Cause{delay.RateLimit}},
		"stuck":                        {still: time.Second},
		"waiting for disks":            {waits: []delay.Cause{delay.Replicas}, still: time.Second, want: rest},
	} {
		synctest.Test(t, func(t *testing.T) {
			var ps pulses
			p := ps.of(1)
			p.delays.Run(t.Context(), 1)
			ctx, _ := p.delays.Run(t.Context(), 1)
			for _, cause := range c.waits {
				delay.Begin(ctx, cause)
			}
			assert.Equal(t, carryOn, ps.demand(), "%s, but no load", name)
			p.loadSteppedAt.Store(new(time.Now()))
			assert.Equal(t, carryOn, ps.demand(), "%s, but small", name)
			p.advance(largeJob)
			time.Sleep(c.still)
			assert.Equal(t, c.want, ps.demand(), name)
		})
	}
}

func TestARestingMigrationHasNotStalledWhileTheLoadMoves(t *testing.T) {
	var ps pulses
	ctx, _ := ps.of(1).delays.Run(t.Context(), 1)
	delay.Begin(ctx, delay.Loads)
	beat, _ := ps.heartbeat(ctx, 1)
	assert.Zero(t, beat)
	ps.of(2).advance(1)
	beat, _ = ps.heartbeat(ctx, 1)
	assert.NotZero(t, beat)
}

func TestRanks(t *testing.T) {
	of := func(kind plan.Kind, urgent bool) rank {
		return Order{Recipe: &plan.Recipe{Input: plan.AnyKind{Kind: kind}}, Batch: urgent}.rank()
	}
	pass := plan.CopyRows{Rewrites: new(plan.RewritePass)}
	assert.Equal(t, rankLoad, of(plan.ReadFiles{}, false))
	assert.Equal(t, rankLoad, of(plan.CopyRows{}, false))
	assert.Equal(t, rankMigration, of(plan.ScanIndexed{}, false))
	assert.Equal(t, rankMigration, of(pass, false))
	assert.Equal(t, unranked, of(pass, true), "loads wait for that pass")
	assert.Equal(t, unranked, of(plan.ReadFiles{}, true), "batches never stop coming")
	assert.Equal(t, unranked, of(plan.OnlyRead{}, false))
}
