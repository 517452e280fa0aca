package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

const manyIndexes = fewIndexes + 10

// batchIntoAll gives each of many indexes an entry through the memtable.
func (r *rig) batchIntoAll(name string) {
	load := r.claim(false)
	load.Job, load.Shared, load.Inline = uint64(r.revision), true, true
	for index := range schema.IndexID(manyIndexes) {
		var file inMemoryFile
		w := packed.NewInlineWriter(&file, packed.Target{Prefix: codec.AppendPrefix(nil, testShard, testTable, index), Version: load.Version})
		require.NoError(r.t, w.Add([]byte(name), []byte("loaded")))
		require.NoError(r.t, w.Close())
		load.Files, load.Contents = append(load.Files, LoadFile{Index: index}), append(load.Contents, file.Bytes())
	}
	r.prepare(load)
	r.do(r.publishBatch(load))
}

func (r *rig) requireInAll(want ...string) {
	for index := range schema.IndexID(manyIndexes) {
		got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{IndexSpan(testShard, testTable, index)}})
		require.NoError(r.t, err)
		require.Equal(r.t, want, got)
	}
}

func (r *rig) fileCount() int { return int(r.Metrics().Total().TablesCount) }

func TestBatchesIntoManySmallIndexesMakeFewFiles(t *testing.T) {
	r := newRig(t)
	r.batchIntoAll("a")
	require.NoError(t, r.ReclaimUnlessBusy(t.Context()))
	require.NoError(t, r.db.Flush())
	require.Less(t, r.fileCount(), 10)

	r.batchIntoAll("b")
	require.NoError(t, r.Close())
	r.open()
	require.NoError(t, r.db.Flush())
	require.Less(t, r.fileCount(), 10, "after a start has flushed the log")
	r.requireInAll("a=loaded", "b=loaded")
}

func TestIngestedFilesOfSmallIndexesAreJoinedAroundALargeOne(t *testing.T) {
	const large = manyIndexes / 2
	r := newRig(t)
	load := r.claim(false)
	for r.index = range schema.IndexID(manyIndexes) {
		r.stageWith(load, func(add func(name, payload string)) {
			add("a", "loaded")
			for i := 0; r.index == large && i < smallLoad; i++ {
				add(fmt.Sprintf("b%05d", i), "loaded")
			}
		})
	}
	r.prepare(load)
	r.publish(load)
	r.end(load, true)
	require.GreaterOrEqual(t, r.fileCount(), manyIndexes)
	fileOfLarge := func() string {
		s := r.shard(testShard)
		iter, path := r.newRunFiles(s).find(s.runsOf(string(codec.AppendPrefix(nil, testShard, testTable, large)))[0])
		require.NotNil(t, iter)
		require.NoError(t, iter.Close())
		return path
	}
	entries := func() (all []string) {
		for index := range schema.IndexID(manyIndexes) {
			some, err := r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{IndexSpan(testShard, testTable, index)}})
			require.NoError(t, err)
			require.Contains(t, some, "a=loaded")
			all = append(all, some...)
		}
		return all
	}
	file, before := fileOfLarge(), entries()

	require.NoError(t, r.Reclaim(t.Context()))
	require.Less(t, r.fileCount(), 10)
	require.Equal(t, file, fileOfLarge())
	require.Equal(t, before, entries())
}
