package format

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/lanes"
)

func TestBothWidthsListTheSameMarks(t *testing.T) {
	if !lanes.Has512 {
		t.Skip("the processor has only one")
	}
	narrow, wide := new(plainCuts), new(plainCuts)
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		const special = ",,,\"\"\n\n\r\\"
		text, oneIn := make([]byte, 1+plainBlock<<r.IntN(9)+plainOverhang), 1<<r.IntN(6)
		for i := range text {
			if text[i] = byte(r.Uint32()); r.IntN(oneIn) == 0 {
				text[i] = special[r.IntN(len(special))]
			}
		}
		syntax := plainSyntax{
			quotes: allIf(r.IntN(4) > 0), escapes: allIf(r.IntN(2) > 0), returns: allIf(r.IntN(2) > 0), delimiter: ',', quote: '"', escape: '\\',
		}
		marks := markPlain(narrow, text[1:], &syntax)
		require.Equal(t, marks, markPlain512(wide, text[1:], &syntax), seed)
		require.Equal(t, narrow.places[:1+marks], wide.places[:1+marks], seed)
		require.Equal(t, narrow.around[:1+marks], wide.around[:1+marks], seed)
	}
}
