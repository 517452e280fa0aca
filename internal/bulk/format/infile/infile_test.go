package infile

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func respelt(t require.TestingT, s Syntax, text string, fields int) string {
	var whole, byBytes strings.Builder
	require.NoError(t, s.Respell(&whole, strings.NewReader(text), fields))
	require.NoError(t, s.Respell(&byBytes, iotest.OneByteReader(strings.NewReader(text)), fields))
	require.Equal(t, whole.String(), byBytes.String())
	return whole.String()
}

// MySQL 8.4 makes the same values of each.
func TestFieldsAreThoseThatMySQLReads(t *testing.T) {
	csv := Syntax{FieldEnd: ",", LineEnd: "\r\n", Quote: `"`, Escape: `\`}
	long := strings.Repeat("x", 3*bufferLen)
	for _, c := range []struct {
		syntax     Syntax
		text, want string
	}{
		{Default, "a\\\tb\t\\N\n\\NN\tNULL", `a\tb|\N;NN|NULL;`},
		{Default, "a\tb\\r\n\\0\\Z\t\\\\\\", `a|b\r;\0\Z|\\\\;`},
		{Syntax{FieldEnd: ",", LineEnd: "\n", KeepsReturns: true}, "a,b\r\nc\r,d\n", `a|b\r;c\r|d;`},
		{csv, `"a,""b""",NULL` + "\r\n" + `"NULL","\N"`, `a,"b"|\N;NULL|\N;`},
		{csv, `a"b,"c"d` + "\r\n" + `e"`, `a"b|c"d\r\ne;`},
		{csv, "a,b,\r\nc,\r\nd,e,", "a|b;c|;d|e;"},
		{csv, long + `,"` + long + `"`, long + "|" + long + ";"},
		{Syntax{FieldEnd: ",", LineEnd: "\n", Quote: `"`, Escape: `"`}, `"a""b",c""d`, `a"b|c"d;`},
		{Syntax{FieldEnd: ",", LineEnd: "\n"}, `\N,NULL`, `\\N|NULL;`},
		{Syntax{FieldEnd: "~~", LineEnd: "~\n", Escape: "^"}, "a~b~~^N~\n", `a~b|\N;`},
		{Syntax{FieldEnd: ",", LineEnd: "\n", LineStart: ">>", IgnoredLines: 1}, ">>h,h\nx>>a,b\nnone\n>>c,d\n>>", ";a|b;c|d;"},
		{Syntax{FieldEnd: ",", LineEnd: "\n", LineStart: ">>"}, byteOrderMark + ">>a,b\n", "a|b;"},
	} {
		require.Equal(t, c.want, strings.NewReplacer("\t", "|", "\n", ";").Replace(respelt(t, c.syntax, c.text, 2)))
	}
}

func TestQuotedValuesSurviveAnyTerminators(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Syntax{
			FieldEnd: rapid.SampledFrom([]string{",", "||", "\t"}).Draw(t, "field end"), Quote: `"`,
			LineEnd: rapid.SampledFrom([]string{"\n", "\r\n", "|\n"}).Draw(t, "line end"),
		}
		var text, want strings.Builder
		value := rapid.StringOfN(rapid.RuneFrom([]rune("aN\",|\t\r\n\\é")), 0, 5, -1)
		for _, row := range rapid.SliceOf(rapid.SliceOfN(value, 2, 2)).Draw(t, "rows") {
			for i, v := range row {
				text.WriteString(`"` + strings.ReplaceAll(v, `"`, `""`) + `"` + []string{s.FieldEnd, s.LineEnd}[i])
				want.WriteString(strings.NewReplacer("\t", `\t`, "\r", `\r`, "\n", `\n`, `\`, `\\`).Replace(v) + "\t\n"[i:i+1])
			}
		}
		require.Equal(t, want.String(), respelt(t, s, text.String(), 2))
	})
}

// A reader that gives one byte at a time leaves the shortcut next to nothing to take.
func TestTheShortcutChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pick := func(label string, choices ...string) string { return rapid.SampledFrom(choices).Draw(t, label) }
		s := Syntax{
			FieldEnd: pick("field end", ",", "\t", ",,", "\r"), LineEnd: pick("line end", "\n", "\r\n", ",\n"),
			Quote: pick("quote", "", `"`), Escape: pick("escape", "", `\`, ","),
		}
		parts := rapid.SliceOf(rapid.SampledFrom([]string{"a", "a", "NULL", s.FieldEnd, s.LineEnd, "\r", "\t", `\`, `a"`})).Draw(t, "parts")
		if s.Check() == nil {
			s.KeepsReturns = true // with a first row that ends plainly, no line break is refused
			respelt(t, s, "a"+strings.Repeat(s.LineEnd, 2)+strings.Join(parts, ""), 2)
		}
	})
}

func TestOnlyAnEndOfFileEndsIt(t *testing.T) {
	broken := errors.New("broken")
	s := Syntax{FieldEnd: ",", LineEnd: "\r\n", Quote: `"`, Escape: `\`, LineStart: ">", IgnoredLines: 1}
	const text = "h\r\n>\"a\\n\",b\r\n"
	for cut := range len(text) + 1 {
		require.ErrorIs(t, s.Respell(io.Discard, io.MultiReader(strings.NewReader(text[:cut]), iotest.ErrReader(broken)), 2), broken)
	}
	require.ErrorContains(t, s.Respell(io.Discard, strings.NewReader("h\r\n>a,\"b\r\n>c,d\r\n"), 2), "row 2 is never closed")
}

// MySQL would load one row of each, or none.
func TestOtherLineBreaksSwallowNoRows(t *testing.T) {
	for text, s := range map[string]Syntax{
		"1,\"a\"\r\n2,\"b\"": {FieldEnd: ",", LineEnd: "\n", Quote: `"`},
		"1,\"a\"\n2,\"b\"":   {FieldEnd: ",", LineEnd: "\r\n", Quote: `"`},
		"1,a\n2,b\n":         {FieldEnd: ",", LineEnd: "\r\n"},
		"1,a\r2,b\r":         {FieldEnd: ",", LineEnd: "\n"},
		"id,a\n1,a\n":        {FieldEnd: ",", LineEnd: "\r\n", IgnoredLines: 1},
		"id,a\r1,a\r":        {FieldEnd: ",", LineEnd: "\n", IgnoredLines: 1},
	} {
		require.ErrorContains(t, s.Respell(io.Discard, strings.NewReader(text), 2), "line 1 ends in another line break")
	}
}

func TestCarriageReturnsOfLineEndsAreNeverStored(t *testing.T) {
	for text, keeps := range map[string]bool{
		"1,a\r\n2,b\r\n": true, "1,a\r\n2,b": true, "1,\\N\r\n": true, "1,a,\r\n": true, "1,a\n2,b\r\n": false,
	} {
		s := Syntax{FieldEnd: ",", LineEnd: "\n", Escape: `\`, KeepsReturns: keeps}
		err := s.Respell(io.Discard, iotest.OneByteReader(strings.NewReader(text)), 2)
		require.ErrorContains(t, err, `a carriage return and a line feed: give LINES TERMINATED BY '\r\n'`)
	}
}
