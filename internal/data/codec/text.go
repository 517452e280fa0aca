package codec

import (
	"bytes"
	"encoding/binary"
)

// In a key a string ends with a terminator, which sorts above NULL and below every character.
const (
	terminator = 0x01
	escape     = 0x02
	firstPlain = 0x03
)

func appendEscaped(dst, s []byte) []byte {
	if !needsEscape(s) {
		return append(append(dst, s...), terminator)
	}
	for _, c := range s {
		if c < firstPlain {
			dst, c = append(dst, escape), c+firstPlain
		}
		dst = append(dst, c)
	}
	return append(dst, terminator)
}

func needsEscape(s []byte) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; len(s) >= 8; s = s[8:] {
		if word := binary.LittleEndian.Uint64(s); (word-firstPlain*ones)&^word&highs != 0 {
			return true
		}
	}
	for _, c := range s {
		if c < firstPlain {
			return true
		}
	}
	return false
}

// unescape reads a string without its terminator. It copies only if there are escapes.
func unescape(b []byte) []byte {
	if bytes.IndexByte(b, escape) < 0 {
		return b
	}
	s := make([]byte, 0, len(b))
	for i := 0; i < len(b); i++ {
		if b[i] == escape && i+1 < len(b) {
			i++
			s = append(s, b[i]-firstPlain)
		} else {
			s = append(s, b[i])
		}
	}
	return s
}
