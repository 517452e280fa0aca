package segments

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

// codebookOf has a shaped key with a few heads, and a payload with a few words.
func codebookOf(seed uint64) []byte {
	r, layout := rand.New(rand.NewPCG(seed, 0)), columns.Layout{Key: []columns.Field{columns.Terminated}, Payload: []columns.Field{columns.Rest}}
	var cutter columns.Cutter
	for range columns.BatchLen {
		cutter.Add(fmt.Appendf(nil, "%c-%09d\x01", 'G'+r.IntN(5), r.IntN(1e9)), fmt.Appendf(nil, "word %c", 'G'+r.IntN(9)))
	}
	w := NewWriter(layout, 1)
	w.Add(cutter.Cut(layout), make([]uint16, columns.BatchLen))
	return w.Seal().Codebook.Bytes()
}

func TestWritersThatSeeTheSameWordsHaveOneCodebook(t *testing.T) {
	require.Equal(t, codebookOf(1), codebookOf(2))
}

func TestACodebookThatIsCutShortIsRefusedOrHasFewerColumns(t *testing.T) {
	whole := codebookOf(1)
	for n := range len(whole) + 1 {
		entries, err := NewCodebook(whole[:n]).entries()
		require.Equal(t, n == len(whole), err == nil && len(entries) == 2, n)
	}
}
