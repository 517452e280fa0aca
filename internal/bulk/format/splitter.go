package format

import (
	"bytes"
	"cmp"
	"slices"

	"bulkhead/internal/bulk/format/marks"
)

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
	// unpadded counts, if padded, the unquoted values since reset that lack the space.
	unpadded  int
	unescaped []byte
	// marked has the last record's doubted markers.
	marked []markedField
	// paddings are the last record's.
	paddings []leftPadding

	// found has the marks of the stretch at data[base], of which so many have been visited.
	base, visited int
	found         marks.Found
	// The next stretch begins at searched, and has the given length.
	searched, stretch int
}

func (s *splitter) reset(syntax syntax, data []byte, final bool) {
	s.syntax, s.data, s.final = syntax, data, final
	s.start, s.end, s.strayQuotes, s.unpadded, s.paddings = 0, 0, 0, 0, s.paddings[:0]
	s.skipTo(0)
}

// skipTo makes the record at a place the next. It may be the only one that is read, so the stretches begin short.
func (s *splitter) skipTo(at int) {
	const firstStretch = 256
	s.end, s.breaks, s.unescaped = at, 0, s.unescaped[:0]
	s.base, s.searched, s.stretch, s.visited, s.found.Count = len(s.data), at, firstStretch, 0, 0
}

// nextMark returns the position of the next mark, or len(data).
func (s *splitter) nextMark() int {
	for s.visited == s.found.Count {
		if s.searched >= len(s.data) {
			return len(s.data)
		}
		s.base, s.visited = s.searched, 0
		s.searched, s.stretch = min(s.base+s.stretch, len(s.data)), min(2*s.stretch, marks.Stretch)
		s.found.Find(s.data[s.base:s.searched],
			marks.Set{s.delimiter, s.newline, cmp.Or(s.quote, s.newline), cmp.Or(s.escape, s.newline)})
	}
	s.visited++
	return s.base + int(s.found.At[s.visited-1])
}

// nextMarkInQuotes is nextMark, but passes most delimiters, of which prose is full.
func (s *splitter) nextMarkInQuotes() int {
	for s.visited < s.found.Count {
		at := s.base + int(s.found.At[s.visited])
		if s.visited++; s.data[at] != s.delimiter {
			return at
		}
	}
	return s.nextMark()
}

// isASCII reports whether the last record is known to be.
func (s *splitter) isASCII() bool {
	return s.start >= s.base && s.found.ASCII(s.start-s.base, s.end-s.base)
}

// next reads one record into fields.
func (s *splitter) next() outcome {
	s.start, s.breaks, s.open = s.end, 0, false
	s.fields, s.unescaped, s.marked = s.fields[:0], s.unescaped[:0], s.marked[:0]
	if s.start == len(s.data) && s.final {
		return noMoreRecords
	}
	for from := s.start; ; {
		text, null, stop, result := s.field(len(s.fields), from)
		if result != gotRecord {
			return result
		}
		if len(s.fields) <= MaxFields {
			// The reader passes on no text that is not UTF-8.
			s.fields = append(s.fields, Field{Text: text, Null: null, Delimiter: s.delimiter, UTF8: true})
		}
		if s.endsRecord(stop) {
			return gotRecord
		}
		from = s.afterDelimiter(stop)
	}
}

// field reads the field at from. It returns the position of the delimiter or line break after it, or len(data).
func (s *splitter) field(column, from int) (text []byte, null bool, stop int, result outcome) {
	if column == 0 {
		s.paddings = s.paddings[:0]
	}
	if from < len(s.data) && s.data[from] == s.quote && s.quote != 0 {
		return s.quotedField(from)
	}
	return s.unquotedField(column, from)
}

// endsRecord reports whether a field's stop is the record's, and if so sets end.
func (s *splitter) endsRecord(stop int) bool {
	if stop < len(s.data) && s.data[stop] != s.newline {
		return false
	}
	s.end = min(stop+1, len(s.data))
	return true
}

// afterDelimiter returns where the next field starts.
func (s *splitter) afterDelimiter(stop int) (from int) {
	if from = stop + 1; s.padded && from < len(s.data) {
		if c := s.data[from]; c == ' ' {
			from++
		} else if c != s.quote && c != s.delimiter && c != '\r' && c != '\n' {
			s.unpadded++
		}
	}
	return from
}

// lastField takes the line's end off a record's last field.
func (s *splitter) lastField(text []byte) []byte {
	if s.keepReturns {
		return text
	}
	return withoutReturn(text)
}

func withoutReturn(text []byte) []byte {
	for len(text) > 0 && text[len(text)-1] == '\r' {
		text = text[:len(text)-1]
	}
	return text
}

