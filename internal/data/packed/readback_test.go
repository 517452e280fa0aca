package packed

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

const testEntries = 20000

var testTarget = Target{
	Prefix: codec.AppendPrefix(nil, 3, 7, 2), Version: mvcc.At(5, 0), File: 1, Filtered: true,
	Layout: columns.Layout{Key: []columns.Field{columns.Rest}, Payload: []columns.Field{columns.Rest}},
}

// writeRun lets spoil at the writer before it closes.
func writeRun(t *testing.T, spoil func(*Writer)) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "run.sst"))
	require.NoError(t, err)
	fillRun(t, NewWriter(file, testTarget), spoil)
	return file.Name()
}

func fillRun(t *testing.T, w *Writer, spoil func(*Writer)) {
	for i := range testEntries {
		require.NoError(t, w.Add(fmt.Appendf(nil, "key%05d", i), fmt.Append(nil, i)))
	}
	spoil(w)
	require.NoError(t, w.Close())
}

func readBack(path string) (entries int, run *Run, hash [16]byte, err error) {
	run, hash, err = ReadBack(File{Path: path}, func(*Run) (columns.Layout, error) { return testTarget.Layout, nil }, func(batch *columns.Batch) error {
		entries += batch.Len
		return nil
	})
	return entries, run, hash, err
}

func TestRunIsReadBackWithItsHash(t *testing.T) {
	path := writeRun(t, func(*Writer) {})
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	entries, run, hash, err := readBack(path)
	require.NoError(t, err)
	require.Equal(t, testEntries, entries)
	require.Equal(t, xxh3.Hash128(data).Bytes(), hash)
	require.Equal(t, []any{testTarget.Prefix, testTarget.Version, "key00000", "key19999"}, []any{run.Prefix(), run.Version(), string(run.First), string(run.Last)})

	data[len(data)/8] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, _, _, err = readBack(path)
	require.True(t, fault.Is(err, fault.Corrupt), err)
}

func TestRunThatWouldMisleadAReaderIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Writer) error{
		"a range deletion": func(w *Writer) error {
			return w.sst.(*sstable.Writer).DeleteRange(mvcc.Bare([]byte("a")), mvcc.Bare([]byte("z")))
		},
		"a key out of order":        func(w *Writer) error { return w.Add([]byte("key19999"), nil) },
		"a narrow head":             func(w *Writer) error { w.run.First = []byte("key1"); return nil },
		"a filter that lacks a key": func(w *Writer) error { w.hashes[len(w.hashes)/2]++; return nil },
		"a misplaced page": func(w *Writer) error {
			w.page.Add([]byte("key3"), nil)
			w.run.Entries++
			w.bare = append(w.bare, 0)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, _, _, err := readBack(writeRun(t, func(w *Writer) { require.NoError(t, spoil(w)) }))
			require.True(t, fault.Is(err, fault.Corrupt), err)
		})
	}
}

type inMemoryFile struct{ bytes.Buffer }

func (*inMemoryFile) Close() error { return nil }

func TestAnInlineRunIsReadBackLikeItsSST(t *testing.T) {
	write := func(spoil func(*Writer)) (Inline, [16]byte, error) {
		var file inMemoryFile
		fillRun(t, NewInlineWriter(&file, testTarget), spoil)
		layout := func(*Run) (columns.Layout, error) { return testTarget.Layout, nil }
		_, hash, err := ReadBack(File{Content: file.Bytes()}, layout, func(*columns.Batch) error { return nil })
		return file.Bytes(), hash, err
	}
	inline, hash, err := write(func(*Writer) {})
	require.NoError(t, err)
	require.Equal(t, xxh3.Hash128(inline).Bytes(), hash)
	want, err := os.ReadFile(writeRun(t, func(*Writer) {}))
	require.NoError(t, err)
	got, err := inline.SST()
	require.NoError(t, err)
	require.Equal(t, want, got)

	for name, spoil := range map[string]func(*Writer){
		"a narrow head":   func(w *Writer) { w.run.First = []byte("key1") },
		"an empty filter": func(w *Writer) { clear(w.filters[1].value) },
		"a record twice":  func(w *Writer) { w.filters = append(w.filters, w.filters[1]) },
	} {
		_, _, err := write(spoil)
		require.True(t, fault.Is(err, fault.Corrupt), "%s: %v", name, err)
	}
}

func TestStoredKeysAreStable(t *testing.T) {
	run := Run{id: newRunID(testTarget.Prefix, testTarget.Version, 1), First: []byte("a"), Last: []byte("b"), Entries: 9, Erased: 1}
	key, value, err := run.head()
	require.NoError(t, err)
	require.Equal(t, "ff0200030000000700000002000000000050000000000001"+"6800 a401416102416203090401", fmt.Sprintf("%x %x", key, value))
}
