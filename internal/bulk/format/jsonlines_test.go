package format

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

func TestJSONLines(t *testing.T) {
	deep := strings.Repeat("[", MaxNesting+1) + strings.Repeat("]", MaxNesting+1)
	lines := [][2]string{
		{"\uFEFF" + `{"id":18446744073709551615,"a":"x\n\u00e9\ud83d\ude00","doc":{"k": [1,"}"]}}`, "1: 18446744073709551615|x\né😀|" + `{"k": [1,"}"]}`},
		{` { " A " : true , "ID" : 1.250e+2 , "doc":"text" } ` + "\r", `2: 1.250e+2|1|"text"`},
		{`{"id":3,"a":null,"doc":false}`, "3: 3|<null>|false"},
		{`{"id":4,"a":""}`, "4: 4||<default>"},
		{`{"a":"x"}`, "5: bad id: the object lacks this column..."},
		{`{"id":6,"c":1}`, `6: bad : the table has no column "c"...`},
		{`{"id":7,"Id":8}`, "7: bad Id: the object has this member twice"},
		{`[1,2]`, "8: bad : each line must be one JSON object..."},
		{`{"id":9,}`, "9: bad : invalid JSON..."},
		{`{"id":10},{"id":11}`, "10: bad : invalid JSON: expected the end of the line..."},
		{`{"id":11,"a":"\ud83d"}`, "11: bad a: invalid JSON: a string holds half of a surrogate pair"},
		{`{"id":12,"doc":` + deep + `}`, "12: bad doc: the value is nested more than 100 deep"},
		{"{\"id\":13,\"a\":\"\xff\"}", "13: bad : ..."},
		{`{"id":14,"a":"cut`, "14: bad a: invalid JSON: expected a closing quote, but the line ends"},
	}
	in := input{name: "in.jsonl", columns: "id! a doc{}"}
	var want []string
	for _, line := range lines {
		in.content, want = in.content+line[0]+"\n", append(want, line[1])
	}
	in.content += " \n"
	for _, in.pieceSize = range []int64{0, 1, 40} {
		got := in.read(t, t.TempDir())
		requireEntries(t, want, got)
		require.EqualValues(t, 1, got.skips)
		require.Zero(t, got.rereads)
	}
}

// A reader that has seen a line takes shortcuts through the next, which must change nothing.
func TestJSONLineReadsAsIfItCameFirst(t *testing.T) {
	matcher := newMatcher(target("id a b a_name_that_is_longer_than_three_words doc{}"), Dialect{IgnoreUnknownColumns: true})
	matcher.startFile("")
	w := window{text: newText(windowSize)}
	read := func(j *jsonRows, line string) string {
		var g grid
		g.start(&w, make([]int, len(matcher.Columns)), 0)
		if column, cause := j.parse(&matcher, &g, append(w.text[:columns.Slack], line...)[columns.Slack:]); cause != nil {
			return column + cause.Error()
		}
		var fields []Field
		for i := range g.cells {
			fields = append(fields, Field{})
			(&Column{Cells: g.cells[i][:], Text: g.text, Traits: g.traits[i][:]}).Field(&fields[i], 0)
		}
		return fmt.Sprint(fields)
	}
	const marks = `"\,:{} 0.1-enab`
	random, seasoned := rand.New(rand.NewPCG(1, 2)), &jsonRows{missing: missingDefault}
	for range 8_000 {
		line := []string{
			`{"id":10.25,"a":"some text","b":null,"a_name_that_is_longer_than_three_words":0,"doc":"x","other":1}`,
			`{"a": "", "id": 1234567890123, "b": 7}`,
		}[random.IntN(2)]
		read(seasoned, line)
		at := random.IntN(len(line))
		line = line[:at] + marks[random.IntN(len(marks)):][:random.IntN(2)] + line[min(at+random.IntN(2)<<random.IntN(8), len(line)):]
		require.Equal(t, read(&jsonRows{missing: missingDefault}, line), read(seasoned, line), line)
	}
}

// FuzzJSONLine holds the scanner to encoding/json.
func FuzzJSONLine(f *testing.F) {
	f.Add(`{"a":"x\u00e9\\","b":[1,{"c":null}],"c":-0.5e-3,"d":true}`)
	matcher := newMatcher(target("a"), Dialect{IgnoreUnknownColumns: true})
	matcher.startFile("")
	f.Fuzz(func(t *testing.T, line string) {
		if line = strings.Trim(line, " \t\r"); !utf8.ValidString(line) || strings.Contains(line, "\n") {
			return
		}
		var g grid
		w := window{text: newText(max(len(line), windowSize))}
		g.start(&w, []int{0}, 0)
		_, cause := new(jsonRows).parse(&matcher, &g, append(w.text[:columns.Slack], line...)[columns.Slack:])
		var members map[string]json.RawMessage
		if json.Unmarshal([]byte(line), &members) != nil || members == nil {
			require.Error(t, cause)
			return
		} else if cause != nil {
			require.Regexp(t, "twice|surrogate|nested|members", cause.Error())
			return
		}
		var text string
		if raw := members["a"]; len(raw) > 0 && raw[0] == '"' && json.Unmarshal(raw, &text) == nil {
			require.Equal(t, text, string(g.cells[0][0].In(g.text)))
		}
	})
}
