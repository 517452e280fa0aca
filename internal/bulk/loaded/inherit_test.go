package loaded

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestAttemptsThatGetNoFurtherAreNoProgress(t *testing.T) {
	entries, progress := []int{3, 3, 1, 4}, 0
	err := History{Progress: func() { progress++ }}.PersistMoving(t.Context(), func(quiet History, step func()) error {
		for range entries[0] {
			quiet.progressed()
			step()
		}
		entries = entries[1:]
		if len(entries) > 0 {
			return fault.New(fault.Unavailable, "a shard is away")
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 4, progress)
}
