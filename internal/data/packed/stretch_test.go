package packed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoListsMergeHoweverUnlikeTheyAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var lists [2][]uint64
		share, want := random.Float64(), make([]uint64, random.IntN(40))
		for i := range want {
			want[i] = uint64(i) << 58
			side := int(share + random.Float64())
			lists[side] = append(lists[side], want[i])
		}
		got := make([]uint64, len(want))
		mergeTwo(got, lists[0], lists[1])
		require.True(t, slices.Equal(want, got), "%v", lists)
	}
}
