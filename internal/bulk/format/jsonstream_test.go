package format

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectsWithNoLineBreaks(t *testing.T) {
	for name, between := range map[string]func(id int) string{
		"never":      func(int) string { return "" },
		"spaces":     func(int) string { return " " },
		"some":       func(id int) string { return []string{"\n", "", "\r\n", " ", ""}[id%5] },
		"only early": func(id int) string { return "\n"[:min(max(100-id, 0), 1)] },
	} {
		t.Run(name, func(t *testing.T) {
			var content strings.Builder
			var want []string
			for id := range 20_000 {
				fmt.Fprintf(&content, `{"id":%d,"a":"}{\"\\","b":{"c":{}}}%s`, id, between(id))
				want = append(want, fmt.Sprintf(`%d: %d|}{"\|{"c":{}}`, id+1, id))
			}
			for _, size := range []int64{0, 99_991} {
				in := input{name: "in.json", content: content.String(), columns: "id a b", pieceSize: size}
				require.Equal(t, want, in.read(t, t.TempDir()).entries)
			}
		})
	}
}
