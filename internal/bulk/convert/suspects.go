package convert

import (
	"bytes"
	"regexp"

	"bulkhead/internal/bulk/format"
)

// suspects judges whether a binary column of a text file is encoded. Any one value may look so by chance, so it takes
// all that a piece has shown so far, and the first value that an encoding could not have made clears the column of it.
type suspects struct {
	// cleared has a flag for each of encodings.
	cleared [4]bool
	// doubt refuses the column's values from then on.
	doubt error
}

var (
	// SQL Server's clients and MySQL's put 0x before hexadecimal. Bcp, Snowflake and Oracle write bare capitals.
	prefixedHex = regexp.MustCompile(`^0[xX]([[:xdigit:]]{2})*$`)
	capitalHex  = regexp.MustCompile(`^([0-9A-F]{2})+$`)
	// MySQL's TO_BASE64 and PostgreSQL's encode break their lines.
	brokenBase64 = regexp.MustCompile(`^([A-Za-z0-9+/]{76}\n)+[A-Za-z0-9+/]*=*$`)
	// printedBytes is what pandas and Python's csv module make of bytes.
	printedBytes = regexp.MustCompile(`^b('[ -~]*'|"[ -~]*")$`)
)

// encodings says of a value whether each could have made it, and whether it would be an odd one otherwise.
var encodings = [...]struct {
	doubt *format.Doubt
	judge func(t *binaryString, text []byte) (fits, tells bool)
}{
	{format.MayBeHex, func(_ *binaryString, text []byte) (fits, tells bool) {
		return prefixedHex.Match(text), len(text) > len("0x")
	}},
	{format.MayBeHex, func(_ *binaryString, text []byte) (fits, tells bool) {
		return capitalHex.Match(text), len(text) > 2 && bytes.ContainsAny(text, "ABCDEF") || bytes.HasPrefix(text, []byte("00"))
	}},
	{format.MayBeBase64, func(t *binaryString, text []byte) (fits, tells bool) {
		return t.mayBeBase64(text) || brokenBase64.Match(text), !isWord(text)
	}},
	{format.MayBePrinted, func(_ *binaryString, text []byte) (fits, tells bool) {
		return printedBytes.Match(text), true
	}},
}

// weigh takes a batch's values.
func (t *binaryString) weigh(column *format.Column) {
	s := t.suspects
	for i, encoding := range encodings {
		told := false
		for row := 0; row < len(column.Cells) && !s.cleared[i] && s.doubt == nil; row++ {
			cell := column.Cells[row]
			if !format.HasText(cell) || cell.Len == 0 || column.Traits != nil && column.Traits[row] != 0 {
				continue
			}
			fits, tells := encoding.judge(t, cell.In(column.Text))
			s.cleared[i], told = !fits, told || tells
		}
		if told && !s.cleared[i] {
			s.doubt = encoding.doubt
		}
	}
}
