package columns

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestHashesAreTheLibrarys(t *testing.T) {
	r, text, cells := rand.New(rand.NewPCG(1, 0)), make([]byte, 4096), make([]Cell, 100_000)
	for i := range text {
		text[i] = byte(r.Uint32())
	}
	for i := range cells {
		cells[i] = Cell{r.Uint32N(3000), r.Uint32N(5 << r.IntN(6))}
	}
	check := func(cells []Cell) {
		for i, hash := range AppendHashes([]uint64{0}, text, cells)[1:] {
			require.Equal(t, xxh3.Hash(cells[i].In(text)), hash, "%d bytes", cells[i].Len)
		}
	}
	check(cells)
	for range 2000 { // cells of like lengths are hashed together
		least, spread := r.Uint32N(70), 1+r.Uint32N(1<<r.IntN(6))
		for i := range cells[:30] {
			n := least + r.Uint32N(spread)
			cells[i] = Cell{r.Uint32N(uint32(len(text)) + 1 - n), n}
		}
		check(cells[:30])
	}
}
