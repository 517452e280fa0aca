package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A reader keeps only the keys of a long page, and must find the rest again after other lanes have moved.
func TestLongEntriesOfOverlappingRunsComeBackWhole(t *testing.T) {
	r, all := newRig(t), map[string]string{}
	for night := range 4 {
		entries := map[string]string{}
		for i := range 2 * fewPages {
			name := fmt.Sprintf("%03d-%d", i, night)
			entries[name] = strings.Repeat(name, []int{1, 30_000, 40_000}[(i+night)%3])
		}
		r.importAll(entries)
		maps.Copy(all, entries)
	}
	check := func(step string) {
		var want []string
		for _, name := range slices.Sorted(maps.Keys(all)) {
			want = append(want, name+"="+all[name])
		}
		for _, reverse := range []bool{false, true} {
			got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex(), Reverse: reverse})
			require.NoError(t, err)
			require.True(t, slices.Equal(want, got), step)
			slices.Reverse(want)
		}
	}
	check("loaded")

	var deleted []string
	for i := range fewPages + 1 {
		deleted = append(deleted, fmt.Sprintf("%03d-0", i))
		delete(all, deleted[i])
	}
	load := r.claim(false)
	r.stageDeletions(load, deleted...)
	r.publishAll(load)
	r.collectAll(r.now())
	require.NoError(t, r.purge(t.Context(), r.shard(testShard)))
	check("purged")

	r.rewriteRuns(func(s Stack) Rewrites { return Rewrites{Merge: s.Settled[:3]} })
	require.Len(t, r.lanes(), 2)
	check("merged")
	r.unpackAll()
	check("unpacked")
}
