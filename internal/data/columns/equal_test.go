package columns

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountEqualStopsAtAnyByteOrLengthThatDiffers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		word := []byte("abcdefghijklmnopqrst")[:random.IntN(21)]
		var text []byte
		cells := make([]Cell, 1+random.IntN(20))
		for i := range cells {
			cells[i] = Cell{uint32(len(text)), uint32(len(word))}
			text = append(append(text, word...), byte(random.Int()))
		}
		require.Equal(t, len(cells), CountEqual(text, cells, word))

		odd := random.IntN(len(cells))
		switch cell, change := &cells[odd], random.IntN(3); {
		case change == 0 || len(word) == 0:
			cell.Len++
		case change == 1:
			cell.Len--
		default:
			cell.In(text)[random.IntN(len(word))] ^= 1
		}
		require.Equal(t, odd, CountEqual(text, cells, word))
	}
}
