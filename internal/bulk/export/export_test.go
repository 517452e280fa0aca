package export

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Two attempts at a shard write files of the same names, and may get the rows in other batches.
func TestAFileEndsAtTheSameRowHoweverTheRowsAreBatched(t *testing.T) {
	definition, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}},
		{Name: "blob", Type: schema.Type{Kind: schema.Binary, Length: 1 << 16}},
	}, []string{"id"})
	require.NoError(t, err)
	table, blob := codec.New(definition.WithShards(1)), make([]byte, 20_000)
	const rows = fileBytes/20_000 + 100
	rowsOfFiles := func(batchLen int) map[string]int64 {
		root := t.TempDir()
		place, err := source.New(source.Config{FileRoot: root}).Place("file://" + root)
		require.NoError(t, err)
		spool, err := source.NewSpool(t.TempDir(), func(uint64) {})
		require.NoError(t, err)
		defer spool.Close()
		w := NewWriter(Spec{Format: format.Parquet, Compression: "snappy"}, table, 0, place, spool)
		batcher := table.NewBatcher(func(rows *columns.Batch) error { return w.Add(t.Context(), rows) })
		for id := range rows {
			key, payload := table.AppendRow(nil, nil, []codec.Value{{Int: int64(id)}, {Bytes: blob}})
			require.NoError(t, batcher.Add(key[codec.PrefixLen:], payload))
			if id%batchLen == 0 || id == rows-1 {
				require.NoError(t, batcher.Flush())
			}
		}
		_, err = w.Finish(t.Context(), true)
		require.NoError(t, err)
		return countRows(t, root)
	}
	byRow := rowsOfFiles(1)
	counts := slices.Collect(maps.Values(byRow))
	require.Len(t, counts, 2)
	require.EqualValues(t, rows, counts[0]+counts[1])
	require.Equal(t, byRow, rowsOfFiles(5))
	require.Equal(t, byRow, rowsOfFiles(6))
}

func countRows(t *testing.T, folder string) map[string]int64 {
	entries, err := os.ReadDir(folder)
	require.NoError(t, err)
	counts := map[string]int64{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(folder, entry.Name()))
		require.NoError(t, err)
		file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		counts[entry.Name()] = file.NumRows()
	}
	return counts
}
