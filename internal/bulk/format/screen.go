package format

import (
	"bytes"

	simd "github.com/segmentio/asm/utf8"
)

// screen passes the commonest records without the tests of isUsual, which would take a sixth of the time to read them.
// Most of those tests cannot apply to a given file, or can be made once for a whole window.
type screen struct {
	// valid is how much of the window is known to be UTF-8.
	valid int
	// plain is how much of it has only records for which starts decides.
	plain int
	// starts marks the bytes that begin no empty row, no joined file and no header.
	starts [256]bool
	// hasHeader is set if a later header may begin with a year.
	hasHeader bool
}

// survey prepares for the records of a window's data.
func (c *screen) survey(r *Reader, l *layout, data []byte) {
	*c = screen{hasHeader: l.copies != nil}
	lines := data[:bytes.LastIndexByte(data, l.newline)+1]
	if r.top.charset != (charset{}) || !simd.Valid(lines) {
		return
	}
	c.valid = len(lines)
	if l.mayHaveLastWords(lines) || l.hasRulers || l.bareFeeds || l.sequences == postgresSequences && l.escape != 0 || r.doubtsLineEnds(l) || isDigit(l.delimiter) {
		return
	}
	c.plain = len(lines)
	for first := byte('!'); first <= '~'; first++ {
		c.starts[first] = !c.hasHeader || isDigit(first) && l.copies.lengths[first] == 0
	}
	c.starts[l.delimiter], c.starts[l.quote], c.starts[l.escape] = false, false, false
	if l.nulls.marker != "" {
		c.starts[l.nulls.marker[0]] = false
	}
}

// passes reports true only if isUsual would, of the splitter's record.
func (c *screen) passes(s *splitter) bool {
	return s.end <= c.plain && s.breaks == 0 && c.passesLine(s.data[s.start:s.end])
}

// passesLine is passes for a record of one line, within plain.
func (c *screen) passesLine(record []byte) bool {
	const yearLen = 4
	return c.starts[record[0]] && (!c.hasHeader || len(record) > yearLen && isDigit(record[yearLen]))
}

// passing counts the first records of a run that pass and start before end. They begin at from in the stretch.
//
//go:noinline
func (c *screen) passing(stretch []byte, from, end int, stops []stop) int {
	for i, stop := range stops {
		next := stop.end()
		if from >= end || next > len(stretch) || !c.passesLine(stretch[from:next]) {
			return i
		}
		from = next
	}
	return len(stops)
}

func isDigit(c byte) bool { return c-'0' <= 9 }
