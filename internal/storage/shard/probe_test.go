package shard

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// prepareKeys prepares the numbers that pick chooses, in files of up to perFile.
func (r *rig) prepareKeys(below, perFile int, pick func(n int) bool) *Load {
	load, file := r.claim(false), map[string]string{}
	for n := range below {
		if pick(n) {
			file[fmt.Sprintf("%07d", n)] = fmt.Sprint(uint64(n) * 0x9E3779B97F4A7C15)
		}
		if len(file) == perFile || n == below-1 && len(file) > 0 {
			r.stage(load, file)
			clear(file)
		}
	}
	r.prepare(load)
	return load
}

func (r *rig) linkKeys(below, perFile int, pick func(n int) bool) {
	load := r.prepareKeys(below, perFile, pick)
	r.publish(load)
	r.end(load, true)
}

// countReads counts the reads of table files from now on, but for those of Pebble's compactions, which begin at any time.
func (r *rig) countReads() *atomic.Int64 {
	var reads atomic.Int64
	r.onDisk.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && !strings.Contains(string(debug.Stack()), ".(*DB).runCompaction(") {
			reads.Add(1)
		}
		return nil
	}))
	return &reads
}

// The staged keys fill several chunks. The stored ones are plain, unflushed, and in runs with gaps between them.
func TestConflictCheckAcrossChunksAndGaps(t *testing.T) {
	const below = 400_000
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	stored := func(n int) bool { return n%4 == 0 || n%4 == 1 && n/50_000%2 == 1 || n%4 == 2 && n > 390_000 }
	r.linkKeys(below, below, func(n int) bool { return n%4 == 0 })
	r.unpackAll()
	r.linkKeys(below, 12_500, func(n int) bool { return stored(n) && n%4 == 1 })
	r.linkKeys(below, 1000, func(n int) bool { return stored(n) && n%4 == 2 })
	r.write(put("0200003", "x"))
	for _, fileGone := range []bool{false, true} {
		var want []string
		load := r.prepareKeys(below, below, func(n int) bool {
			shared := n == 200_003 || stored(n) && (random.IntN(500) == 0 || n%50_000 == 1 || n%50_000 == 49_997)
			if shared {
				want = append(want, fmt.Sprintf("%07d", n))
			}
			return shared || !stored(n)
		})
		if fileGone {
			r.shard(testShard).installs++ // a view from before this finds the files changed
			v, err := r.view(r.shard(testShard))
			require.NoError(t, err)
			r.shard(testShard).installs--
			found := &findings{limit: 1000}
			require.NoError(t, v.collisions(t.Context(), load, found))
			require.NoError(t, v.iter.Close())
			require.Len(t, found.keys, len(want))
		}
		require.Equal(t, want, r.conflicts(load))
		r.end(load, false)
	}
}

func TestSmallImportReadsFiltersAndNotPages(t *testing.T) {
	const below, nights = 400_000, 3
	r := newRig(t)
	for night := range nights {
		r.linkKeys(below, below, func(n int) bool { return n%4 == night })
	}
	load := r.prepareKeys(below, below, func(n int) bool { return n%1000 == 3 })
	r.crash() // for an empty cache
	reads := r.countReads()
	require.Empty(t, r.conflicts(load))
	const filters, others = below/4/8192 + 1, 12
	require.LessOrEqual(t, reads.Load(), int64(nights*(filters+others)))
	require.Positive(t, reads.Load())
}

func TestADeletedNightLoadsAgainWithoutALookupForEachKey(t *testing.T) {
	const below, nights = 40_000, 4
	r := newRig(t)
	for night := range nights {
		r.linkKeys(below, below, func(n int) bool { return n%nights == night })
	}
	var first []string
	for n := 0; n < below; n += nights {
		first = append(first, fmt.Sprintf("%07d", n))
	}
	deletion := r.claim(false)
	r.stageDeletions(deletion, first[1:]...)
	r.publishAll(deletion)
	r.write(put(first[1], "inserted"))
	r.importAll(map[string]string{first[2]: "imported", first[3]: "imported"})
	r.write(del(first[3], ""))

	again := r.prepareKeys(below, below, func(n int) bool { return n%nights == 0 })
	before := r.Metrics().BlockCache.Hits
	require.Equal(t, first[:3], r.conflicts(again))
	require.Less(t, r.Metrics().BlockCache.Hits-before, int64(len(first)/10))
}
