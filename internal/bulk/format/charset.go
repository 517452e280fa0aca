package format

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	simd "github.com/segmentio/asm/utf8"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode"
)

// charset says how the fields of one file become UTF-8.
type charset struct {
	// transcoded says that the whole text is decoded, and so that its own bytes are lost.
	transcoded bool
	// byField, if not nil, decodes each field that isn't binary.
	byField *encoding.Decoder
}

// splitsAsBytes reports whether text in e can be cut into fields before it is
// decoded: whether no delimiter, quote or escape can be part of a longer character.
func (d Dialect) splitsAsBytes(e encoding.Encoding) bool {
	if _, singleBytes := e.(*charmap.Charmap); singleBytes || e == japanese.EUCJP {
		return true
	}
	const leastSecondByte = '@'
	return e != japanese.ISO2022JP && e != unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM) && e != unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM) &&
		max(d.Delimiter, d.Quote, d.Escape) < leastSecondByte
}

// isRaw reports whether a target's column, or a view of it, takes the bytes of its field, whatever they are.
func (r *Reader) isRaw(slot int) bool {
	return slot >= 0 && r.dialect.BinaryFormat.IsRaw() && r.columns.isBinary(slot)
}

func (r *Reader) hasRawColumn() bool {
	for slot := range r.columns.Columns {
		if r.isRaw(slot) {
			return true
		}
	}
	return false
}

func (m *matcher) isBinary(slot int) bool {
	return m.Columns[slot].Binary || slices.ContainsFunc(m.Views, func(view View) bool { return view.Of == slot && view.Binary })
}

// decode leaves a replacement character for bytes that it doesn't know.
func (c charset) decode(text []byte) []byte {
	if c.byField == nil {
		return text
	}
	decoded, _ := c.byField.Bytes(text)
	return decoded
}

// decodeFields makes UTF-8 of the record's text, or returns a field that it can't and why.
func (r *Reader) decodeFields(l *layout) (field int, cause string) {
	s, c := &r.split, r.top.charset
	if !s.mayHideBytes() && (s.isASCII() || c == charset{} && !r.undecodable(s.data[s.start:s.end])) {
		return 0, ""
	}
	for i := range s.fields {
		field := &s.fields[i]
		if !r.isRaw(l.slots[i]) {
			// A column that is dropped may be binary too.
			if field.Text = c.decode(field.Text); l.slots[i] != dropped && r.undecodable(field.Text) {
				return i, r.wrongEncoding(field.Text)
			}
		} else if c.transcoded && utf8.RuneCount(field.Text) < len(field.Text) {
			return i, "a binary value's own bytes can't be told in text of this encoding: export it as hexadecimal, and give binary_format = 'hex'"
		}
	}
	return 0, ""
}

// undecodable also catches the replacement that a decoder writes for bytes that it doesn't know.
func (r *Reader) undecodable(text []byte) bool {
	return !simd.Valid(text) || r.top.charset != charset{} && bytes.Contains(text, []byte(string(utf8.RuneError)))
}

func (r *Reader) wrongEncoding(text []byte) string {
	if r.top.charset.transcoded && r.dialect.Encoding == "" {
		return excerpt(text) + " is not valid UTF-16, or holds U+FFFD, which stands for what is not: mend it, or save the file as UTF-8"
	}
	return fmt.Sprintf("%s is not valid %s: give the file's encoding, as in encoding = 'windows-1252', "+
		"or LOAD DATA's CHARACTER SET latin1", excerpt(text), cmp.Or(r.dialect.Encoding, "UTF-8"))
}
