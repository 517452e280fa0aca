// Package infile reads text as MySQL's LOAD DATA does, and respells it in the mysql dialect of package format, one row to a line.
// Terminators of any length can only be found from a file's start, but the result can be cut anywhere and read by all workers.
package infile

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format/blank"
)

// Syntax is the FIELDS, LINES and IGNORE clauses.
type Syntax struct {
	FieldEnd, LineEnd, LineStart string
	// Quote and Escape are one byte, or empty.
	Quote, Escape string
	IgnoredLines  uint64
	// KeepsReturns allows some rows to end in a carriage return before a LineEnd of LF. If all do, the file has CRLF.
	KeepsReturns bool
	// DropsBlank makes nothing of a blank input. Respelled, that would look like one whose header was ignored.
	DropsBlank bool
}

// Default is the syntax of a statement with none of the clauses.
var Default = Syntax{FieldEnd: "\t", LineEnd: "\n", Escape: `\`}

const (
	bufferLen = 64 << 10
	// longestMark bounds a terminator or prefix.
	longestMark = 1 << 10
	// null is how the result spells NULL.
	null = `\N`
	// byteOrderMark is UTF-8's.
	byteOrderMark = "\xef\xbb\xbf"
	// none is no byte.
	none = -1
)

// Check refuses a syntax that cannot be read.
func (s Syntax) Check() error {
	switch {
	case len(s.Quote) > 1 || len(s.Escape) > 1:
		return fault.New(fault.BadInput, "Field separator argument is not what is expected; check the manual").WithCode(1083)
	case s.FieldEnd == "" || s.LineEnd == "" || s.FieldEnd == s.LineEnd:
		return fault.NotSupported("LOAD DATA with fields of fixed width, or with no terminator that ends only lines")
	case max(len(s.FieldEnd), len(s.LineEnd), len(s.LineStart)) > longestMark:
		return fault.NotSupported("a terminator or prefix of more than %d bytes", longestMark)
	}
	return nil
}

// Options are those under which an import reads the result, and takes nothing in it for another writer's habit.
func (s Syntax) Options() map[string]string {
	return map[string]string{
		"dialect": "mysql", "line_end": "lf", "trailing_delimiter": "field", "compression": "none", "binary_format": "raw",
		"skip_rows": strconv.FormatUint(s.IgnoredLines, 10),
	}
}

// spellings has the bytes that the result escapes. The last two could pass for a byte order mark.
var spellings = [256]string{
	0: `\0`, '\t': `\t`, '\n': `\n`, '\r': `\r`, 0x1a: `\Z`, '\\': `\\`, 0xfe: "\\\xfe", 0xff: "\\\xff",
}

// Respell copies all of in, whose rows are to have so many fields. An ignored line becomes an empty one, so that rows keep their numbers.
func (s Syntax) Respell(out io.Writer, in io.Reader, fields int) error {
	r := &respeller{Syntax: s, in: bufio.NewReaderSize(in, bufferLen), out: out, quote: byteOf(s.Quote), escape: byteOf(s.Escape)}
	if s.DropsBlank {
		r.has(blank.Longest + 1)
		if r.ended && blank.Is(r.window) {
			return nil
		}
	}
	for c, spelling := range spellings {
		r.special[c] = spelling != "" || c == r.quote || c == r.escape || c == int(s.FieldEnd[0]) || c == int(s.LineEnd[0])
	}
	for c, special := range r.special {
		if !special {
			r.plain[c] = byte(c)
		}
	}
	if c := int(s.FieldEnd[0]); len(s.FieldEnd) == 1 && c != r.quote && c != r.escape && c != int(s.LineEnd[0]) {
		r.plain[c] = '\t'
	}
	if s.LineStart == "" && r.take(byteOrderMark) { // a quote after it still opens a field
		r.text = append(r.text, byteOrderMark...)
	}
	for ; r.lines < s.IgnoredLines && r.has(1); r.lines++ {
		r.skipLine()
		r.text = append(r.text, '\n')
		r.spill()
	}
	for ; r.err == nil && r.findRow(); r.lines++ {
		r.row(fields)
		r.spill()
	}
	if r.returns > 0 && r.returns == r.rowEnds {
		r.err = cmp.Or[error](r.err, fault.New(fault.BadInput,
			`every row ends in a carriage return and a line feed: give LINES TERMINATED BY '\r\n'`))
	}
	if r.err == nil {
		_, r.err = out.Write(r.text)
	}
	return r.err
}

func byteOf(s string) int {
	if s == "" {
		return none
	}
	return int(s[0])
}

type respeller struct {
	Syntax
	quote, escape int
	// special has the bytes that are not simply copied.
	special [256]bool
	// plain has what each byte of plainFields becomes, or 0.
	plain [256]byte

	in *bufio.Reader
	// window is what in has buffered, and at the next byte of it.
	window []byte
	at     int
	ended  bool
	lines  uint64
	// rowEnds counts the rows' terminators, and returns those that come after a carriage return.
	rowEnds, returns uint64

	out io.Writer
	// text has yet to be written.
	text []byte
	err  error
}

// has reports whether n more bytes are in the window, or can be read.
func (r *respeller) has(n int) bool { return len(r.window)-r.at >= n || r.refill(n) }

func (r *respeller) refill(n int) bool {
	if r.ended || r.err != nil {
		return false
	}
	_, _ = r.in.Discard(r.at) // they are buffered
	_, err := r.in.Peek(n)
	if r.ended = err == io.EOF; err != nil && !r.ended { //nolint:errorlint // a wrapped EOF is a broken connection
		r.err = err
	}
	r.window, _ = r.in.Peek(r.in.Buffered())
	r.at = 0
	return err == nil
}

// take consumes a mark if it is next.
func (r *respeller) take(mark string) bool {
	if !r.has(len(mark)) || r.window[r.at] != mark[0] || len(mark) > 1 && !bytes.HasPrefix(r.window[r.at:], []byte(mark)) {
		return false
	}
	r.at += len(mark)
	return true
}

// spill writes the text out once there is enough.
func (r *respeller) spill() {
	if len(r.text) < bufferLen {
		return
	}
	if r.err == nil {
		_, r.err = r.out.Write(r.text)
	}
	r.text = r.text[:0]
}

// skipLine heeds no quote, as MySQL's doesn't.
func (r *respeller) skipLine() {
	for broken := false; !r.take(r.LineEnd); {
		if !r.has(1) && broken { // it may have taken every row
			r.failOnLineEnd()
		}
		if !r.has(1) {
			return
		}
		broken = broken || r.isBreak()
		if r.at++; int(r.window[r.at-1]) == r.escape && r.has(1) {
			r.at++
		}
	}
}

func (r *respeller) isBreak() bool { return r.window[r.at] == '\n' || r.window[r.at] == '\r' }

func (r *respeller) failOnLineEnd() {
	r.err = cmp.Or[error](r.err, fault.New(fault.BadInput, "line %d ends in another line break than %q: "+
		`give LINES TERMINATED BY '\n', '\r\n' or '\r', as the file has it`, r.lines+1, r.LineEnd))
}

func (r *respeller) takeRowEnd() bool {
	taken := r.take(r.LineEnd)
	if taken {
		r.rowEnds++
	}
	return taken
}

// checkBreak is for a line break that is about to become a part of an unquoted value.
func (r *respeller) checkBreak() {
	switch {
	case strings.Trim(r.LineEnd, "\r\n") != "":
	case !r.has(2) && r.rowEnds == 0: // all the file's lines have made one row
		r.failOnLineEnd()
	case r.LineEnd == "\n" && bytes.HasPrefix(r.window[r.at:], []byte("\r\n")):
		r.returns++
		if !r.KeepsReturns && r.err == nil {
			r.err = fault.New(fault.BadInput, "line %d ends in a carriage return and a line feed: "+
				`give LINES TERMINATED BY '\r\n', or '\n' if the return belongs to the last value`, r.lines+1)
		}
	}
}

func (r *respeller) findRow() bool {
	for r.LineStart != "" && r.has(1) && !r.take(r.LineStart) {
		r.at++
	}
	return r.has(1)
}

// row allows a terminator after the last of the fields.
func (r *respeller) row(fields int) {
	for read := 0; ; {
		n := r.plainFields()
		if n == 0 && !r.field() {
			break
		}
		if read += max(n, 1); read == fields && (!r.has(1) || r.takeRowEnd()) {
			break
		}
		r.text = append(r.text, '\t')
		r.spill()
	}
	r.text = append(r.text, '\n')
}

// plainFields is a shortcut for calls of field that would only copy, and report true. It returns how many it stands for.
func (r *respeller) plainFields() int {
	const reach = 256 // bounds what is translated in vain
	rest, plain := r.window[r.at:min(r.at+reach, len(r.window))], &r.plain
	r.text = slices.Grow(r.text, reach)
	text := r.text[len(r.text):][:len(rest)]
	for i, c := range rest {
		spelt := plain[c]
		if spelt == 0 {
			text = text[:i]
			break
		}
		text[i] = spelt
	}
	if r.quote != none {
		text, _, _ = bytes.Cut(text, []byte("NULL"))
	}
	end := bytes.LastIndexByte(text, '\t')
	if end < 0 {
		return 0
	}
	r.text, r.at = r.text[:len(r.text)+end], r.at+end+1
	return bytes.Count(text, []byte{'\t'})
}

// field reports whether the line goes on after it.
func (r *respeller) field() (more bool) {
	quoted := r.quote != none && r.take(r.Quote)
	start, marked, long := len(r.text), false, false
	for closed := false; !closed; {
		r.copyPlain()
		if long = long || len(r.text)-start > bufferLen; long { // it is no NULL, so it need not be held
			r.spill()
		}
		switch {
		case r.at == len(r.window) && r.has(1):
		case !r.has(1):
			if closed = true; quoted && r.err == nil {
				r.err = fault.New(fault.BadInput, "a quote in row %d is never closed: check ENCLOSED BY and the terminators", r.lines+1)
			}
		case r.isEscape():
			c := r.window[r.at+1]
			if i := strings.IndexByte("0bnrtZ", c); i >= 0 {
				c = "\x00\b\n\r\t\x1a"[i]
			}
			r.at, marked = r.at+2, marked || c == 'N'
			r.put(c)
		case !quoted && r.takeRowEnd():
			closed = true
		case !quoted && r.take(r.FieldEnd):
			closed, more = true, true
		case quoted && r.take(r.Quote):
			if r.take(r.Quote) {
				r.put(r.Quote[0])
			} else if !r.has(1) || r.takeRowEnd() {
				closed = true
			} else if more = r.take(r.FieldEnd); more {
				closed = true
			} else if closed = r.isBreak(); closed { // or the rows after it would become this value
				r.failOnLineEnd()
			} else {
				r.put(r.Quote[0])
			}
		case r.has(1):
			if !quoted && r.isBreak() {
				r.checkBreak()
			}
			r.put(r.window[r.at])
			r.at++
		}
	}
	if long {
		return more
	}
	if value := r.text[start:]; marked && len(value) == 1 || r.quote != none && !quoted && string(value) == "NULL" {
		r.text = append(r.text[:start], null...)
	}
	return more
}

// isEscape reports whether an escape is next, with a byte after it. One that is also the quote escapes only itself.
func (r *respeller) isEscape() bool {
	return int(r.window[r.at]) == r.escape && r.has(2) && (r.escape != r.quote || int(r.window[r.at+1]) == r.escape)
}

func (r *respeller) copyPlain() {
	rest, n := r.window[r.at:], 0
	for n < len(rest) && !r.special[rest[n]] {
		n++
	}
	r.text, r.at = append(r.text, rest[:n]...), r.at+n
}

func (r *respeller) put(c byte) {
	if spelling := spellings[c]; spelling != "" {
		r.text = append(r.text, spelling...)
	} else {
		r.text = append(r.text, c)
	}
}
