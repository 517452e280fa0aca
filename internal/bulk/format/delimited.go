package format

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

// syntaxes lists the ways in which a file with this top may be written, likeliest first.
func (r *Reader) syntaxes(kind Kind, top []byte) []syntax {
	d := r.dialect
	base := syntax{delimiter: d.Delimiter, newline: '\n', quote: d.quote(), escape: d.Escape, null: d.Null}
	// Old Macintosh programs end lines with a lone carriage return, and use line feeds inside quotes.
	if at := bytes.IndexAny(top, "\r\n"); at >= 0 && top[at] == '\r' && !bytes.HasPrefix(bytes.TrimLeft(top[at:], "\r"), []byte("\n")) &&
		bytes.Count(top[:at], []byte{base.quote})%2 == 0 {
		base.newline = '\r'
	}
	if d.Delimiter != 0 {
		return []syntax{base}
	}
	delimiters := ",;\t|"
	if kind == TSV {
		delimiters = "\t,;|"
	}
	all := make([]syntax, 0, len(delimiters))
	for _, base.delimiter = range []byte(delimiters) {
		all = append(all, base)
	}
	return all
}

// readLayout consumes what comes before the first row.
func (r *Reader) readLayout(ctx context.Context, kind Kind) (layout, error) {
	w := &r.window
	top, final, err := w.peek()
	if err != nil {
		return layout{}, err
	}
	syntaxes := r.syntaxes(kind, top)
	skipped, err := r.skipRows(ctx, syntaxes[0])
	if err != nil {
		return layout{}, err
	}
	result := layout{syntax: syntaxes[0]}
	if r.dialect.NoHeader {
		result.mapping = r.columns.inOrder()
	} else {
		if skipped > 0 {
			if top, final, err = w.peek(); err != nil {
				return layout{}, err
			}
		}
		var refusal *Error
		if result, refusal = (headerSearch{matcher: r.columns, split: &r.split, top: top, final: final}).find(syntaxes); refusal != nil {
			refusal.Line += skipped
			return layout{}, refusal
		}
		w.consume(int(result.size))
	}
	result.size, result.lines, result.skipped = w.offset, result.lines+skipped, result.skipped+skipped
	return result, nil
}

// skipRows applies skip_rows, and returns the number of lines that it took.
func (r *Reader) skipRows(ctx context.Context, syntax syntax) (lines int64, err error) {
	for range r.dialect.SkipRows {
		if _, err := r.window.line(ctx, syntax.newline); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, atLine(err, lines+1)
		}
		lines++
	}
	return lines, nil
}

// guessRecordStart returns the offset in data of the first record that starts
// after data[0], or -1. That byte may be inside quotes or outside, so it reads on both
// ways and takes the one that makes more sense.
func guessRecordStart(s *splitter, l layout, data []byte, final bool) int {
	outside, inside := lineEnds(l.syntax, data)
	if inside >= 0 && (outside < 0 || doubts(s, l, data[inside:], final) < doubts(s, l, data[outside:], final)) {
		return inside
	}
	return outside
}

// lineEnds returns the offsets after the first line break that follows an even
// and an odd number of quotes, or -1.
func lineEnds(syntax syntax, data []byte) (even, odd int) {
	ends, parity := [2]int{-1, -1}, 0
	for i := 0; i < len(data) && min(ends[0], ends[1]) < 0; i++ {
		switch c := data[i]; {
		case c == 0:
		case c == syntax.escape:
			i++
		case c == syntax.quote:
			parity ^= 1
		case c == syntax.newline && ends[parity] < 0:
			ends[parity] = i + 1
		}
	}
	return ends[0], ends[1]
}

// doubts counts the signs that data doesn't start at a record.
func doubts(s *splitter, l layout, data []byte, final bool) int {
	count := 0
	for s.reset(l.syntax, data, final); ; {
		switch s.next() {
		case gotRecord:
			if len(s.fields) != len(l.slots) && !s.isEmptyRow() {
				count++
			}
		case needMore, noMoreRecords:
			return count + s.strayQuotes
		default:
			return 2*len(data) - s.start // worse than any count, and the sooner the worse
		}
	}
}

