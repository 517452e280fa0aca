package sqljson

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func randomJSON(r *rand.Rand, depth int) string {
	pick := func(choices string) string {
		all := strings.Split(choices, "|")
		return all[r.IntN(len(all))]
	}
	text := func() string {
		const parts = `||a|b|\u0061|é|\u00E9|<|\/|\"|\\|\n|\b|\u001F|\u0000|\u007f|\u2028|\ud83d\ude00|\ud83d|\ufffd|東`
		return `"` + pick(parts) + pick(parts) + `"`
	}
	space := func() string { return pick("|| |\n\t") }
	items := make([]string, r.IntN(5))
	switch kind := r.IntN(4 + 3*min(depth, 1)); kind {
	case 0:
		return text()
	case 1:
		return pick("null|true|false|0|-0|0.0|-0.0|1.0|1e2|1E-7|1e21|9007199254740993|18446744073709551615|18446744073709551616|-9223372036854775809")
	case 2, 3:
		digits := func() string { return fmt.Sprint(r.Uint64() >> r.IntN(65)) }
		return pick("|-") + digits() + pick("|."+digits()+"|.000"+digits()) + pick("||||e3")
	case 4:
		for i := range items {
			items[i] = space() + randomJSON(r, depth-1)
		}
		return "[" + strings.Join(items, ",") + space() + "]"
	}
	for i := range items {
		items[i] = space() + text() + space() + ":" + randomJSON(r, depth-1)
	}
	return "{" + strings.Join(items, ",") + "}" + space()
}

func TestNormalizerAgreesWithTheEngine(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var n Normalizer
	for range 30_000 {
		text := []byte(randomJSON(r, 3))
		switch at := r.IntN(len(text)); r.IntN(6) {
		case 0:
			text = text[:at]
		case 1:
			const strays = `{}[]",:\.-0 x`
			text[at] = strays[r.IntN(len(strays))]
		}
		if !utf8.Valid(text) {
			continue
		}
		got, err := n.Normalize(text)
		document, invalid := Parse(text)
		if invalid != nil {
			require.Error(t, err, "%s", text)
			continue
		}
		require.NoError(t, err, "%s", text)
		want, err := Stored(t.Context(), document)
		require.NoError(t, err)
		require.Equal(t, string(want), string(got), "%s", text)
	}
}
