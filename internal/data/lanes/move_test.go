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
