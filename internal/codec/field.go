package codec

import (
	"bytes"
	"math"

	"bulkhead/internal/schema"
)

// form is an encoding that several kinds share. The forms before formFloat
// have the same bytes in a key and in a row's value.
type form uint8

const (
	formInt form = iota
	formUint
	formDecimal
	formInstant
	formRowID
	formFloat
	formBytes
	formCollated
)

// field encodes one column.
type field struct {
	form      form
	collation *collation
	position  int
	// absent is what a row holds that was written before the column was added.
	absent []byte
	// fixed is what every new row holds, whatever the caller gives, while SQL does not show the column.
	fixed *Value
}

func newField(t schema.Type) field {
	switch t.Kind {
	case schema.Decimal:
		return field{form: formDecimal}
	case schema.DateTime, schema.Timestamp, schema.Time:
		return field{form: formInstant}
	case schema.RowID:
		return field{form: formRowID}
	case schema.Float:
		return field{form: formFloat}
	case schema.Text, schema.Binary, schema.JSON:
		if t.Collation != "" {
			return field{form: formCollated, collation: collations[t.Collation]()}
		}
		return field{form: formBytes}
	default:
		if t.Unsigned {
			return field{form: formUint}
		}
		return field{form: formInt}
	}
}

// Encode returns v as a row stores it, which is what schema.Column.Backfill holds.
func Encode(t schema.Type, v Value) []byte {
	f := newField(t)
	return f.appendValue(nil, &v)
}

// lossy reports whether several values share a key, so that a row must keep its own.
func (f *field) lossy() bool { return f.form == formFloat || f.form == formCollated }

func (f *field) of(row []Value) *Value {
	if f.fixed != nil {
		return f.fixed
	}
	return &row[f.position]
}

func (f *field) appendValue(dst []byte, v *Value) []byte {
	if v.Null {
		return append(dst, nullTag)
	}
	switch f.form {
	case formInt:
		return appendInt(dst, v.Int)
	case formUint:
		return appendUint(dst, uint64(v.Int))
	case formDecimal:
		return appendDecimal(dst, v)
	case formInstant:
		return appendInstant(dst, v.Int)
	case formRowID:
		return appendUint(appendUint(dst, v.Origin), uint64(v.Int))
	case formFloat:
		return appendInt(dst, orderFloat(v.Int))
	default:
		return append(appendUint(dst, uint64(len(v.Bytes))), v.Bytes...)
	}
}

func (f *field) appendKey(dst []byte, v *Value) []byte {
	switch {
	case v.Null:
		return append(dst, nullTag)
	case f.form == formBytes:
		return appendEscaped(dst, v.Bytes)
	case f.form == formCollated:
		return f.collation.appendKey(dst, v.Bytes)
	case f.form == formFloat && v.Int == math.MinInt64: // -0.0 equals 0.0
		return appendInt(dst, 0)
	default:
		return f.appendValue(dst, v)
	}
}

// valueLen is the length of the value at the start of b, or more than len(b) if it is cut short.
func (f *field) valueLen(b []byte) int {
	n := numberLen(b[0])
	switch {
	case f.form <= formDecimal || n > len(b) || b[0] == nullTag:
		return n
	case f.form >= formBytes:
		return n + int(min(uint64(readInt(b[:n])), uint64(len(b))))
	case f.form == formInstant && hasFraction(b[:n]):
		return n + fractionLen
	case f.form == formRowID && n == len(b):
		return n + 1
	case f.form == formRowID:
		return n + numberLen(b[n])
	default:
		return n
	}
}

// keyLen is valueLen for a column of a key.
func (f *field) keyLen(b []byte) int {
	switch {
	case len(b) == 0:
		return 1
	case f.form < formBytes || b[0] == nullTag:
		return f.valueLen(b)
	case f.form == formCollated:
		return collatedLen(b)
	}
	if end := bytes.IndexByte(b, terminator); end >= 0 {
		return end + 1
	}
	return len(b) + 1
}

// readValue reads b, which is exactly one value.
func (f *field) readValue(b []byte) Value {
	if b[0] == nullTag {
		return Value{Null: true}
	}
	switch f.form {
	case formInt, formUint:
		return Value{Int: readInt(b)}
	case formDecimal:
		return readDecimal(b)
	case formInstant:
		return Value{Int: readInstant(b)}
	case formRowID:
		n := numberLen(b[0])
		return Value{Origin: uint64(readInt(b[:n])), Int: readInt(b[n:])}
	case formFloat:
		return Value{Int: orderFloat(readInt(b))}
	default:
		return Value{Bytes: b[numberLen(b[0]):len(b):len(b)]}
	}
}

// readKey reads b, which is exactly one column of a key. For a lossy field it
// gives one of the values that have this key.
func (f *field) readKey(b []byte) Value {
	switch end := len(b) - 1; {
	case f.form < formBytes || b[0] == nullTag:
		return f.readValue(b)
	case f.form == formBytes:
		return Value{Bytes: unescape(b[:end:end])}
	default:
		return Value{Bytes: f.collation.spell(b[:end])}
	}
}
