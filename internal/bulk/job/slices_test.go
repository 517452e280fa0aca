package job

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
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
	require.Equal(t, phaseBuild, job.adopt(slice))
	shown := job.now()
	require.Equal(t, catalog.Progress{Phase: phaseBuild, Mark: 1, Furthest: 13, Fraction: 0.625, Rows: 1020}, shown)
	job.adopt(slice)
	require.Equal(t, shown, job.now())
}
