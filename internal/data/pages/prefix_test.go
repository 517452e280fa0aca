package pages

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

func TestAPrefixOfABlockIsTheLibrarysOrIsLeftToIt(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		text := []byte{1}
		for size := r.IntN(60_000); len(text) < size; {
			from, length, isNew := r.IntN(len(text)), r.IntN(2<<r.IntN(9)), r.IntN(2) == 0
			for i := range length {
				if text = append(text, text[from+i]); isNew {
					text[len(text)-1] = byte(r.Uint32())
				}
			}
		}
		prefix, block := make([]byte, r.IntN(len(text)+1)), s2.EncodeSnappy(nil, text)
		require.True(t, inflatePrefix(prefix, block), seed)
		require.True(t, bytes.HasPrefix(text, prefix), seed)
		require.False(t, inflatePrefix(make([]byte, len(text)), block[:len(block)-1]), seed)

		clear(prefix)
		require.True(t, !inflatePrefix(prefix, s2.Encode(nil, text)) || bytes.HasPrefix(text, prefix), seed) // as early releases wrote
		block[r.IntN(len(block))] = byte(r.Uint32())
		require.NotPanics(t, func() { inflatePrefix(prefix, block) })
	}
}
