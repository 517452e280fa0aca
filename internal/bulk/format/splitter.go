package format

import (
	"bytes"
	"cmp"

	"bulkhead/internal/bulk/format/marks"
)

// syntax is a dialect with nothing left open. A quote or escape of 0 is none.
type syntax struct {
	delimiter, newline, quote, escape byte
	null                              string
}

// outcome is what a splitter found next.
type outcome uint8

const (
	gotRecord outcome = iota
	// needMore: the record runs past the data. Call reset with more, from its start.
	needMore
	noMoreRecords
	unclosedQuote
	textAfterQuote
)

// splitter cuts delimited text into records and fields, with no I/O. It visits
// only the bytes that can end a field, and copies only fields that hold escapes.
type splitter struct {
	syntax
	data  []byte
	final bool

	// The last record is data[start:end], line break included.
	start, end int
	// fields holds at most MaxFields+1, which is enough to tell that there are too many.
	fields []Field
	// breaks counts the line breaks inside the record, as far as it was read.
	breaks int
	// quoteBreaks is what breaks was where the last quoted field opened.
	quoteBreaks int
	// open says that the data ran out inside quotes.
	open bool
	// strayQuotes counts quotes inside unquoted fields since reset.
	strayQuotes int
	unescaped   []byte

	// found has the marks of the stretch at data[base], of which so many have been visited.
	base, visited int
	found         marks.Found
}

func (s *splitter) reset(syntax syntax, data []byte, final bool) {
	s.syntax, s.data, s.final = syntax, data, final
	s.start, s.end, s.strayQuotes = 0, 0, 0
	s.base, s.visited, s.found.Count = -marks.Stretch, 0, 0
}

// nextMark returns the position of the next mark, or len(data).
func (s *splitter) nextMark() int {
	for s.visited == s.found.Count {
		if s.base += marks.Stretch; s.base >= len(s.data) {
			return len(s.data)
		}
		s.visited = 0
		s.found.Find(s.data[s.base:min(s.base+marks.Stretch, len(s.data))],
			marks.Set{s.delimiter, s.newline, cmp.Or(s.quote, s.newline), cmp.Or(s.escape, s.newline)})
	}
	s.visited++
	return s.base + int(s.found.At[s.visited-1])
}

// isASCII reports whether the last record is known to be.
func (s *splitter) isASCII() bool {
	return s.start >= s.base && s.found.ASCII(s.start-s.base, s.end-s.base)
}

// next reads one record into fields.
func (s *splitter) next() outcome {
	s.start, s.breaks, s.open = s.end, 0, false
	s.fields, s.unescaped = s.fields[:0], s.unescaped[:0]
	if s.start == len(s.data) && s.final {
		return noMoreRecords
	}
	for from := s.start; ; {
		if !s.opensQuote(from) {
			var ended bool
			if from, ended = s.plainFields(from); ended {
				s.end = from
				return gotRecord
			}
		}
		var text []byte
		var stop int
		var null bool
		var result outcome
		if s.opensQuote(from) {
			text, stop, result = s.quotedField(from)
		} else {
			text, null, stop, result = s.unquotedField(from)
		}
		if result != gotRecord {
			return result
		}
		if count := len(s.fields); count <= MaxFields {
			s.fields = append(s.fields, Field{})
			s.fields[count].set(text, null)
		}
		if stop == len(s.data) || s.data[stop] == s.newline {
			s.end = min(stop+1, len(s.data))
			return gotRecord
		}
		from = stop + 1
	}
}

// plainFields takes fields until the record ends or it meets anything unusual,
// and returns where the next field starts.
func (s *splitter) plainFields(from int) (next int, ended bool) {
	ends, fields := s.found.At[s.visited:s.found.Count], s.fields[len(s.fields):cap(s.fields)]
	ends = ends[:min(len(ends), len(fields))]
	n, from := cutFields(fields, ends, s.data, s.base, from, s.delimiter)
	if n < len(ends) {
		if at := s.base + int(ends[n]); s.data[at] == s.newline {
			text := withoutReturn(s.data[from:at])
			fields[n].set(text, isNull(text))
			n, from, ended = n+1, at+1, true
		}
	}
	if s.null != "" {
		for i := range fields[:n] {
			fields[i].Null = fields[i].Null || string(fields[i].Text) == s.null
		}
	}
	s.visited, s.fields = s.visited+n, s.fields[:len(s.fields)+n]
	return from, ended
}

// cutFields is the hot loop. It fills fields for as long as their ends, which count
// from base, are delimiters. It has so little state that all stays in registers.
//
//go:noinline
func cutFields(fields []Field, ends []uint16, data []byte, base, from int, delimiter byte) (n, next int) {
	fields, data = fields[:len(ends)], data[:len(data):len(data)]
	for ; n < len(ends); n++ {
		at := base + int(ends[n])
		if data[at] != delimiter {
			break
		}
		text := data[from:at]
		if fields[n].set(text, false); isNull(text) {
			fields[n].Null = true
		}
		from = at + 1
	}
	return n, from
}

