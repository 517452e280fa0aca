package shard

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
)

// fileBytes counts whole files, of which the store's own figures count only the live parts.
func (r *rig) fileBytes() (total int64) {
	levels, err := r.db.SSTables()
	require.NoError(r.t, err)
	sizes := map[string]int64{}
	for _, table := range slices.Concat(levels...) {
		file, err := r.fs.Stat(r.pathOf(table))
		if errors.Is(err, fs.ErrNotExist) { // a compaction may have replaced it since the listing
			now, err := r.db.SSTables()
			require.NoError(r.t, err)
			if !slices.ContainsFunc(slices.Concat(now...), func(t pebble.SSTableInfo) bool { return t.FileNum == table.FileNum }) {
				return r.fileBytes()
			}
		}
		require.NoError(r.t, err)
		sizes[r.pathOf(table)] = file.Size()
	}
	for _, size := range sizes {
		total += size
	}
	return total
}

func TestDroppedIndexGivesBackAFileThatItShares(t *testing.T) {
	const large = unique + 1
	insert := func(r *rig) {
		var rows []Mutation
		for i := range 4000 {
			value := make([]byte, 1000)
			_, _ = rand.Read(value)
			rows = append(rows, Mutation{Op: Put, Key: fmt.Appendf(codec.AppendPrefix(nil, testShard, testTable, large), "%05d", i), Value: value})
		}
		r.write(append(rows, put("kept", "1"))...)
	}
	for name, fill := range map[string]func(*rig){
		"flushed": func(r *rig) {
			insert(r)
			require.NoError(r.t, r.db.Flush())
		},
		"compacted": func(r *rig) {
			insert(r)
			require.NoError(r.t, r.compact(t.Context(), dataSpan(testShard)))
		},
		"copied": func(r *rig) {
			small := r.claim(false)
			r.stage(small, map[string]string{"kept": "1"})
			r.prepare(small)
			r.publish(small)
			r.end(small, true)
			r.index = large
			r.importRandom(50_000)
			snapshot, err := r.Snapshot(testShard)
			require.NoError(r.t, err)
			var stream bytes.Buffer
			require.NoError(r.t, errors.Join(snapshot.Write(&stream), snapshot.Close()))
			copied, err := r.Receive(testShard, uint64(len(r.log)), &stream)
			require.NoError(r.t, err)
			require.NoError(r.t, errors.Join(copied.Install(), copied.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			fill(r)
			require.NoError(t, r.compact(t.Context(), allState()))
			full := r.fileBytes()
			r.do(Command{Collect: &Collect{Safe: r.now(), Drop: []Index{{testTable, large}}}})
			require.NoError(t, r.Reclaim(t.Context()))
			require.Less(t, r.fileBytes(), full/20)
			r.crash()
			r.sees(r.snapshot(), "kept=1")
		})
	}
}

func TestSmallDeadPartsGoIfTheyAreMuchOfTheStore(t *testing.T) {
	r := newRig(t)
	noise := make([]byte, reclaimFloor/8)
	_, _ = rand.Read(noise)
	r.write(put("kept", "1"), Mutation{
		Op: Put, Key: codec.AppendPrefix(nil, testShard, testTable, unique-1), Value: noise,
	})
	require.NoError(t, errors.Join(r.compact(t.Context(), dataSpan(testShard)), r.compact(t.Context(), allState())))
	full := r.fileBytes()
	r.do(Command{Collect: &Collect{Safe: r.now(), Drop: []Index{{testTable, unique - 1}}}})
	require.NoError(t, r.Reclaim(t.Context()))
	require.Less(t, r.fileBytes(), full/10)
}

func TestStoreOpensThoughTheFirstPageOfEachRunIsDamaged(t *testing.T) {
	r := newRig(t)
	r.write(put("kept", "1"))
	for r.index = unique + 1; r.index <= unique+2; r.index++ {
		r.importRandom(5000)
	}
	require.NoError(t, r.Sync())
	levels, err := r.db.SSTables()
	require.NoError(t, err)
	runs := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return table.Size < 100<<10 })
	require.Len(t, runs, 2)
	for _, table := range runs {
		f, err := r.fs.OpenReadWrite(r.pathOf(table), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = f.WriteAt([]byte(strings.Repeat("x", 8)), 1000)
		require.NoError(t, errors.Join(err, f.Sync(), f.Close()))
	}
	r.crash()
	require.Positive(t, r.damage.Load(), "nobody need read the runs for the damage to be known")
	r.sees(r.snapshot(), "kept=1")
	require.Len(t, r.shard(testShard).runs, 2)
}
