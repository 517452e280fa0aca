package convert

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var (
	errBitsUnclear = errors.New("may be a number, bytes or binary digits: say which with SET, such as CAST(CONV(@field, 2, 10) AS UNSIGNED)")
	errBitsRecoded = errors.New("has bytes that a character set may have changed: export the column as a number")
)

// bitString is BIT. MySQL's statements and files give it bytes, and all others a number.
type bitString struct {
	number *integer
	// takesBytes is set for MySQL's, and inFile unless they come from a statement.
	takesBytes, inFile bool
}

func (s spelling) newBits(t schema.Type) *bitString {
	return &bitString{number: newInteger(t, s.point), takesBytes: s.inSQL || s.byMySQL, inFile: !s.inSQL}
}

func (b *bitString) parse(v *codec.Value, field *format.Field) (err error) {
	const bitsOfADigit = 6 // a narrower column cannot hold one as a byte
	switch text, t := field.Text, b.number.Type; {
	case field.Typed:
	case b.takesBytes && b.inFile && !isASCII(text):
		return errBitsRecoded
	case b.takesBytes, len(text) == 1 && text[0] <= 1:
		return b.fromBytes(v, text)
	case len(text) > 1 && text[0] == '0', !field.UTF8 && t.Bits >= bitsOfADigit:
		return errBitsUnclear
	}
	if err = b.number.parse(v, field); errors.Is(err, ErrOutOfRange) {
		return b.tooLong()
	}
	return err
}

func (b *bitString) fromBytes(v *codec.Value, text []byte) error {
	var all uint64
	for _, next := range text {
		if all > math.MaxUint64>>8 {
			return b.tooLong()
		}
		all = all<<8 | uint64(next)
	}
	if all > b.number.Largest() {
		return b.tooLong()
	}
	v.Int = int64(all)
	return nil
}

func (b *bitString) findings() *clues { return b.number.findings() }

func (b *bitString) tooLong() error { return fmt.Errorf("%w for %s", ErrTooLong, b.number.Type) }

// bitsField is fieldOf for a BIT, which takes a negative integer as its 64 bits, and drops the fraction of a DOUBLE.
func bitsField(value any) (format.Field, error) {
	switch v := value.(type) {
	case string:
		return format.Field{Text: append([]byte{}, v...)}, nil
	case []byte:
		return format.Field{Text: append([]byte{}, v...)}, nil
	case bool:
		return bitsField(oneIf(v))
	case float32:
		return bitsField(float64(v))
	case float64:
		if math.Abs(v) < math.MaxInt64 {
			return bitsField(int64(v))
		}
	case *apd.Decimal:
		if v.Sign() >= 0 {
			return scalarField(schema.Int, v.Append(nil, 'f'))
		}
	case int, int8, int16, int32, int64:
		signed, _ := strconv.ParseInt(fmt.Sprint(v), 10, 64) // it has just been printed
		return bitsField(uint64(signed))
	case uint, uint8, uint16, uint32, uint64:
		return scalarField(schema.Int, fmt.Append(nil, v))
	}
	return format.Field{}, fault.NotSupported("storing %.64s as BIT without a CAST to UNSIGNED", fmt.Sprint(value))
}
