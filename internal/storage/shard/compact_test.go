package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScatteredDeletionsLeaveNoCopiesOfPages(t *testing.T) {
	const rows = 20000
	r := newRig(t)
	r.importRandom(rows)
	full := r.diskUsage()
	var deletions []Mutation
	for i := 0; i < rows; i += 250 {
		deletions = append(deletions, del(fmt.Sprintf("%06d", i), ""))
	}
	r.write(deletions...)
	r.collectAll(r.now())
	require.NoError(t, r.db.Flush())
	require.Greater(t, r.diskUsage(), full*3/2)

	r.crash() // what was counted in memory is gone
	require.NoError(t, r.Reclaim(t.Context()))
	require.Less(t, r.diskUsage(), full*21/20)
	left, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	require.Len(t, left, rows-len(deletions))
}

func TestCollectionRewritesNoFileOfALargeRunUntilItsMasksAreDue(t *testing.T) {
	const below, nights = 2 * smallLoad, 2
	r, now := newRig(t), time.Unix(1e9, 0)
	for night := range nights {
		r.linkKeys(below, below, func(n int) bool { return n%nights == night })
	}
	var deletions []Mutation
	for n := 0; n < below; n += 251 {
		deletions = append(deletions, del(fmt.Sprintf("%07d", n), ""))
	}
	r.write(deletions...)
	r.Machine.now = func() time.Time { return now }
	r.collectAll(r.now())
	require.NoError(t, r.compactDeleted(t.Context()))
	written := r.Metrics().Total()
	require.Less(t, written.TableBytesCompacted, r.diskUsage()/10)

	r.crash()
	r.Machine.now, r.eraseAfter = func() time.Time { return now }, func() time.Duration { return time.Hour }
	for _, masked := range []int{nights, 0} {
		r.rewriteRuns(PickRewrites)
		require.Len(t, withMasks(Stack{Settled: r.runs()}), masked)
		left, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
		require.NoError(t, err)
		require.Len(t, left, below-len(deletions))
		now = now.Add(time.Hour)
	}
}

func TestReclaimLeavesLoadsAlone(t *testing.T) {
	r := newRig(t)
	r.importRandom(20000)
	r.write(del("000007", ""))
	r.collectAll(r.now())
	require.NoError(t, r.db.Flush())
	require.NoError(t, r.Reclaim(t.Context()))
	compactions := r.Metrics().Compact
	// Pebble drops the tombstones in the shard's own state by itself, sooner or later.
	require.Zero(t, compactions.Count-compactions.TombstoneDensityCount)
}

func TestWhileBatchesComeSpaceIsReclaimedSeldomButSurely(t *testing.T) {
	for name, ends := range map[string]bool{"the batches end": true, "they go on": false} {
		t.Run(name, func(t *testing.T) {
			r, now := newRig(t), time.Unix(1e9, 0)
			r.Machine.now = func() time.Time { return now }
			r.importRandom(20000)
			require.NoError(t, r.ReclaimUnlessBusy(t.Context()))
			full, flushes := r.fileBytes(), r.flusher.begun.Load()
			r.do(Command{Collect: &Collect{Safe: r.now(), Drop: []Index{{testTable, unique}}}})
			r.inflow.seen.Store(true)
			require.NoError(t, r.ReclaimUnlessBusy(t.Context()))
			require.Equal(t, flushes, r.flusher.begun.Load())
			if !ends {
				now = now.Add(busyReclaimEvery)
				r.inflow.seen.Store(true)
			}
			require.NoError(t, r.ReclaimUnlessBusy(t.Context()))
			require.Less(t, r.fileBytes(), full/10)
		})
	}
}
