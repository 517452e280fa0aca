package yield

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// running returns the part of a second that bulk work runs for, while timers are late by so much.
func running(t *testing.T, gate *Gate, late time.Duration, statements bool) float64 {
	t.Helper()
	const step = 100 * time.Microsecond
	var ran time.Duration
	ctx := gate.Enter(t.Context())
	for range time.Second / round {
		if late > 0 {
			gate.duty.adjust(late) // the fake clock's own timers are punctual
		}
		for began := time.Now(); time.Since(began) < round; ran += step {
			if statements {
				gate.Statement()
			}
			assert.NoError(t, Pause(ctx))
			time.Sleep(step)
		}
	}
	return ran.Seconds()
}

func TestBulkWorkRestsWhileTimersAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		assert.InDelta(t, 1, running(t, gate, 0, true), 0.01)
		running(t, gate, 4*tooLate, true)
		assert.InDelta(t, 0.57, running(t, gate, time.Second, true), 0.03, "it never stops")
		for range 3 {
			running(t, gate, 0, true)
		}
		assert.InDelta(t, 1, running(t, gate, 0, true), 0.01, "it recovers")

		time.Sleep(time.Minute)
		assert.False(t, gate.duty.sampling.Load(), "an idle node has no timer")
		assert.InDelta(t, 1, running(t, gate, time.Second, false), 0.01, "alone, it never rests")
	})
}
