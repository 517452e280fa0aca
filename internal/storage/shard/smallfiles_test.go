package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

const manyIndexes = fewIndexes + 10

// batchIntoAll gives each of many indexes an entry through the memtable.
func (r *rig) batchIntoAll(name string) { r.batchInto(testTable, manyIndexes, name) }

func (r *rig) batchInto(table schema.TableID, indexes schema.IndexID, name string) {
	load := r.claim(false)
	load.Job, load.Table, load.Shared, load.Inline = uint64(r.revision), table, true, true
	for index := range indexes {
		var file inMemoryFile
		w := packed.NewInlineWriter(&file, packed.Target{Prefix: codec.AppendPrefix(nil, testShard, table, index), Version: load.Version})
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
		path := r.newRunFiles(s).find(s.runsOf(string(codec.AppendPrefix(nil, testShard, testTable, large)))[0])
		require.NotEmpty(t, path)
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

func TestDamageToAPoolHidesOnlyItsOwnTable(t *testing.T) {
	const tables, indexes = 75, 7
	r := newRig(t)
	for table := range schema.TableID(tables) {
		r.batchInto(1+table, indexes, "a")
	}
	require.NoError(t, r.Reclaim(t.Context()))
	require.NoError(t, r.db.Flush())
	require.Less(t, r.fileCount(), 2*tables)
	bounds := IndexSpan(testShard, testTable, 3).packed().stored()
	levels, err := r.db.SSTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))
	require.NoError(t, errors.Join(err, r.Close()))
	file, err := r.fs.OpenReadWrite(r.pathOf(slices.Concat(levels...)[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 40)
	require.NoError(t, errors.Join(err, file.Close()))

	r.open()
	for table := range schema.TableID(tables) {
		for index := range schema.IndexID(indexes) {
			got, err := r.scan(Read{Snapshot: r.snapshot(), Spans: []Span{IndexSpan(testShard, 1+table, index)}})
			if 1+table == testTable {
				require.Error(t, err)
			} else {
				require.NoError(t, err)
				require.Equal(t, []string{"a=loaded"}, got)
			}
		}
	}
}