// set fills a field of delimited text. The reader passes on no record that is not UTF-8.
func (f *Field) set(text []byte, null bool) {
	f.Text, f.Null, f.Absent, f.Typed, f.Semicolons, f.UTF8 = text, null, false, false, false, true
}

func (s *splitter) opensQuote(at int) bool {
	return at < len(s.data) && s.data[at] == s.quote && s.quote != 0
}

func isNull(text []byte) bool {
	return len(text) <= 2 && (len(text) == 0 || string(text) == `\N`)
}

func withoutReturn(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] == '\r' {
		text = text[:len(text)-1]
	}
	return text
}

// unquotedField reads the field at from. It returns the position of the delimiter or
// line break after it, or len(data).
func (s *splitter) unquotedField(from int) (field []byte, null bool, stop int, result outcome) {
	text := partial{from: from, copyStart: -1}
	literalEnd := from
	for {
		stop = s.nextMark()
		if stop == len(s.data) && !s.final {
			return nil, false, 0, needMore
		}
		if stop == len(s.data) || s.data[stop] == s.delimiter || s.data[stop] == s.newline {
			break
		}
		if s.data[stop] == s.quote {
			s.strayQuotes++
		} else if s.escapes(stop, &text) {
			literalEnd = stop + 2
		}
	}
	end := stop
	if stop == len(s.data) || s.data[stop] == s.newline {
		end = literalEnd + len(withoutReturn(s.data[literalEnd:stop]))
	}
	field = s.join(text, end)
	return field, text.copyStart < 0 && (isNull(field) || string(field) == s.null), stop, gotRecord
}

func (s *splitter) quotedField(from int) (field []byte, stop int, result outcome) {
	s.nextMark() // the opening quote
	s.quoteBreaks = s.breaks
	text := partial{from: from + 1, copyStart: -1}
	for {
		at := s.nextMark()
		switch {
		case at == len(s.data) && s.final:
			return nil, 0, unclosedQuote
		case at == len(s.data):
			s.open = true
			return nil, 0, needMore
		case s.data[at] == s.delimiter:
		case s.data[at] == s.newline:
			s.breaks++
		case s.data[at] != s.quote, at+1 < len(s.data) && s.data[at+1] == s.quote:
			s.escapes(at, &text)
		default:
			stop, result = s.afterQuote(at + 1)
			return s.join(text, at), stop, result
		}
	}
}

// afterQuote expects the end of a field at from.
func (s *splitter) afterQuote(from int) (stop int, result outcome) {
	stop = s.nextMark()
	atEnd := stop == len(s.data)
	switch {
	case stop > from && len(bytes.TrimLeft(s.data[from:stop], "\r")) > 0:
		return 0, textAfterQuote
	case atEnd && !s.final:
		return 0, needMore
	case atEnd, s.data[stop] == s.newline, s.data[stop] == s.delimiter && stop == from:
		return stop, gotRecord
	}
	return 0, textAfterQuote
}

// partial is a field's text so far: unescaped[copyStart:], if copyStart isn't
// negative, and then data[from:].
type partial struct{ from, copyStart int }

// escapes drops the byte at at if a mark follows it, and takes that mark as text.
func (s *splitter) escapes(at int, text *partial) bool {
	if at+1 == len(s.data) {
		return false
	}
	switch c := s.data[at+1]; {
	case c == s.newline:
		s.breaks++
	case c == 0 || c != s.delimiter && c != s.quote && c != s.escape:
		return false
	}
	s.nextMark()
	if text.copyStart < 0 {
		text.copyStart = len(s.unescaped)
	}
	s.unescaped = append(s.unescaped, s.data[text.from:at]...)
	text.from = at + 1
	return true
}

func (s *splitter) join(text partial, end int) []byte {
	if text.copyStart < 0 {
		return s.data[text.from:end]
	}
	s.unescaped = append(s.unescaped, s.data[text.from:end]...)
	return s.unescaped[text.copyStart:]
}

func (s *splitter) noteSemicolons() {
	if s.delimiter == ';' {
		for i := range s.fields {
			s.fields[i].Semicolons = true
		}
	}
}

// isEmptyRow reports whether the record is blank, or nothing but delimiters.
func (s *splitter) isEmptyRow() bool {
	for _, field := range s.fields {
		if !field.Null || len(field.Text) > 0 {
			return len(s.fields) == 1 && len(bytes.TrimSpace(s.data[s.start:s.end])) == 0
		}
	}
	return true
}
