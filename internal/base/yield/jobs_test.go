package yield

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// workFor returns how long so much work takes.
func workFor(ctx context.Context, t *testing.T, work time.Duration) time.Duration {
	began := time.Now()
	for range work / time.Millisecond {
		time.Sleep(time.Millisecond)
		require.NoError(t, Pause(ctx))
	}
	return time.Since(began)
}

func TestOnlyAJobThatWorksKeepsTheNodeBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate()
		workFor(gate.Enter(t.Context()), t, time.Second)
		assert.False(t, JobsAtWork(gate.Enter(t.Context())), "after upkeep")

		workFor(gate.EnterJob(t.Context()), t, 10*time.Millisecond)
		time.Sleep(50 * time.Millisecond)
		assert.False(t, JobsAtWork(gate.Enter(t.Context())), "soon after a small job")

		workFor(Fork(gate.EnterJob(t.Context())), t, 10*time.Second)
		time.Sleep(longestEcho / 2)
		assert.True(t, JobsAtWork(gate.Enter(t.Context())), "between the steps of a large job")
		time.Sleep(longestEcho)
		assert.False(t, JobsAtWork(gate.Enter(t.Context())), "while it waits")
	})
}
