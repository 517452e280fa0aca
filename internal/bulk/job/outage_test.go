package job

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"bulkhead/internal/base/deadline"
)

func TestTheJobsOfANodeShareTheirProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs, rounds = 100, 20
		ctx, cancel := context.WithTimeout(t.Context(), rounds*deadline.Probe)
		defer cancel()
		var shared probes
		var made atomic.Int64
		var running sync.WaitGroup
		for range jobs {
			time.Sleep(time.Millisecond)
			running.Go(func() {
				for shared.awaitDue(ctx) {
					made.Add(1)
					if last := shared.passedAt.Swap(new(time.Now())); last != nil {
						assert.LessOrEqual(t, time.Since(*last), deadline.Probe)
					}
				}
			})
		}
		running.Wait()
		assert.InDelta(t, 2*rounds, made.Load(), rounds)
	})
}
