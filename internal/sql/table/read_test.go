package table

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeKeepsTheKeysAndOrdersTheSpans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	holds := func(spans []Span, key []byte) bool {
		return slices.ContainsFunc(spans, func(s Span) bool {
			return bytes.Compare(s.Lo, key) <= 0 && (s.Hi == nil || bytes.Compare(key, s.Hi) < 0)
		})
	}
	bound := func() []byte {
		if n := random.IntN(12); n > 0 {
			return []byte{byte(n)}
		}
		return nil
	}
	for range 2000 {
		spans := make([]Span, random.IntN(5))
		for i := range spans {
			spans[i] = Span{Lo: bound(), Hi: bound()}
		}
		merged := Merge(slices.Clone(spans))
		for key := range byte(13) {
			require.Equal(t, holds(spans, []byte{key}), holds(merged, []byte{key}), spans)
		}
		for i := 1; i < len(merged); i++ {
			require.NotNil(t, merged[i-1].Hi)
			require.Negative(t, bytes.Compare(merged[i-1].Hi, merged[i].Lo), spans)
		}
	}
}
