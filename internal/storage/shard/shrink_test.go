package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

// The widest spacing leaves pages with exactly one entry that is not masked.
func TestShrinkingInPlaceKeepsEveryEntryThatIsNotMasked(t *testing.T) {
	const rows = 24_000
	for _, keepEvery := range []int{3, 100, 3000} {
		r := newRig(t)
		r.importRandom(rows)
		var deleted []string
		for i := range rows {
			if i%keepEvery != 0 {
				deleted = append(deleted, fmt.Sprintf("%06d", i))
			}
		}
		r.removeAll(deleted...)
		r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })
		before, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
		require.NoError(t, err)
		require.Len(t, before, rows/keepEvery)
		masked := r.runs()
		require.True(t, masked[0].Masks.Pending())

		shrink := r.survey(r.shard(testShard), string(masked[0].Prefix())).newRewrite(masked, nil)
		require.NoError(t, shrink.shrinkInPlace(t.Context()))

		require.False(t, r.runs()[0].Masks.Pending())
		after, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
		require.NoError(t, err)
		require.Equal(t, before, after)
	}
}

func TestShrinkingInPlaceDeletesThePagesThatCollectionHasWhollyMasked(t *testing.T) {
	l := newLongRun(t)
	var deletions []Mutation
	for _, name := range l.names[:fewPages*columns.BatchLen+1] {
		deletions = append(deletions, del(name, ""))
		delete(l.entries, name)
	}
	l.write(deletions...)
	l.collectAll(l.now())
	records := l.count(wholeIndex()[0].packed())
	shrink := l.rewrites(func(s Stack) Rewrites { return Rewrites{Shrink: withMasks(s)} })[0]
	require.NoError(t, shrink.shrinkInPlace(t.Context()))
	require.Equal(t, records-2*fewPages-1, l.count(wholeIndex()[0].packed()), "those pages, and all masks")
	_, err := l.pass()
	require.NoError(t, err)
}
