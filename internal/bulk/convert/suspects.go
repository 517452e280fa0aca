package convert

import (
	"bytes"
	"regexp"
	"slices"

	"bulkhead/internal/bulk/format"
)

// suspects has the first values of a binary column in the piece being read. See format.Likenesses.
type suspects struct {
	first format.Sighting
	// line is that of the last value, since a batch may be converted twice.
	line int64
	// doubt refuses the column's values at once, when the file's first piece has settled it.
	doubt *format.Doubt
}

var (
	// SQL Server's clients and MySQL's put 0x before hexadecimal. Bcp, Snowflake and Oracle write bare capitals.
	prefixedHex = regexp.MustCompile(`^0[xX]([[:xdigit:]]{2})*$`)
	capitalHex  = regexp.MustCompile(`^([0-9A-F]{2})+$`)
	// MySQL's TO_BASE64 and PostgreSQL's encode break their lines.
	brokenBase64  = regexp.MustCompile(`^([A-Za-z0-9+/]{76}\n)+[A-Za-z0-9+/]*=*$`)
	base64ForURLs = regexp.MustCompile(`^[A-Za-z0-9_-]+={0,2}$`)
	// printedBytes is what pandas and Python's csv module make of bytes.
	printedBytes = regexp.MustCompile(`^b('[ -~]*'|"[ -~]*")$`)
)

func (t *binaryString) likenessOf(text []byte) (l format.Likeness) {
	note := func(spelling format.Spelling, fits, tells bool) {
		if fits {
			l.Fits |= spelling
		}
		if fits && tells {
			l.Tells |= spelling
		}
	}
	note(format.PrefixedHex, prefixedHex.Match(text), len(text) > len("0x"))
	note(format.CapitalHex, capitalHex.Match(text), len(text) > 2 && bytes.ContainsAny(text, "ABCDEF") || bytes.HasPrefix(text, []byte("00")))
	note(format.InBase64, t.mayBeBase64(text) || brokenBase64.Match(text), !isWord(text))
	note(format.PrintedByPython, printedBytes.Match(text), true)
	note(format.InBase64ForURLs, len(text)%4 == 0 && base64ForURLs.Match(text), bytes.HasSuffix(text, []byte("=")))
	return l
}

// suspected returns the column's parser if no option says how its bytes are spelt, or else nil.
func (c *column) suspected() *binaryString {
	if t, ok := c.parser.(*binaryString); ok && t.suspects != nil {
		return t
	}
	return nil
}

// weigh takes a batch's values, until the piece has shown enough.
func (c *Converter) weigh(col *column, from *format.Column) {
	t := col.suspected()
	if t == nil || t.suspects.first.Likenesses.Settled() {
		return
	}
	s := t.suspects
	for row, cell := range from.Cells {
		line := c.batch.Lines[row]
		if !format.HasText(cell) || cell.Len == 0 || from.Traits != nil && from.Traits[row] != 0 || line <= s.line {
			continue
		}
		text := cell.In(from.Text)
		if len(s.first.Likenesses) == 0 {
			s.first = format.Sighting{Usage: format.Usage{Convention: format.FirstBytes, Column: col.Name}, Piece: c.batch.Piece, Line: line, Text: quote(text)}
		}
		s.first.Likenesses, s.line = append(s.first.Likenesses, t.likenessOf(text)), line
		if s.first.Likenesses.Settled() {
			break
		}
	}
	if c.beginsFile && s.first.Likenesses.Settled() {
		s.doubt = s.first.Likenesses.Doubt()
	}
}

// Locate says where in its file the piece lies that has just begun.
func (c *Converter) Locate(piece format.Piece) {
	c.beginsFile, c.endsFile = piece.Start == 0, piece.End >= piece.Object.Size
}

// withFirstBytes adds those of the piece being read to the earlier pieces'. A task may read thousands of whole files,
// so it reports only the first of them that is in doubt.
func (c *Converter) withFirstBytes() []format.Sighting {
	all := slices.Clip(c.firstBytes)
	for _, col := range c.all {
		t := col.suspected()
		if t == nil || len(t.suspects.first.Likenesses) == 0 {
			continue
		}
		if !c.beginsFile || !c.endsFile || !c.doubtsFile && t.suspects.first.Likenesses.Doubt() != nil {
			all = append(all, t.suspects.first)
		}
	}
	return all
}

// endSuspicions is for the end of a piece.
func (c *Converter) endSuspicions() {
	earlier := len(c.firstBytes)
	c.firstBytes = c.withFirstBytes()
	c.doubtsFile = c.doubtsFile || c.beginsFile && c.endsFile && len(c.firstBytes) > earlier
	for _, col := range c.all {
		if t := col.suspected(); t != nil {
			*t.suspects = suspects{}
		}
	}
}
