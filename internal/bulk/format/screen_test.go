package format

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheScreenPassesOnlyUsualRecords(t *testing.T) {
	values := []string{"12345", "12345", "7", "2027", "2027 ", "9th b", "id", "a", "x", "", "NULL", "00000", "é", `"1` + "\n2\t3\t4\n" + `"`, `\377`, "\x1a", "\r", "\x00"}
	dialects := []options{
		{}, {"header": "false", "delimiter": "\t"}, {"null": "00000"}, {"dialect": "postgresql_text"}, {"dialect": "mysql", "escape": ""}, {"encoding": "latin1"},
	}
	dir, passed := t.TempDir(), 0
	for seed := range 600 {
		random, content := rand.New(rand.NewPCG(uint64(seed), 0)), []string{"id\ta\tb\n", "9th b\ta\tid\n"}[seed/6%2]
		for i := range 150 {
			content += values[random.IntN(len(values))] + []string{"\t", "\t", "\n"}[i%3]
		}
		content += []string{"", "12345\t\xff\tb\n", "12345\ta\tb\x00"}[random.IntN(3)]
		r, pieces := input{name: "a.tsv", content: content, columns: "id a b", options: dialects[seed%len(dialects)]}.open(t, dir)
		r.columns.ignoreUnknown = true
		r.columns.startFile("")
		require.NoError(t, r.readTop(t.Context(), pieces[0].Object, strings.NewReader(content)))
		l, s, c := &r.top.layout, &r.split, newCutter(r.top.syntax)
		s.reset(l.syntax, r.window.data, true)
		r.grid.start(&r.window, l.slots, l.delimiter)
		r.screen.survey(r, l, r.window.data)
		for start := s.position(); ; start = s.position() {
			if !s.nextCells(&r.grid, &c) {
				s.rewind(start)
				if s.next() != gotRecord {
					break
				}
			} else if r.screen.passes(s) {
				valid := r.screen.valid
				r.screen.valid = 0
				require.True(t, r.isUsual(l), "seed %d: %q", seed, s.data[s.start:s.end])
				r.screen.valid = valid
				passed++
			}
		}
	}
	require.Greater(t, passed, 1000)
}