func (s *splitter) unquotedField(column, from int) (field []byte, null bool, stop int, result outcome) {
	text := partial{from: from, copyStart: -1}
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
		} else if s.sequences != sparkSequences {
			s.unescape(stop, &text)
		}
	}
	end := stop
	if stop == len(s.data) || s.data[stop] == s.newline {
		end = text.from + len(s.lastField(s.data[text.from:stop]))
	}
	raw := s.data[from:end]
	if s.trims {
		if text.copyStart < 0 && s.padsLeft(column, raw) {
			text.from = end - len(bytes.TrimLeft(raw, " "))
			if column <= MaxFields {
				s.paddings = append(s.paddings, leftPadding{column: column, spaces: text.from - from})
			}
		}
		end = text.from + len(bytes.TrimRight(s.data[text.from:end], " "))
		raw = bytes.Trim(raw, " ") // a NULL stands to the right among numbers
	}
	null = s.nulls.spell(raw) || s.isEscapedNull(raw)
	if !null && (len(raw) <= longestMarker || isPaddedNull(raw)) {
		marker := markerOf(raw)
		if marker == nulMarker && s.nulls.nulIsEmpty {
			return raw[:0], false, stop, gotRecord
		}
		s.mark(marker, raw)
	}
	return s.join(text, end), null, stop, gotRecord
}

// mark notes the field being read if it is a doubted marker.
func (s *splitter) mark(marker markers, raw []byte) {
	if marker&s.nulls.doubted != 0 && len(s.fields) <= MaxFields {
		s.marked = append(s.marked, markedField{len(s.fields), raw})
	}
}

// isEscapedNull knows \N, which as a whole field is NULL wherever sequences are decoded.
func (s *splitter) isEscapedNull(raw []byte) bool {
	return len(raw) == 2 && raw[0] == s.escape && raw[1] == 'N' && s.escape != 0 && s.sequences != sparkSequences
}

func (s *splitter) quotedField(from int) (field []byte, null bool, stop int, result outcome) {
	s.nextMark() // the opening quote
	s.quoteBreaks = s.breaks
	text := partial{from: from + 1, copyStart: -1}
	for {
		at := s.nextMarkInQuotes()
		switch {
		case at == len(s.data) && s.final:
			return nil, false, 0, unclosedQuote
		case at == len(s.data):
			s.open = true
			return nil, false, 0, needMore
		case s.data[at] == s.delimiter:
		case s.data[at] == s.newline:
			s.breaks++
		case s.data[at] != s.quote, at+1 < len(s.data) && s.data[at+1] == s.quote:
			s.unescape(at, &text)
		default:
			stop, result = s.afterQuote(at + 1)
			raw := s.data[from+1 : at]
			null = len(raw) == 0 && s.nulls.quotedEmpty || s.isEscapedNull(raw)
			if s.nulls.inQuotes && string(raw) == snowflakeNull {
				null = s.nulls.marker == snowflakeNull
				s.mark(snowflakeMarker, raw)
			}
			return s.join(text, at), null, stop, result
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

// unescape adds to text what the sequence at at stands for. A doubled quote is one too.
func (s *splitter) unescape(at int, text *partial) {
	if at+1 == len(s.data) {
		return
	}
	c, length := s.data[at+1], 1
	switch {
	case c != 0 && (c == s.quote || c == s.escape):
		s.nextMark()
	case s.sequences == sparkSequences:
		return
	case c == s.newline:
		s.breaks++
		s.nextMark()
	case c == s.delimiter:
		s.nextMark()
	default:
		c, length = s.sequences.decode(s.data[at+1:])
		if length > 1 && bytes.ContainsAny(s.data[at+2:at+1+length], string([]byte{s.delimiter, s.quote, s.escape})) {
			c, length = s.sequences.decode(s.data[at+1 : at+2])
		}
	}
	if text.copyStart < 0 {
		text.copyStart = len(s.unescaped)
	}
	s.unescaped = append(append(s.unescaped, s.data[text.from:at]...), c)
	text.from = at + 1 + length
}

func (s *splitter) join(text partial, end int) []byte {
	if text.copyStart < 0 {
		return s.data[text.from:end]
	}
	s.unescaped = append(s.unescaped, s.data[text.from:end]...)
	return s.unescaped[text.copyStart:]
}

// moveFieldsBack writes the fields over their record, which is never shorter, to spare a long one a copy.
func (s *splitter) moveFieldsBack() {
	room := s.data[s.start:]
	for i := range s.fields {
		n := copy(room, s.fields[i].Text)
		s.fields[i].Text, room = room[:n], room[n:]
	}
}

// isEmptyRow reports whether the record is blank, or nothing but delimiters.
func (s *splitter) isEmptyRow() bool {
	record := s.data[s.start:s.end]
	if len(s.fields) == 1 {
		return len(bytes.TrimSpace(record)) == 0
	}
	return s.onlyDelimiters()
}

func (s *splitter) onlyDelimiters() bool {
	return !slices.ContainsFunc(s.data[s.start:s.end], func(c byte) bool { return c != s.delimiter && c != '\r' && c != '\n' })
}

// endsInDelimiter reports whether no quotes stand for the record's last field, which is empty.
func (s *splitter) endsInDelimiter() bool {
	return bytes.HasSuffix(bytes.TrimRight(s.data[s.start:s.end], " \r\n"), []byte{s.delimiter})
}