// readDelimited sends the sink the records that start before end.
func (r *Reader) readDelimited(ctx context.Context, l *layout, end int64) error {
	w, s := &r.window, &r.split
	markAbsent(r.row)
	for {
		s.reset(l.syntax, w.data, w.final)
		result, err := r.sendRecords(l, end-w.offset)
		w.consume(s.end)
		line := r.extent.Lines + 1
		switch {
		case err != nil:
			return err
		case result == gotRecord, result == noMoreRecords:
			return nil
		case result == unclosedQuote:
			return r.quoteError(l, "the quote that opens here is never closed")
		case result == textAfterQuote:
			return r.quoteError(l, fmt.Sprintf("the quote that opens here is followed by more text where it closes, %s: "+
				"double each quote inside a field, or give the escape or quote option", linesDown(s.breaks-s.quoteBreaks)))
		}
		if err := w.fill(ctx); errors.Is(err, errRecordTooLong) && s.open {
			return r.quoteError(l, "the quote that opens here is still not closed, and "+err.Error())
		} else if err != nil {
			return atLine(err, line)
		}
	}
}

func linesDown(n int) string {
	if n == 0 {
		return "on the same line"
	}
	return fmt.Sprintf("%d lines down", n)
}

func (r *Reader) quoteError(l *layout, cause string) *Error {
	return &Error{Line: r.extent.Lines + 1 + int64(r.split.quoteBreaks), Column: l.name(len(r.split.fields)), Cause: cause}
}

// name is empty past the file's last column.
func (l *layout) name(field int) string {
	if field >= len(l.slots) {
		return ""
	}
	return strings.TrimSpace(l.names[field])
}

// sendRecords returns gotRecord once the next record starts at or after end.
func (r *Reader) sendRecords(l *layout, end int64) (outcome, error) {
	s, width := &r.split, len(l.slots)
	for int64(s.end) < end {
		if result := s.next(); result != gotRecord {
			return result, nil
		}
		line := r.extent.Lines + 1
		r.extent.Lines += int64(1 + s.breaks)
		s.noteSemicolons()
		var err error
		if l.direct && len(s.fields) == width && !s.fields[0].Null && s.isASCII() {
			err = r.sink.Row(r.piece, line, s.fields)
		} else {
			err = r.sendUnusual(l, line)
		}
		if err != nil {
			return gotRecord, sinkError{err}
		}
	}
	return gotRecord, nil
}

func (r *Reader) sendUnusual(l *layout, line int64) error {
	s, width := &r.split, len(l.slots)
	if width > 1 && s.isEmptyRow() {
		r.extent.SkippedLines++
		return nil
	}
	if len(s.fields) != width {
		return r.sink.BadRow(r.piece, line, l.name(len(s.fields)), r.wrongWidth(len(s.fields), width))
	}
	if !s.isASCII() && r.undecodable(s.data[s.start:s.end]) {
		for i, field := range s.fields {
			if r.undecodable(field.Text) {
				return r.sink.BadRow(r.piece, line, l.name(i), r.wrongEncoding(field.Text))
			}
		}
	}
	if l.direct {
		return r.sink.Row(r.piece, line, s.fields)
	}
	if i := l.arrange(r.row, s.fields); i >= 0 {
		return r.sink.BadRow(r.piece, line, "", fmt.Sprintf("field %d holds %s, but has no name in the header: name it, or give ignore_unknown_columns",
			i+1, excerpt(s.fields[i].Text)))
	}
	return r.sink.Row(r.piece, line, r.row)
}

func (r *Reader) wrongWidth(got, want int) string {
	count := fmt.Sprintf("%d fields", got)
	switch {
	case got == 1:
		count = "1 field"
	case got > MaxFields:
		count = fmt.Sprintf("more than %d fields", MaxFields)
	}
	if r.dialect.NoHeader {
		return fmt.Sprintf("the row has %s, but there are %d columns to fill: check the column list and the delimiter option", count, want)
	}
	return fmt.Sprintf("the row has %s, but the header has %d", count, want)
}

// undecodable also catches the replacement that a decoder writes for bytes that it doesn't know.
func (r *Reader) undecodable(text []byte) bool {
	return !utf8.Valid(text) || r.dialect.Encoding != "" && bytes.Contains(text, []byte(string(utf8.RuneError)))
}

func (r *Reader) wrongEncoding(text []byte) string {
	return fmt.Sprintf("%s is not valid %s: give the file's encoding, as in encoding = 'windows-1252'", excerpt(text), cmp.Or(r.dialect.Encoding, "UTF-8"))
}
