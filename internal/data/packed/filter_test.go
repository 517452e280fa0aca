package packed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

func TestOnlyDenseStretchesHaveEmptyFilters(t *testing.T) {
	const shards, pagesOfStretch = 10, 20
	target := testTarget
	target.Layout, target.Shards = columns.Layout{Key: []columns.Field{columns.Number}}, shards
	file, err := os.Create(filepath.Join(t.TempDir(), "run.sst"))
	require.NoError(t, err)
	w, next, sparse := NewWriter(file, target), int64(0), map[string]bool{}
	for _, step := range []int64{shards, 3 * shards, 1, 1e6, shards} {
		for range pagesOfStretch {
			var batch columns.Batch
			batch.Reset(target.Layout, columns.BatchLen)
			for i := range batch.Len {
				next += step
				batch.Columns[0].Numbers = append(batch.Columns[0].Numbers, next)
				sparse[string(columns.AppendEntry(nil, batch.Key(), i))] = step > 2*shards
			}
			require.NoError(t, w.AddBatch(&batch))
		}
	}
	require.NoError(t, w.Close())
	_, _, err = ReadBack(File{Path: file.Name()}, func(*Run) (columns.Layout, error) { return target.Layout, nil }, func(*columns.Batch) error { return nil })
	require.NoError(t, err)

	sst, err := openHashed(File{Path: file.Name()})
	require.NoError(t, err)
	defer sst.Close()
	empty, last := 0, []byte(nil)
	for {
		filter, bound, err := sst.nextFilter(&w.run.id)
		if require.NoError(t, err); bound == nil {
			break
		}
		require.Equal(t, sparse[string(bound)], len(filter) > 0)
		if last = append(last[:0], bound...); len(filter) == 0 {
			empty++
		}
	}
	require.Equal(t, 3, empty)
	require.Equal(t, w.run.Last, last)
}
