package lanes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// One value at a time never takes the assembly.
func TestManyAtOnceEqualsOneAtATime(t *testing.T) {
	has512 := Has512
	defer func() { Has512 = has512 }()
	for seed := range uint64(4000) {
		Has512 = has512 && seed%2 == 0
		r := rand.New(rand.NewPCG(seed, 0))
		draw := func(n int) []int64 {
			values, base, width := make([]int64, n), int64(r.Uint64())>>r.IntN(64), r.IntN(65)
			for i := range values {
				values[i] = base + int64(r.Uint64()>>width)
			}
			return values
		}
		n, least := 1+r.IntN(70), int64(r.Uint64())
		a, b, c := r.UintN(64), r.UintN(64), r.UintN(64)
		values, first, second := draw(n), draw(n), draw(n)
		words, wantWords, unpacked, wantUnpacked := slices.Clone(first), slices.Clone(first), draw(n), draw(n)
		var wantDiffering int64
		for i, v := range values {
			Pack(wantWords[i:], values[i:i+1], least, a, b)
			Unpack(wantUnpacked[i:i+1], first[i:], second[i:], a, 1+b, c, least)
			wantDiffering |= v ^ values[0]
		}
		Pack(words, values, least, a, b)
		Unpack(unpacked, first, second, a, 1+b, c, least)
		lo, hi, differing := Bounds(values)
		require.Equal(t, []int64{slices.Min(values), slices.Max(values), wantDiffering}, []int64{lo, hi, differing})
		require.Equal(t, wantWords, words)
		require.Equal(t, wantUnpacked, unpacked)
		Fill(values, least)
		require.Equal(t, slices.Repeat([]int64{least}, n), values)
	}
}
