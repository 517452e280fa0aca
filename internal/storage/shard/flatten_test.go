package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

// Collection goes from shard to shard, so each flush overlaps only the last.
func TestFlushesThatOverlapInAChainAreNotLeftAsSublevels(t *testing.T) {
	for name, c := range map[string]struct {
		span    func(shard int) Span
		reclaim bool
	}{
		"data":  {dataSpan, true},
		"state": {stateSpan, true},
		"runs":  {func(shard int) Span { return dataSpan(shard).packed() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for shard := range 2 * maxSublevels {
				for _, key := range [][]byte{c.span(shard).Lo, c.span(shard + 1).Lo} {
					require.NoError(t, r.db.Set(mvcc.Bare(key), nil, nil))
				}
				require.NoError(t, r.db.Flush())
			}
			if c.reclaim {
				require.NoError(t, r.Reclaim(t.Context()))
			}
			require.LessOrEqual(t, r.Metrics().ReadAmp(), 3)
		})
	}
}

// runKey is in the packed area of the first shard's first index.
func runKey(run int) []byte {
	key := append([]byte(mvcc.PackedStart), make([]byte, mvcc.RunKeyLen-len(mvcc.PackedStart))...)
	key[len(key)-1] = byte(run)
	return mvcc.Bare(key)
}

// chainRuns flushes files that each reach from one run to the next, as those of batches do.
func (r *rig) chainRuns(t *testing.T, first int) {
	for run := first; run < first+2*maxSublevels; run++ {
		require.NoError(t, r.db.Set(runKey(run), nil, nil))
		require.NoError(t, r.db.Set(runKey(run+1), nil, nil))
		require.NoError(t, r.db.Flush())
	}
	require.Greater(t, r.Metrics().ReadAmp(), maxSublevels)
}

func TestFlatteningAChainRewritesNoOldLoad(t *testing.T) {
	r, load := newRig(t), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(load)
	require.NoError(t, r.db.Set(runKey(1), load, nil))
	require.NoError(t, r.db.Compact(t.Context(), runKey(0), runKey(2), false))
	require.NoError(t, r.db.Set(runKey(0), nil, nil))
	require.NoError(t, r.db.Set(runKey(2), nil, nil))
	require.NoError(t, r.db.Flush())
	r.chainRuns(t, 3)

	before := r.Metrics().Total().TableBytesCompacted
	require.NoError(t, r.flatten(t.Context()))
	require.LessOrEqual(t, r.Metrics().ReadAmp(), 3)
	require.Less(t, r.Metrics().Total().TableBytesCompacted-before, uint64(len(load)/10))
}

func TestAChainWaitsForRoom(t *testing.T) {
	r := newRig(t)
	r.chainRuns(t, 0)
	ample := r.room
	r.room = func() (uint64, error) { return 0, nil }
	require.NoError(t, r.flatten(t.Context()))
	require.Greater(t, r.Metrics().ReadAmp(), maxSublevels)

	r.room = ample
	require.NoError(t, r.flatten(t.Context()))
	require.LessOrEqual(t, r.Metrics().ReadAmp(), 3)
}
