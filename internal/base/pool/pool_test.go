package pool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersOfOneSlabDoNotOverlap(t *testing.T) {
	var buffers [][]byte
	for i := range 100 {
		buffer := GetOneOfMany(1000, 30_000)
		require.Len(t, buffer, 1000)
		require.Equal(t, 1024, cap(buffer))
		buffers = append(buffers, append(buffer[:0], slices.Repeat([]byte{byte(i)}, cap(buffer))...))
	}
	for i, buffer := range buffers {
		require.Equal(t, slices.Repeat([]byte{byte(i)}, 1024), buffer)
	}
}
