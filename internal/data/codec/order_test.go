package codec_test

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
)

func TestOrderKeySortsAsPaddedText(t *testing.T) {
	const name, longest = "utf8mb4_bin", 5
	random, letters := rand.New(rand.NewPCG(1, 2)), []rune("\x00\t  !é")
	text := func() (plain, padded []byte) {
		runes := make([]rune, random.IntN(longest+1))
		for i := range runes {
			runes[i] = letters[random.IntN(len(letters))]
		}
		return []byte(string(runes)), []byte(string(runes) + strings.Repeat(" ", longest-len(runes)))
	}
	compare := func(key func(string, []byte) []byte, a, b []byte) int {
		return bytes.Compare(key(name, a), key(name, b))
	}
	for range 20000 {
		a, paddedA := text()
		b, paddedB := text()
		want := bytes.Compare(paddedA, paddedB)
		require.Equal(t, want, compare(codec.OrderKey, a, b), "%q %q", a, b)
		if compare(storedKey, codec.Stem(name, a), codec.Stem(name, b)) != 0 {
			require.Equal(t, want, compare(storedKey, a, b), "stored keys with different stems: %q %q", a, b)
		}
	}
}

func storedKey(collation string, text []byte) []byte { return codec.Collator(collation)(nil, text) }
