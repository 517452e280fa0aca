package format

import (
	"bytes"
	"strings"
)

// blanks are what may stand around a file's lines.
const blanks = " \t\r\n" + ctrlZ

// endsLinesInReturn knows the files of old Macintosh programs, which use line feeds only inside quotes.
func (d Dialect) endsLinesInReturn(s syntax, top []byte) bool {
	at := bytes.IndexByte(top, '\r')
	if d.Exporter != "" || at < 0 {
		return false
	}
	rest := top
	for i := int64(0); i < d.SkipRows && len(rest) > 0; i++ { // their quotes mean nothing
		_, rest, _ = bytes.Cut(rest, []byte{'\r'})
	}
	if s.hasOnlyReturns(top) || d.SkipRows > 0 && bytes.IndexByte(top[:len(top)-len(rest)], '\n') < 0 && s.hasOnlyReturns(rest) {
		return true
	}
	// A row may hold a carriage return, where a header doesn't.
	return !d.NoHeader && !bytes.HasPrefix(bytes.TrimLeft(top[at:], "\r"), []byte("\n")) && bytes.IndexByte(top[:at], '\n') < 0 && bytes.Count(top[:at], []byte{s.quote})%2 == 0
}

// hasOnlyReturns is true if there is one outside quotes, and no line feed.
func (s syntax) hasOnlyReturns(text []byte) bool {
	returns, feeds, _ := s.firstBreaks(text)
	return returns >= 0 && feeds < 0
}

// firstBreaks finds the first of each kind outside quotes, or -1, and tells whether a quote is left open. Only a field's first quote opens it.
func (s syntax) firstBreaks(text []byte) (returns, feeds int, quoted bool) {
	returns, feeds = -1, -1
	for i, mayOpen := 0, true; i < len(text) && (returns < 0 || feeds < 0); i++ {
		switch c := text[i]; {
		case c == s.escape && c != 0:
			i, mayOpen = i+1, false
		case c == s.quote && c != 0 && (quoted || mayOpen):
			quoted, mayOpen = !quoted, true // a doubled one opens it again
		case quoted:
		case c == '\r' && returns < 0:
			returns, mayOpen = i, true
		case c == '\n' && feeds < 0:
			feeds, mayOpen = i, true
		default:
			mayOpen = c == '\r' || c == '\n' || c == s.delimiter
		}
	}
	return returns, feeds, quoted
}

func (s syntax) otherNewline() byte { return '\r' + '\n' - s.newline }

// hasOtherNewline reports whether text has the kind of line end that the file does not use, outside any quotes that close.
func (s syntax) hasOtherNewline(text []byte) bool {
	returns, feeds, open := s.firstBreaks(text)
	if open {
		return bytes.IndexByte(text, s.otherNewline()) >= 0
	} else if s.newline == '\r' {
		return feeds >= 0
	}
	return returns >= 0
}

// checkDropped refuses a header, a title or a skipped line in which text follows the other kind of line end, since that may be rows.
func (s syntax) checkDropped(text []byte, line int64) error {
	if !s.hasOtherNewline(bytes.Trim(text, " \t\r\n")) {
		return nil
	}
	return mixedLineEnds(line)
}

// mayEndLines reports whether a record that has the fields of a row also has the other kind of line end, which would pass for text.
// Among several fields it is text, since the parts around it would be no rows, but for an LF with nothing before or after it,
// or in a last record that ends in LF, as lines do that were added to the file.
func (r *Reader) mayEndLines(l *layout) bool {
	if !r.doubtsLineEnds(l) {
		return false
	}
	record := withoutReturn(bytes.TrimSuffix(r.split.data[r.split.start:r.split.end], []byte{l.newline}))
	if bytes.IndexByte(record, l.otherNewline()) < 0 || !l.hasOtherNewline(record) {
		return false
	}
	if s := &r.split; s.end == len(s.data) && s.end < len(r.window.data) && s.data[s.end-1] != l.newline {
		return true
	}
	inner := bytes.Trim(record, strings.ReplaceAll(blanks, string(rune(l.delimiter)), ""))
	return len(l.slots) == 1 || bytes.Count(inner, []byte{'\n'}) < bytes.Count(record, []byte{'\n'})
}

func mixedLineEnds(line int64) error {
	return fatal(line, "lines end in both CR and LF, so this one may hold rows: "+
		"give all lines the same ending, quote a value that holds the other, or give line_end = 'lf' if only LF ends a line")
}

// vouchesForDropped reports whether line_end settles what checkDropped doubts. It does not if only blank lines would be left of the file.
func (d Dialect) vouchesForDropped(rest []byte) bool {
	return d.LineEnd != "" && len(bytes.TrimSpace(rest)) > 0
}

// doubtsLineEnds reports whether mayEndLines can be true of any record of a file.
func (r *Reader) doubtsLineEnds(l *layout) bool {
	return l.newline != '\n' || len(l.slots) == 1 && !l.keepReturns && r.dialect.LineEnd == "" && r.dialect.Exporter == ""
}
