package packed

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go/bloom"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestManyHashesGetTheAnswersThatEachWould(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		filter, hashes := make([]byte, bloom.BlockSize*(1+r.IntN(40))), make([]uint64, r.IntN(300))
		for i := range hashes {
			hashes[i] = r.Uint64() | []uint64{0, 0, 0, 0xFFFFFFFF << 32}[r.IntN(4)]
		}
		bloom.MakeSplitBlockFilter(filter).InsertBulk(hashes[:r.IntN(len(hashes)+1)])
		for from := range len(hashes) + 1 {
			for _, answer := range []bool{false, true} {
				want := slices.IndexFunc(hashes[from:], func(hash uint64) bool { return mvcc.Filter{}.Has(filter, hash) == answer })
				if want < 0 {
					want = len(hashes) - from
				}
				require.Equal(t, want, untilAnswer(answer, filter, hashes[from:]))
				require.Contains(t, []int{0, want}, untilAnswerWide(answer, filter, hashes[from:]))
			}
		}
	}
}
