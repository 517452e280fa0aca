package lake

import (
	"maps"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/source/flaky"
)

func requireReadOrExplained(t *testing.T, table Table, err error) {
	if err != nil {
		require.NotEqual(t, fault.Internal, fault.From(err).Kind, err)
	}
	for _, file := range table.Files {
		_, err := EntryOf(file)
		require.NoError(t, err)
	}
}

func FuzzDeltaCommit(f *testing.F) {
	flaky.RefuseS3(f)
	f.Add(deltaHead)
	f.Add(`{"remove": {"path": "a"}} {"add": {"path": "a", "size": 1, "modificationTime": 1, "partitionValues": {"hub": "x"},
		"deletionVector": {"storageType": "i", "pathOrInlineDv": "wi5b=000010000siXQKl0rr91000f55c8Xg0@@D72lkbi5=-{L", "sizeInBytes": 40, "cardinality": 6}}}`)
	f.Add(`{"protocol": {"minReaderVersion": 2}} {"metaData": {"format": {"provider": "parquet"}, "configuration": {"delta.columnMapping.mode": "id"},
		"schemaString": "{\"fields\": [{\"name\": \"m\", \"type\": {\"type\": \"array\", \"elementType\": \"long\"}}]}"}}`)
	f.Fuzz(func(t *testing.T, commit string) {
		table, err := open(t, unorderedDelta, map[string]string{"a": "x", commitFile(0): deltaHead + `{"add": {"path": "a"}}`, commitFile(1): commit})
		requireReadOrExplained(t, table, err)
	})
}

func FuzzIcebergFile(f *testing.F) {
	flaky.RefuseS3(f)
	sound := icebergOf(f, 0, icebergFile{name: "a"}, icebergFile{name: "d", deletesFrom: "b", partition: 1})
	names := slices.Sorted(maps.Keys(sound))
	for i, name := range names {
		f.Add(uint8(i), sound[name])
	}
	f.Fuzz(func(t *testing.T, which uint8, content string) {
		files := maps.Clone(sound)
		files[names[int(which)%len(names)]] = content
		table, err := open(t, Iceberg, files)
		requireReadOrExplained(t, table, err)
	})
}

// FuzzDeletionVector needs no checksum to hold, since one that is in the log has none.
func FuzzDeletionVector(f *testing.F) {
	positions := roaring64.BitmapOf(1, 5, 9, 1<<33)
	for range 2 {
		portable, err := positions.ToBytes()
		require.NoError(f, err)
		f.Add(portable, uint16(positions.GetCardinality()))
		positions.AddRange(70_000, 70_100)
		positions.RunOptimize()
	}
	f.Fuzz(func(t *testing.T, portable []byte, count uint16) {
		entry := Entry{Deletions: []Deletion{{Inline: append([]byte(vectorMagic), portable...), Count: uint64(count)}}}
		if deleted, err := entry.Deleted(t.Context(), nil, source.New(source.Config{}).NewLease(), 0); err == nil {
			found := slices.DeleteFunc(deleted.ToArray(), func(at uint64) bool { return !deleted.Contains(at) })
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(found))), int(count))
		}
	})
}
