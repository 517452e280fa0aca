package format

import (
	"bytes"
	"encoding/base64"
)

// MySQL Shell writes MySQL's dialect, except that it encodes binary columns: in base64, unless it is told otherwise.

// checkShellEncoding refuses to take a binary column's fields for its bytes if the file seems to be MySQL Shell's.
func (r *Reader) checkShellEncoding(l *layout, rows []byte, final bool) *Error {
	if r.dialect.BinaryFormat != "" || !r.dialect.NoHeader {
		return nil
	}
	for i, slot := range l.slots {
		if slot < 0 || !r.columns.isBinary(slot) {
			continue
		}
		if shellChunk.MatchString(r.columns.url) || r.dialect.Exporter == MySQL && r.beginsInBase64(l, i, rows, final) {
			return &Error{Column: l.name(i), Cause: mayBeShells.Error()}
		}
	}
	return nil
}

// beginsInBase64 reports whether a field is base64 in all of the first rows, and has its padding in one of them.
func (r *Reader) beginsInBase64(l *layout, field int, rows []byte, final bool) (padded bool) {
	s := &r.split
	s.reset(l.syntax, rows, final)
	for row := 0; row < sampledRows && s.next() == gotRecord; row++ {
		if !l.fits(s) || s.fields[field].Null {
			continue
		}
		text := s.fields[field].Text
		if _, err := base64.StdEncoding.AppendDecode(nil, text); err != nil {
			return false
		}
		padded = padded || bytes.HasSuffix(text, []byte("="))
	}
	return padded
}
