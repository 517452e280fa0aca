package migrate

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/fence"
)

func TestThinnedBoundsMakeEvenRanges(t *testing.T) {
	bounds := bytes.Fields([]byte("1 2 3 4 5 6 7"))
	for ranges, want := range map[int]string{1: "", 4: "246", 8: "1234567", 9: "1234567"} {
		require.Equal(t, want, string(bytes.Join(thinned(bounds, ranges), nil)))
	}
	require.Empty(t, thinned(nil, maxRanges))
}

func TestAQuickSliceGrowsOnlyAsFarAsMemoryAllows(t *testing.T) {
	const nodes, memory = 400, 400 << 30
	at := &fence.Build{Ranges: maxRanges, Done: 1, Took: 7 * time.Second}
	width := func(indexBytes int64) int {
		return sliceWidth(at, leastSliceTime(nodes, 8*nodes), rangesThatFit(indexBytes, memory))
	}
	require.Equal(t, 3, width(memory/8))
	require.Equal(t, 2, width(memory/3))
	require.Equal(t, 1, width(memory))
}
