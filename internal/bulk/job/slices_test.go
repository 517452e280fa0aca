package job

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"

	"bulkhead/internal/cluster/catalog/fence"
)

func TestThinnedBoundsMakeEvenRanges(t *testing.T) {
	bounds := bytes.Fields([]byte("1 2 3 4 5 6 7"))
	for ranges, want := range map[int]string{1: "", 4: "246", 8: "1234567", 9: "1234567"} {
		require.Equal(t, want, string(bytes.Join(thinned(bounds, ranges), nil)))
	}
	require.Empty(t, thinned(nil, maxRanges))
}

func TestASliceThatStandsStillDoesNotKeepItsJobAlive(t *testing.T) {
	job, slice := newProgress(catalog.Job{}, 0), newProgress(catalog.Job{}, 0)
	job.within(0.5, 0.75)
	job.continueFrom(10, 1000)
	slice.enter(phaseBuild)
	slice.show(20, 0)
	slice.reach(0.5)
	slice.finish(3)
	job.adopt(slice)
	require.Equal(t, phaseBuild, job.now().Phase)
	shown := job.now()
	require.Equal(t, catalog.Progress{Phase: phaseBuild, Mark: 1, Furthest: 13, Fraction: 0.625, Rows: 1020}, shown)
	job.adopt(slice)
	require.Equal(t, shown, job.now())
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
