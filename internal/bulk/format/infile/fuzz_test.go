package infile

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// FuzzRespell looks for panics, and for rows that depend on how a client cuts its file into packets.
func FuzzRespell(f *testing.F) {
	f.Add("1\ta\\\tb\t\\N\n2\t\n", "\t", "\n", "", "", "\\", uint8(0), uint8(3))
	f.Add("h\r\n>1||\"a\"\"\r\n\"||NULL\r\nx>2", "||", "\r\n", ">", `"`, "", uint8(1), uint8(3))
	f.Fuzz(func(t *testing.T, text, fieldEnd, lineEnd, lineStart, quote, escape string, ignored, fields uint8) {
		s := Syntax{FieldEnd: fieldEnd, LineEnd: lineEnd, LineStart: lineStart, Quote: quote, Escape: escape, IgnoredLines: uint64(ignored)}
		if s.Check() != nil || fields == 0 {
			return
		}
		var whole, byBytes strings.Builder
		err := s.Respell(&whole, strings.NewReader(text), int(fields))
		require.Equal(t, err == nil, s.Respell(&byBytes, iotest.OneByteReader(strings.NewReader(text)), int(fields)) == nil)
		if err == nil {
			require.Equal(t, whole.String(), byBytes.String())
		}
	})
}
