package convert

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var errNotUTF8 = errors.New("is not valid UTF-8: name the file's character set " +
	"with the option encoding, or LOAD DATA's CHARACTER SET")

const whiteSpace = " \t\n\v\f\r"

// text is CHAR, VARCHAR or one of the TEXT types.
type text struct{ schema.Type }

func (t *text) parse(v *codec.Value, field *format.Field) error {
	b := field.Text
	if !field.UTF8 && !isASCII(b) && !utf8.Valid(b) {
		return errNotUTF8
	}
	if !spells(&t.Type, b) {
		return fmt.Errorf("has a character that %s cannot hold: change the column to utf8mb4", t.Type)
	}
	if int64(len(b)) > t.Length {
		length, unit := len(b), "bytes"
		if !t.Large {
			length, unit = utf8.RuneCount(b), "characters"
		}
		// Only white space may be cut off.
		excess := max(length-int(t.Length), 0)
		if len(b)-len(bytes.TrimRight(b, whiteSpace)) < excess {
			return fmt.Errorf("%w for %s: it has %d %s", ErrTooLong, t.Type, length, unit)
		}
		b = b[:len(b)-excess]
	}
	for t.Fixed && len(b) > 0 && b[len(b)-1] == ' ' {
		b = b[:len(b)-1]
	}
	v.Bytes = b
	return nil
}

// spells is schema.Spells, but spares most values a copy.
func spells(t *schema.Type, text []byte) bool {
	return t.Collation == "" || schema.CharacterBytes(t.Collation) == utf8.UTFMax || isASCII(text) || schema.Spells(t.Collation, string(text))
}

// isASCII is quicker than utf8.Valid on short strings, as it has no loop over single bytes.
func isASCII(b []byte) bool {
	var all uint64
	switch n := len(b); {
	case n >= 8:
		all = binary.LittleEndian.Uint64(b[n-8:])
		for ; len(b) > 8; b = b[8:] {
			all |= binary.LittleEndian.Uint64(b)
		}
	case n >= 4:
		all = uint64(binary.LittleEndian.Uint32(b) | binary.LittleEndian.Uint32(b[n-4:]))
	case n > 0:
		all = uint64(b[0] | b[n/2] | b[n-1])
	}
	return all&0x8080808080808080 == 0
}

// enum finds a label as a key of the column's collation would.
type enum struct {
	schema.Type
	collate   func(dst, text []byte) []byte
	positions map[string]int64
	spelt     labelCache
	key       []byte
	refusal   error
}

func newEnum(t schema.Type) *enum {
	e := &enum{Type: t, positions: map[string]int64{}, collate: codec.Collator(t.Collation)}
	for i, label := range slices.Backward(t.Labels) {
		e.positions[string(e.keyOf([]byte(label)))] = int64(i + 1)
	}
	for _, label := range t.Labels {
		e.spelt.add(label, e.positions[string(e.keyOf([]byte(label)))])
	}
	return e
}

func (e *enum) keyOf(label []byte) []byte {
	e.key = e.collate(e.key[:0], bytes.TrimRight(label, " "))
	return e.key
}

var booleanDigits = map[string][]byte{"false": []byte("0"), "true": []byte("1")}

func (e *enum) parse(v *codec.Value, field *format.Field) error {
	if !utf8.Valid(field.Text) {
		return errNotUTF8
	} else if !spells(&e.Type, field.Text) { // though its key may be a label's
		return errors.New("is not one of the labels")
	}
	if v.Int = e.positions[string(e.keyOf(field.Text))]; v.Int != 0 {
		return nil
	}
	if digit, isBoolean := booleanDigits[string(field.Text)]; isBoolean && field.Typed {
		if v.Int = e.positions[string(e.keyOf(digit))]; v.Int != 0 {
			return nil
		}
	}
	// MySQL reads a number that is no label as a label's position.
	position, err := strconv.ParseUint(string(bytes.TrimLeft(bytes.TrimRight(field.Text, " "), whiteSpace)), 10, 16)
	if err != nil || position == 0 || position > uint64(len(e.Labels)) {
		if e.refusal == nil { // spelling the type for each of a million bad rows would outrun the collector
			e.refusal = fmt.Errorf("is not a value of %.300s", e.Type)
		}
		return e.refusal
	}
	v.Int = int64(position)
	return nil
}
