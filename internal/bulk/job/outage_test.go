package job

import (
	"context"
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
		shared := newLookout()
		var all []*Progress
		for range jobs {
			all = append(all, new(Progress))
			defer shared.cover(all[len(all)-1], true, nil)()
		}
		made := 0
		for last := time.Now(); shared.awaitDue(ctx); time.Sleep(probeRest) {
			assert.LessOrEqual(t, time.Since(last), deadline.Probe)
			last, made = time.Now(), made+1
		}
		assert.InDelta(t, rounds, made, 1)
		shared.tell(errOutage.Kind, errOutage.Message)
		for _, job := range all {
			assert.Equal(t, errOutage.Message, job.Now().OutageCause)
		}
	})
}
