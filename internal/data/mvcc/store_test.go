package mvcc

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// randomKey draws from few bytes, so that keys repeat, extend each other and look like suffixes.
func randomKey(r *rand.Rand) []byte {
	key := make([]byte, 1+r.IntN(6))
	for i := range key {
		key[i] = []byte{0, 1, suffixLen, 0xFF}[r.IntN(4)]
	}
	if r.IntN(4) == 0 {
		return Bare(key)
	}
	return AppendVersion(key, []Timestamp{0, 1, At(7, 0), At(7, 9), Timestamp(r.Uint64()), math.MaxUint64}[r.IntN(6)])
}

func TestKeysSortByUserKeyThenNewestFirst(t *testing.T) {
	ordered := [][]byte{
		Bare([]byte("a")), AppendVersion([]byte("a"), At(9, 1)), AppendVersion([]byte("a"), At(9, 0)), AppendVersion([]byte("a"), 0),
		Bare([]byte("a\x00")), AppendVersion([]byte("a\x00"), At(9, 1)), Bare([]byte("b")),
	}
	require.True(t, slices.IsSortedFunc(ordered, Comparer.Compare))
	key, version := Decode(ordered[5])
	require.Equal(t, "a\x00", string(key))
	require.Equal(t, At(9, 1), version)
}

func TestSeparatorsLieBetweenTheirKeys(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		a, b := randomKey(r), randomKey(r)
		require.LessOrEqual(t, compare(a, successor(nil, a)), 0)
		if compare(a, b) < 0 {
			between := separator([]byte("kept"), a, b)[len("kept"):]
			require.True(t, compare(a, between) <= 0 && compare(between, b) < 0, "%x, %x, %x", a, between, b)
		}
	}
}

func writeSST(t *testing.T, keys [][]byte) string {
	path := filepath.Join(t.TempDir(), "keys.sst")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	options := WriterOptions()
	options.BlockSize = 512
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	for _, key := range keys {
		require.NoError(t, w.Set(key, key))
	}
	require.NoError(t, w.Close())
	return path
}

func sortedKeys(set map[string]bool) (keys [][]byte) {
	for key := range set {
		keys = append(keys, []byte(key))
	}
	slices.SortFunc(keys, compare)
	return keys
}

func TestStoreAgreesWithASortedList(t *testing.T) {
	db, err := pebble.Open(t.TempDir(), StoreOptions(16<<20))
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	r := rand.New(rand.NewPCG(2, 2))
	all := map[string]bool{}
	for round := range 6 {
		batch := map[string]bool{}
		for range 3000 {
			batch[string(randomKey(r))] = true
		}
		maps.Copy(all, batch)
		if round%2 == 0 {
			require.NoError(t, db.Ingest(t.Context(), []string{writeSST(t, sortedKeys(batch))}))
		} else {
			for key := range batch {
				require.NoError(t, db.Set([]byte(key), []byte(key), pebble.NoSync))
			}
			require.NoError(t, db.Flush())
		}
		if round == 3 {
			require.NoError(t, db.Compact(t.Context(), Bare(nil), Bare(bytes.Repeat([]byte{0xFF}, 9)), false))
		}
		requireSeeks(t, db, sortedKeys(all), r)
	}
}

func requireSeeks(t *testing.T, db *pebble.DB, keys [][]byte, r *rand.Rand) {
	for range 1500 {
		lower, target := randomKey(r), randomKey(r)
		if compare(lower, target) > 0 {
			lower, target = target, lower
		}
		first, _ := slices.BinarySearchFunc(keys, lower, compare)
		at, _ := slices.BinarySearchFunc(keys, target, compare)
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UseL6Filters: true})
		require.NoError(t, err)
		expect := func(step string, valid bool, i int) {
			if valid != (i >= first && i < len(keys)) || valid && (!bytes.Equal(keys[i], it.Key()) || !bytes.Equal(keys[i], it.Value())) {
				require.Fail(t, fmt.Sprintf("%s from %x in [%x, ...) gave %v, %x", step, target, lower, valid, it.Key()))
			}
		}
		expect("SeekGE", it.SeekGE(target), at)
		expect("Next", it.Next(), at+1)
		expect("SeekLT", it.SeekLT(target), at-1)
		expect("Prev", it.Prev(), at-2)
		if at < len(keys) && !bytes.Equal(keys[at][:split(keys[at])], target[:split(target)]) {
			at = -1
		}
		expect("SeekPrefixGE", it.SeekPrefixGE(target), at)
		require.NoError(t, it.Close())
	}
}
