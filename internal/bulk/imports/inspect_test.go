package imports

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstBytesThatAreReadApartGoUnpaced(t *testing.T) {
	type call struct {
		files int
		paced bool
	}
	sizes := slices.Concat(slices.Repeat([]int64{1}, filesAtOnce+1), []int64{unpacedBytes, 1})
	calls := deal(sizes, func(size int64) int64 { return size }, func(some []int64, paced bool) call { return call{len(some), paced} })
	require.Equal(t, []call{{filesAtOnce, false}, {1, false}, {1, true}, {1, true}}, calls)
}
