package unionfilter

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A key is its position among the hashes.
func keyAt(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }

func randomHashes(seed uint64, n int) []uint64 {
	random, hashes := rand.New(rand.NewPCG(seed, 0)), make([]uint64, n)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	return hashes
}

func encode(t *testing.T, label string, hashes []uint64, perSegment int) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, []byte(label), 1)
	for from := 0; from < len(hashes); from += perSegment {
		to := min(from+perSegment, len(hashes))
		require.NoError(t, w.Add(keyAt(to-1), hashes[from:to]))
	}
	require.NoError(t, w.Finish())
	return file.Bytes()
}

// ask asks a file for every nth hash.
func ask(t *testing.T, file []byte, hashes []uint64, nth int) (maybe, asked int, err error) {
	path := filepath.Join(t.TempDir(), "f")
	require.NoError(t, os.WriteFile(path, file, 0o600))
	f, err := Open(vfs.Default, path)
	if err != nil {
		return 0, 0, err
	}
	var some []uint64
	for i := 0; i < len(hashes); i += nth {
		some = append(some, hashes[i])
	}
	prober := f.NewProber()
	for batch := range slices.Chunk(some, 100_000) {
		found, err := prober.Ask(t.Context(), batch, func(i int) []byte { return keyAt((asked + i) * nth) })
		if maybe, asked = maybe+len(found), asked+len(batch); err != nil {
			return 0, 0, err
		}
	}
	return maybe, asked, nil
}

func TestEveryKeyPassesAndFewOthers(t *testing.T) {
	const n = 2*SegmentKeys + 5
	hashes := randomHashes(1, n)
	for i := range 200 { // a bucket that is longer than a word
		hashes[i] = hashes[0] + uint64(i)
	}
	file := encode(t, "a", hashes, SegmentKeys)
	require.Less(t, len(file)*8/n, 24, "bits for each key")
	for _, nth := range []int{1, 1000, 100_000} {
		maybe, asked, err := ask(t, file, hashes, nth)
		require.NoError(t, err)
		require.Equal(t, asked, maybe)
	}
	maybe, _, err := ask(t, file, randomHashes(2, n+100), 1)
	require.NoError(t, err)
	require.Less(t, maybe, n/40_000)
}

func TestAFilterNamesTheGroupsOfEachKey(t *testing.T) {
	const n = 200 * MaxGroups
	hashes := randomHashes(1, n)
	stored := append(slices.Clone(hashes), hashes[1]) // which is in the first group too
	for i := range n {
		InGroup(stored[i:i+1], i%MaxGroups)
	}
	fs := vfs.NewMem()
	file, err := fs.Create("f", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := NewWriter(file, nil, MaxGroups)
	require.NoError(t, errors.Join(w.Add(keyAt(n), stored), w.Finish(), file.Close()))
	f, err := Open(fs, "f")
	require.NoError(t, err)

	matches, err := f.NewProber().Ask(t.Context(), hashes, keyAt)
	require.NoError(t, err)
	require.Less(t, len(matches), n+n/200)
	groups := make([]uint64, n)
	for _, match := range matches {
		groups[match.Key] |= 1 << match.Group
	}
	require.EqualValues(t, 0b11, groups[1])
	for i, hash := range hashes {
		alone, err := f.Groups(hash, keyAt(i))
		require.NoError(t, err)
		require.Equal(t, groups[i], alone)
		require.NotZero(t, alone>>(i%MaxGroups)&1)
	}
}

func TestDamageNeverGivesAnAnswer(t *testing.T) {
	hashes := randomHashes(1, 9000)
	whole, random := encode(t, "a", hashes, 4500), rand.New(rand.NewPCG(3, 0))
	over := func(at int, with []byte) []byte { return slices.Concat(whole[:at], with, whole[at+len(with):]) }
	damaged := [][]byte{
		nil, whole[:len(whole)-1], whole[blockSize:], over(0, make([]byte, blockSize)), over(0, whole[blockSize:2*blockSize]),
		over(0, encode(t, "b", randomHashes(2, 9000), 4500)[:blockSize]),
	}
	for i := range 200 {
		at := random.IntN(len(whole))
		if i < 60 {
			at = len(whole) - 1 - i
		}
		damaged = append(damaged, over(at, []byte{whole[at] ^ 1<<random.IntN(8)}))
	}
	for i, file := range damaged {
		_, _, err := ask(t, file, hashes, 1)
		require.Error(t, err, "case %d", i)
	}
}

func TestHashesThatNoBlockCanHoldAreRefused(t *testing.T) {
	require.ErrorContains(t, NewWriter(io.Discard, nil, 1).Add(nil, make([]uint64, capacity+1)), "share their hashes")
}

func BenchmarkAdd(b *testing.B) {
	hashes, w := randomHashes(1, SegmentKeys), NewWriter(io.Discard, nil, 1)
	for b.Loop() {
		require.NoError(b, w.Add(nil, hashes))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(hashes)), "ns/key")
	b.ReportMetric(float64(w.blocks*blockSize*8)/float64(b.N*len(hashes)), "bits/key")
}
