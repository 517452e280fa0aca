package imports

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/worker"
)

func TestTheRateLimitSparesOnlyTheHeadsOfSummedFiles(t *testing.T) {
	isPaced := func(b source.Block) bool {
		b.Object.Size = 50_000
		calls := hashRequests(1, slices.Repeat([]source.Block{b}, 600))
		return slices.ContainsFunc(calls, func(call worker.HashRequest) bool { return call.Paced })
	}
	require.True(t, isPaced(source.Block{}))
	require.True(t, isPaced(source.Block{IsHead: true}))
	require.False(t, isPaced(source.Block{IsHead: true, Object: source.Object{Sum: 1}}))
}
