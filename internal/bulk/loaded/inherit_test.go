package loaded

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestAttemptsThatGetNoFurtherAreNoProgress(t *testing.T) {
	batches, progress := []int{3, 3, 1, 4}, 0
	err := History{Progress: func() { progress++ }}.PersistMoving(t.Context(), func(quiet History, step func()) error {
		for range batches[0] * digestsAtOnce {
			quiet.progressed()
			step()
		}
		batches = batches[1:]
		if len(batches) > 0 {
			return fault.New(fault.Unavailable, "a shard is away")
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 4, progress)
}
