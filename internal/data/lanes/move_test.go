package lanes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWordsComeBackFromTheirPlaces(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		n, stride, shift := 1+r.IntN(70), 8+r.IntN(30), r.UintN(8)
		words, positions, places := make([]int64, n), make([]uint32, n), make([]uint32, n)
		for i, position := range r.Perm(n) {
			words[i], positions[i], places[i] = r.Int64()>>1, uint32(position), uint32(position*stride)
		}
		data, loaded, scattered, gathered := make([]byte, (n-1)*stride+8), make([]int64, n), make([]int64, n), make([]int64, n)
		Store(data, places, words)
		Load(loaded, data, stride)
		Scatter(scattered, positions, words)
		Gather(gathered, loaded, positions)
		require.Equal(t, scattered, loaded)
		require.Equal(t, words, gathered)
		short := data[:len(data)-1]
		require.Panics(t, func() { Store(short, places, words) })
		require.Panics(t, func() { Load(loaded, short, stride) })

		Rebase(gathered, slices.Min(words), shift)
		Narrow(nil, words, slices.Min(words), shift, 64)
		require.Equal(t, words, gathered)
	}
}

func TestRecordsAreLaidOutAlikeWithAVX512(t *testing.T) {
	has512 := Has512
	defer func() { Has512 = has512 }()
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		n, size := 1+r.IntN(40), 8+r.IntN(150)
		stride := (size + 7) / 8
		empty := func() (words [][]int64) {
			return slices.Collect(slices.Chunk(make([]int64, n*stride), n))
		}
		words, kept := empty(), int64(-1)<<(8*(8*stride-size))
		places, positions, order := make([]uint32, n), make([]uint32, n), r.Perm(n)
		for i, position := range order {
			for k := range words {
				words[k][i] = int64(r.Uint64())
			}
			words[stride-1][i] &= kept
			places[i], positions[i] = uint32(position*size), uint32(position*stride)
		}
		data, table, loaded, gathered := make([]byte, n*size), make([]int64, n*stride), empty(), empty()
		Has512 = has512 && seed&1 != 0
		StoreRecords(data, places, words, size)
		ScatterRecords(table, positions, words)
		require.Panics(t, func() { StoreRecords(make([]byte, len(data)-1), places, words, size) })
		Has512 = has512 && seed&2 != 0
		LoadRecords(loaded, data, n, size)
		GatherRecords(gathered, table, positions)
		require.Equal(t, words, gathered)
		for i, position := range order {
			loaded[stride-1][position] &= kept
			for k := range words {
				require.Equal(t, words[k][i], loaded[k][position])
			}
		}
	}
}
