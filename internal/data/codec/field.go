package codec

import (
	"bytes"
	"math"

	"bulkhead/internal/data/schema"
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
	lengths   *[256]uint8
	collation *collation
	position  int
	// absent is what a row holds that was written before the column was added.
	absent []byte
	// fixed is what every new row holds, whatever the caller gives, while SQL does not show the column.
	fixed *Value
	// provenance is set for the columns of a schema.Provenance.
	provenance bool
	// generated is set for a column that a row which lacks it works out instead, from those that reads lists.
	generated bool
	reads     []int
}

func newField(t schema.Type) field {
	f := field{form: formOf(t), lengths: &lengthsByTag[formOf(t)]}
	if f.form == formCollated {
		f.collation = collations[t.Weights()]()
	}
	return f
}

func formOf(t schema.Type) form {
	switch t.Kind {
	case schema.Decimal:
		return formDecimal
	case schema.DateTime, schema.Timestamp, schema.Time:
		return formInstant
	case schema.RowID:
		return formRowID
	case schema.Float:
		return formFloat
	case schema.Text, schema.Binary, schema.JSON:
		if t.Collation != "" {
			return formCollated
		}
		return formBytes
	default:
		if t.Unsigned {
			return formUint
		}
		return formInt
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

// quickLen is valueLen by a table, where the first byte is enough to tell.
func (f *field) quickLen(b []byte) int {
	if n := f.lengths[b[0]]; n != 0 {
		return int(n)
	}
	return f.valueLen(b)
}

// lengthsByTag gives, for each form, the length of a value from its first byte, or 0 if more must be read.
var lengthsByTag = func() (lengths [formCollated + 1][256]uint8) {
	for form := range formCollated + 1 {
		for tag := range 256 {
			switch {
			case form <= formDecimal || form == formFloat || tag == nullTag:
				lengths[form][tag] = uint8(numberLen(byte(tag)))
			case form >= formBytes && tag >= zeroTag && tag <= lastSmallTag:
				lengths[form][tag] = uint8(1 + tag - zeroTag)
			}
		}
	}
	return lengths
}()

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

// readValue sets v from b, which is exactly one value.
func (f *field) readValue(v *Value, b []byte) {
	*v = Value{}
	switch {
	case b[0] == nullTag:
		v.Null = true
	case f.form >= formBytes:
		v.Bytes = b[numberLen(b[0]):len(b):len(b)]
	case f.form <= formUint:
		v.Int = readInt(b)
	case f.form == formDecimal:
		v.Int, v.Bytes = readDecimal(b)
	case f.form == formInstant:
		v.Int = readInstant(b)
	case f.form == formFloat:
		v.Int = orderFloat(readInt(b))
	default:
		n := numberLen(b[0])
		v.Origin, v.Int = uint64(readInt(b[:n])), readInt(b[n:])
	}
}

// readKey sets v from b, which is exactly one column of a key. For a lossy
// field it gives one of the values that have this key.
func (f *field) readKey(v *Value, b []byte) {
	switch end := len(b) - 1; {
	case f.form < formBytes || b[0] == nullTag:
		f.readValue(v, b)
	case f.form == formBytes:
		*v = Value{Bytes: unescape(b[:end:end])}
	default:
		*v = Value{Bytes: f.collation.spell(b[:end])}
	}
}
