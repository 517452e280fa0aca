package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

// importBatch adds two keys, so that its run overlaps that of every other batch.
func (r *rig) importBatch(n int) {
	r.importAll(map[string]string{fmt.Sprintf("a%03d", n): "1", fmt.Sprintf("z%03d", n): "1"})
}

func (r *rig) requireEntries(s mvcc.Snapshot, want int) {
	all, err := r.scan(Read{Snapshot: s, Spans: wholeIndex()})
	require.NoError(r.t, err)
	require.Len(r.t, all, want)
}

func TestSmallMergesIngestNothingAndOutlastACrash(t *testing.T) {
	r := newRig(t)
	var snapshots []mvcc.Snapshot
	for n := range 5 * maxRecentLanes {
		r.importBatch(n)
		snapshots = append(snapshots, r.snapshot())
		ingests := r.Metrics().Ingest.Count
		require.NoError(t, r.MergeSmallRuns(t.Context()))
		require.Equal(t, ingests, r.Metrics().Ingest.Count)
		require.LessOrEqual(t, depth(r.runs()), maxRecentLanes)
		if n%maxRecentLanes == 0 {
			r.crash()
			r.replay()
		}
		for later := 1; later <= n; later += 7 {
			require.Error(t, r.prewrite(snapshots[0], put(fmt.Sprintf("z%03d", later), "2")), "no filter hides the key")
		}
	}
	for n, s := range snapshots {
		r.requireEntries(s, 2*(n+1))
	}
}

func TestASmallMergeLeavesTheRunsOfALongOneAlone(t *testing.T) {
	r := newRig(t)
	for n := range fanIn {
		r.importBatch(n)
	}
	long := r.rewrites(mergeRecent)[0]
	long.slice = 1
	between := 0
	long.between = func() {
		for range maxRecentLanes {
			between++
			r.importBatch(fanIn + between)
		}
		o := r.survey(long.state, string(long.due[0].Prefix()))
		require.NoError(t, o.mergeSmall(t.Context(), append(long.due, long.made...)))
	}
	require.NoError(t, long.run(t.Context()))
	require.Positive(t, between)
	require.LessOrEqual(t, depth(r.runs()), maxRecentLanes)
	require.EqualValues(t, 2*(fanIn+between), entries(r.runs()))
	r.requireEntries(r.snapshot(), 2*(fanIn+between))
}
