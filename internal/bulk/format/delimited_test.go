package format

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
)

func TestDelimitedText(t *testing.T) {
	for name, c := range map[string]struct {
		input
		want    []string
		skipped int64
	}{
		"null or empty":     {input{content: "id,a,b\n1,,\"\"\n2,\\N,\"\\N\"\n3,NULL, \n"}, []string{"2: 1|<null>|", `3: 2|<null>|\N`, "4: 3|NULL| "}, 0},
		"null marker":       {input{content: "id,a,b\n1,NA,\"NA\"\r\n2,x,NA", options: options{"null": "NA"}}, []string{"2: 1|<null>|NA", "3: 2|x|<null>"}, 0},
		"quotes":            {input{content: "id,a,b\n1,\"x,\"\"y\"\"\",\"l\r\nm\n\"\r\n2,5\" disk,\"\"\"\""}, []string{"2: 1|x,\"y\"|l\r\nm\n", `5: 2|5" disk|"`}, 0},
		"backslash is text": {input{content: "id,a,b\n1,c:\\,\"d:\\\"\n"}, []string{`2: 1|c:\|d:\`}, 0},
		"escape": {input{content: `id,a,b` + "\n" + `1,"q\"\\",x\,y` + "\n" + `2,\N,\\N` + "\n3,c:\\t,l\\\nm\n4,,\n", options: options{"escape": `\`}},
			[]string{`2: 1|q"\|x,y`, `3: 2|<null>|\N`, "4: 3|c:\t|l\nm", "6: 4|<null>|<null>"}, 0},
		"other quote":        {input{content: "id,a,b\n1,'x,''y',\"z\n", options: options{"quote": "'"}}, []string{`2: 1|x,'y|"z`}, 0},
		"no quote":           {input{content: "id,a,b\n1,\"x,\x00y\"\n", options: options{"quote": ""}}, []string{"2: 1|\"x|\x00y\""}, 0},
		"carriage returns":   {input{content: "id,a,b\r1,\"x\ny\",z\r2,,\r"}, []string{"2: 1|x\ny|z", "3: 2|<null>|<null>"}, 0},
		"doubled returns":    {input{content: "id,a,b\r\r\n1,x,\"y\"\r\r\n2,x,y\r\r\n"}, []string{"2: 1|x|y", "3: 2|x|y"}, 0},
		"header by name":     {input{content: "\uFEFF\"B\", ID \nx,1\n"}, []string{"2: 1|<default>|x"}, 0},
		"semicolons":         {input{content: "id;a;b\n1;x,y;z\n"}, []string{"2: 1|x,y|z"}, 0},
		"tabs":               {input{content: "id\ta\tb\n1\tx\t\n"}, []string{"2: 1|x|<null>"}, 0},
		"bars, quoted":       {input{content: "\"id\"|\"a\"|\"b\"\n1|x|y\n"}, []string{"2: 1|x|y"}, 0},
		"titles":             {input{content: "\"Big\" report; id\n\nMarch;;\nid;a;b\n1;x;y\n"}, []string{"5: 1|x|y"}, 3},
		"title is a name":    {input{content: "a,,\nid,a,b\n1,x,y\n"}, []string{"3: 1|x|y"}, 1},
		"empty rows":         {input{content: "id,a,b\n\n,,\r\n1,x,y\n  \n\\N,\\N,\\N\n\n"}, []string{"4: 1|x|y", "6: <null>|<null>|<null>"}, 4},
		"one column":         {input{content: "a\nx\n\nb\n", columns: "a"}, []string{"2: x", "3: <null>", "4: b"}, 0},
		"row above header":   {input{content: "7,x,y\nid,a,b\n1,x,y\n"}, []string{"1: fatal this line reads as a row, but the header is below it, on line 2..."}, 0},
		"row like a header":  {input{content: "a,x,y\n1,2,3\nb,a,c\n", columns: "a b c", options: options{"ignore_unknown_columns": "true", "repeated_header": "load"}}, []string{"2: 1|<default>|<default>", "3: b|<default>|<default>"}, 0},
		"or a second header": {input{content: "a,x,y\n1,2,3\nb,a,c\n", columns: "a b c", options: options{"ignore_unknown_columns": "true"}}, []string{"2: 1|<default>|<default>", "3: fatal this line repeats the header..."}, 0},
		"unnamed columns":    {input{content: "id,a,,\n1,x,,\n2,x,y,\n"}, []string{"2: 1|x|<default>", `3: bad : field 3 holds "y", but has no name...`}, 0},
		"unknown column":     {input{content: "id,a,c\n1,x,y\n"}, []string{`1: fatal the table has no column "c": rename it, or give ignore_unknown_columns`}, 0},
		"ignored column":     {input{content: "c,id,c\nx,1,y\n", options: options{"ignore_unknown_columns": "true"}}, []string{"2: 1|<default>|<default>"}, 0},
		"repeated column":    {input{content: "id,a,A\n"}, []string{`1: fatal column "A" is named twice`}, 0},
		"missing key":        {input{content: "a,b\nx,y\n"}, []string{"1: fatal column id: the file lacks this column..."}, 0},
		"no header":          {input{content: "1,x,y\n"}, []string{`1: fatal no header: "1,x,y" names none...`}, 0},
		"header off":         {input{content: "junk \"\nid:x:y\n", options: options{"header": "false", "skip_rows": "1", "delimiter": ":"}}, []string{"2: id|x|y"}, 1},
		"skip, then header":  {input{content: "7,x,y\nid,a,b\n1,x,y\n", options: options{"skip_rows": "1"}}, []string{"3: 1|x|y"}, 1},
		"empty file":         {input{}, nil, 0},
		"header alone":       {input{content: "id,a,b"}, nil, 0},
		"wrong width":        {input{content: "id,a,b\n1,x\n2,x,y,z\n3,x,y"}, []string{"2: bad b: the row has 2 fields, but the header has 3", "3: bad : the row has 4 fields...", "4: 3|x|y"}, 0},
		"unclosed quote":     {input{content: "id,a,b\n1,\"x\ny\",\"z\n2,x,y\n"}, []string{"3: fatal column b: the quote that opens here is never closed"}, 0},
		"stray quotes pair":  {input{content: "id,a,b\n1,\"x,y\n2,\"x,y\n"}, []string{"2: fatal column a: the quote that opens here is followed by more text..."}, 0},
		"not UTF-8":          {input{content: "id,a,b\n1,é,caf\xe9\n2,é,y\n"}, []string{`2: bad b: "caf\xe9" is not valid UTF-8: give the file's encoding...`, "3: 2|é|y"}, 0},
		"windows-1252":       {input{content: "id,a,b\n1,\x80,caf\xe9\n", options: options{"encoding": "latin1"}}, []string{"2: 1|€|café"}, 0},
		"not the encoding":   {input{content: "id,a,b\n1,\x93\xfa,\x81\n", options: options{"encoding": "shift_jis"}}, []string{"2: bad b: ..."}, 0},
		"a false mark":       {input{content: "\uFEFFid,a,b\n1,x,caf\xe9\n", options: options{"encoding": "latin1"}}, []string{"2: bad b: ..."}, 0},
		"UTF-16 with a mark": {input{content: "\xff\xfei\x00d\x00\t\x00a\x00\n\x001\x00\t\x00\xe9\x00"}, []string{"2: 1|é|<default>"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c.name, c.columns = "in.csv", cmp.Or(c.columns, "id! a b")
			for _, c.pieceSize = range []int64{0, 1, 7} {
				got := c.read(t, t.TempDir())
				requireEntries(t, c.want, got)
				require.Equal(t, c.skipped, got.skips)
			}
		})
	}
}

func TestWrongOptionsAreRefusedByName(t *testing.T) {
	for name, value := range (options{"format": "xlsx", "header": "maybe", "delimiter": "||", "quote": "\n", "skip_rows": "-1", "encoding": "ebcdic"}) {
		_, err := ParseDialect(options{name: value})
		require.True(t, fault.Is(err, fault.BadInput))
		require.ErrorContains(t, err, name)
	}
	rest := options{"header": "FALSE", "label": "x"}
	dialect, err := ParseDialect(rest)
	require.NoError(t, err)
	require.Equal(t, Dialect{NoHeader: true}, dialect)
	require.Equal(t, options{"label": "x"}, rest)
}

// trickyFile has quoted fields that look like rows, some longer than a window.
func trickyFile(random *rand.Rand, rows int) (content string, want []string) {
	var text strings.Builder
	text.WriteString("id,a,b\n")
	line := 2
	for i := range rows {
		value := strings.Repeat([]string{"plain", "7,x,y\n", "\"", "é,\r\n", "\"\n\""}[random.IntN(5)], 1+random.IntN(4))
		if random.IntN(rows) == 0 {
			value = strings.Repeat("8,x,y\n", 60_000)
		}
		fmt.Fprintf(&text, "%d,\"%s\",z%s", i, strings.ReplaceAll(value, `"`, `""`), []string{"\n", "\r\n"}[i%2])
		want = append(want, fmt.Sprintf("%d: %d|%s|z", line, i, value))
		line += 1 + strings.Count(value, "\n")
	}
	return text.String(), want
}

func TestPiecesGiveEachRowOnce(t *testing.T) {
	pieces, rereads := int64(0), 0
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		content, want := trickyFile(random, 20_000)
		in := input{name: "in.csv", content: content, columns: "id a b", pieceSize: 10_000 + random.Int64N(100_000)}
		got := in.read(t, t.TempDir())
		require.Equal(t, want, got.entries, "seed %d", seed)
		pieces, rereads = pieces+int64(len(content))/in.pieceSize, rereads+got.rereads
	}
	require.Positive(t, rereads, "no wrong guess was tried")
	require.Less(t, int64(rereads), pieces/3, "only a guess deep inside a long field should be wrong")
}

func TestLimitsOfText(t *testing.T) {
	long := strings.Repeat("x", MaxRecordSize-10)
	for name, c := range map[string]struct{ content, want string }{
		"longest row":   {"id,a\n1," + long + "\n", "2: 1|" + long},
		"endless row":   {"id,a\n1," + long + long, "2: fatal the row is longer than 16 MiB"},
		"endless quote": {"id,a\n1,\"" + strings.Repeat("2,x\n", MaxRecordSize/2), "2: fatal column a: the quote that opens here is still not closed..."},
		"many fields":   {"id,a\n" + strings.Repeat("1,", 1<<20), "2: bad : the row has more than 4096 fields..."},
		"many columns":  {"id,a" + strings.Repeat(",", MaxFields) + "\n", "1: fatal the file has more than 4096 columns"},
	} {
		t.Run(name, func(t *testing.T) {
			requireEntries(t, []string{c.want}, input{name: "in.csv", content: c.content, columns: "id a", memory: 200 << 20}.read(t, t.TempDir()))
		})
	}
}

// FuzzSplitter holds the splitter to encoding/csv on what that accepts.
func FuzzSplitter(f *testing.F) {
	f.Add("a,\"b\"\"c\",\n\"d\ne\",,f")
	f.Add(strings.Repeat("1234567,\"x,y\"\n", 700))
	f.Fuzz(func(t *testing.T, text string) {
		reference := csv.NewReader(strings.NewReader(text))
		reference.FieldsPerRecord = -1
		want, err := reference.ReadAll()

		var s splitter
		var got [][]string
		s.reset(syntax{delimiter: ',', newline: '\n', quote: '"'}, []byte(text), true)
		result := s.next()
		for ; result == gotRecord; result = s.next() {
			require.True(t, !s.isASCII() || utf8.Valid(s.data[s.start:s.end]))
			if len(s.fields) > MaxFields {
				return
			} else if text[s.start] == '\n' {
				continue // encoding/csv drops empty lines
			}
			var record []string
			for _, field := range s.fields {
				record = append(record, string(field.Text))
			}
			got = append(got, record)
		}
		if strings.Contains(text, "\r") { // which encoding/csv rewrites
			return
		}
		require.Equal(t, err == nil, result == noMoreRecords && s.strayQuotes == 0)
		if err == nil {
			require.Equal(t, want, got)
		}
	})
}

// FuzzPieces checks that where a file is cut never changes what is read from it.
func FuzzPieces(f *testing.F) {
	f.Add("t\nid,a\n1,\"x\n2,y\n\"\n\n3,\\\"\n", uint8(3), uint8(1))
	f.Add("a;id\r\"\";1\r", uint8(0), uint8(0))
	f.Add("id, a\n1, \"x\"\nid, a\n", uint8(2), uint8(0))
	f.Add("1\t\\\n\r\n2\t\\x41\\N\n", uint8(1), uint8(3))
	ways := []options{nil, {"escape": `\`}, {"dialect": "mysql"}, {"dialect": "postgresql_text"}, {"dialect": "spark"}, {"header": "false", "format": "tsv"}}
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, text string, size, way uint8) {
		in := input{name: "in.csv", content: text, columns: "id a", options: ways[int(way)%len(ways)]}
		whole := in.read(t, dir)
		in.pieceSize = int64(size) + 1 + int64(len(text)/50)
		require.Equal(t, whole.entries, in.read(t, dir).entries)
	})
}

func TestPiecesOfJoinedFilesGiveEachRowOnce(t *testing.T) {
	var text strings.Builder
	var want []string
	for i := range 60 {
		fmt.Fprintf(&text, "%s\"%d\",\"x,\ny\"\n", strings.Repeat(byteOrderMark, (i+1)%3), i)
		want = append(want, fmt.Sprintf("%d: %d|x,\ny", 2*i+1, i))
	}
	dir := t.TempDir()
	for size := range int64(20) {
		in := input{name: "in.csv", content: text.String() + byteOrderMark, columns: "id a", options: options{"header": "false"}, pieceSize: 7 * size}
		require.Equal(t, want, in.read(t, dir).entries, "pieces of %d", in.pieceSize)
	}
}

func TestHeaderOfTheWidestTable(t *testing.T) {
	names := make([]string, MaxFields)
	for i := range names {
		names[i] = fmt.Sprintf("%s%04d", strings.Repeat("名", 60), i)
	}
	row := strings.Repeat("x,", MaxFields-1) + "x\n"
	in := input{name: "in.csv", content: strings.Join(names, ",") + "\n" + row + row, columns: strings.Join(names, " ")}
	for _, in.pieceSize = range []int64{0, 400_000} {
		requireEntries(t, []string{"2: x|x|...", "3: x|x|..."}, in.read(t, t.TempDir()))
	}
}
