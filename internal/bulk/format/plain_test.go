package format

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
	"bulkhead/internal/data/lanes/lanestest"
)

// mostlyPlain writes records in which about one field in rarity has something odd.
func mostlyPlain(r *rand.Rand, width, size, rarity int) string {
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	lineEnd, longest := pick("\n", "\n", "\r\n"), []int{0, 2, 20, 200}[r.IntN(4)]
	var text strings.Builder
	for text.Len() < size {
		for i := range width {
			value := strings.Repeat("7", r.IntN(longest+1))
			switch {
			case r.IntN(rarity) == 0:
				odd := pick(`"`, `""`, "\n", "\r", "\r\r", ",", `\`, "^", `\N`, "NULL", "null", "\x1a", byteOrderMark, "\x00", "é", " ", "id")
				value = pick(odd, odd+value, value+odd, `"`+value+odd+`"`, `"`+odd+value+`"`, `"`+value+`"`+odd)
			case r.IntN(6) == 0:
				value = `"` + value + pick("", "", ",") + `"`
			}
			if i > 0 {
				text.WriteByte(',')
			}
			text.WriteString(value)
		}
		text.WriteString(lineEnd)
	}
	return text.String()
}

func TestPlainRecordsHaveTheSplittersFields(t *testing.T) {
	if !lanes.HasAVX2 {
		t.Skip("the splitter reads every record on this processor")
	}
	r, taken := rand.New(rand.NewPCG(1, 1)), 0
	pick := func(from ...string) string { return from[r.IntN(len(from))] }
	var plain plainCutter
	w := window{text: newText(64 << 10)}
	for range 600 {
		dialect := syntax{
			delimiter: pick(",", ",", "\t", "|")[0], newline: '\n', quote: pick(`"`, `"`, `"`, "\x00")[0], escape: pick("\x00", "\x00", `\`, "^")[0],
			keepReturns: r.IntN(4) == 0, sequences: sequences(r.IntN(3)),
			nulls: nulls{marker: pick("", "", "NULL", `\N`), only: r.IntN(3) == 0, quotedEmpty: r.IntN(3) == 0, doubted: sqlWords | snowflakeMarker | nulMarker},
		}
		width := 1 + r.IntN(20)
		text := mostlyPlain(r, width, r.IntN(40<<10), 10<<r.IntN(8))
		data := append(w.text[columns.Slack:columns.Slack], strings.ReplaceAll(text, ",", string(rune(dialect.delimiter)))...)
		var g grid
		var s splitter
		cutter := newCutter(dialect)
		g.start(&w, make([]int, width), ',')
		s.reset(dialect, data, true)
		plain.start(&s, &cutter, &g, len(data))
		for result := gotRecord; result == gotRecord || result == textAfterQuote; {
			plain.resumeAt = 0
			for row, stop := range plain.run(&g, s.end, 1+r.IntN(BatchLen)) {
				record := data[s.end:]
				if s.next() != gotRecord || len(s.fields) != width || s.breaks > 0 || len(s.marked) > 0 || s.end != plain.base+stop.end() {
					t.Fatalf("%+v ends %.80q in two ways", dialect, record)
				}
				for i, want := range s.fields {
					if cell := g.cells[i][row]; IsNull(cell) != want.Null || string(cell.In(g.text)) != string(want.Text) {
						t.Fatalf("%+v reads field %d of %.80q in two ways", dialect, i, record)
					}
				}
				taken++
			}
			if result = s.next(); result == textAfterQuote {
				s.skipTo(s.start + 1)
			}
		}
	}
	require.Greater(t, taken, 50_000)
}

// Nothing but delimiters fills every list of a stretch.
func TestAStretchOfEmptyFieldsIsCut(t *testing.T) {
	for _, names := range []string{"id,a", "id,a,b,c,d,e,f"} {
		row := "1" + strings.Repeat(",", strings.Count(names, ",")) + "\n"
		content := names + "\n" + strings.Repeat(row, 9000) + strings.Repeat(row[1:], 20_000) + row
		in, dir := input{name: "empty.csv", content: content, columns: strings.ReplaceAll(names, ",", " ")}, t.TempDir()
		lanestest.Agree(t, func() *transcript { return in.read(t, dir) })
	}
}

func TestAFileReadsTheSameWithoutAssembly(t *testing.T) {
	dir, rows := t.TempDir(), 0
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 2))
		names := []string{"id", "a", "b", "c", "d"}[:1+r.IntN(5)]
		header := strings.Join(names, ",") + "\n"
		part := func() string { return header + mostlyPlain(r, len(names), r.IntN(30<<10), 300<<r.IntN(6)) }
		in := input{name: fmt.Sprintf("%d.csv", seed), content: part() + part(), columns: strings.Join(names, " ")}
		in.pieceSize = []int64{0, 7000}[r.IntN(2)]
		in.options = []options{nil, {"escape": `\`}, {"null": "NULL"}, {"line_end": "lf"}}[r.IntN(4)]
		lanestest.Agree(t, func() *transcript {
			read := in.read(t, dir)
			rows += len(read.entries)
			return read
		}, seed)
	}
	require.Greater(t, rows, 100_000)
}
