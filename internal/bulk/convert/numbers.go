package convert

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// int64Digits is how many digits always fit an int64.
const int64Digits = 18

var powersOfTen = func() (powers [int64Digits + 1]uint64) {
	powers[0] = 1
	for i := range int64Digits {
		powers[i+1] = powers[i] * 10
	}
	return powers
}()

func cutMinus(b []byte) (rest []byte, negative bool) {
	if len(b) > 0 && b[0] == '-' {
		return b[1:], true
	}
	return b, false
}

func signed(magnitude uint64, negative bool) int64 {
	if negative {
		return -int64(magnitude)
	}
	return int64(magnitude)
}

type integer struct {
	numerals
	// limits are the largest magnitudes, above and below zero, and least the smallest that scan takes.
	limits  [2]uint64
	least   uint64
	pattern numeralPattern
}

func newInteger(t schema.Type, point byte) *integer {
	i := &integer{numerals: newNumerals(t, point), limits: [2]uint64{t.Largest()}}
	if !t.Unsigned {
		i.limits[1] = t.Largest() + 1
	}
	return i
}

func (t *integer) parse(v *codec.Value, field *format.Field) (err error) {
	b, negative := cutMinus(field.Text)
	magnitude, digits := leadingDigits(0, b)
	if digits != len(b) || digits == 0 || digits > int64Digits+1 {
		if magnitude, negative, err = t.readWhole(field); err != nil {
			return err
		}
	}
	if magnitude > t.limits[oneIf(negative)] {
		return outOfRange(t.Type)
	}
	v.Int = signed(magnitude, negative)
	return nil
}

// readWhole reads any numeral and rounds it. A TINYINT, which BOOLEAN is, also takes TRUE and FALSE, and PostgreSQL's t and f.
func (n *numerals) readWhole(field *format.Field) (magnitude uint64, negative bool, err error) {
	if word := bytes.TrimSpace(field.Text); n.Bits == 8 && !n.Bit || n.Bits == 1 {
		if bytes.EqualFold(word, []byte("true")) || bytes.EqualFold(word, []byte("t")) {
			return 1, false, nil
		} else if bytes.EqualFold(word, []byte("false")) || bytes.EqualFold(word, []byte("f")) {
			return 0, false, nil
		}
	}
	x, err := n.read(field)
	if err != nil {
		return 0, false, err
	}
	const largest = "18446744073709551615"
	digits, ok := x.round(0, len(largest))
	if !ok || len(digits) == len(largest) && string(digits) > largest || n.Unsigned && x.negative && len(x.digits) > 0 {
		return 0, false, outOfRange(n.Type)
	}
	magnitude, _ = leadingDigits(0, digits)
	return magnitude, x.negative, nil
}

type year struct {
	numerals
	firstYear int
}

func (t *year) parse(v *codec.Value, field *format.Field) error {
	y, negative, err := t.readWhole(field)
	switch {
	case err != nil:
		return err
	case negative && y != 0 || y >= 100 && y < 1901 || y > 2155:
		return outOfRange(t.Type)
	case y == 0 && (field.Typed || len(field.Text) == len("0000")):
	case y < 100:
		v.Int = int64(fullYear(int(y), t.firstYear))
		if v.Int < 1901 || v.Int > 2155 {
			return outOfRange(t.Type)
		}
	default:
		v.Int = int64(y)
	}
	return nil
}

type decimal struct {
	numerals
	pattern numeralPattern
	// Scratch space for values past int64.
	sum, part, product big.Int
	magnitude          []byte
}

func newDecimal(t schema.Type, point byte) *decimal { return &decimal{numerals: newNumerals(t, point)} }

func (t *decimal) parse(v *codec.Value, field *format.Field) error {
	b, negative := cutMinus(field.Text)
	scaled, whole := leadingDigits(0, b)
	end, decimals := whole, 0
	if whole < len(b) && b[whole] == '.' && t.point != ',' {
		scaled, decimals = leadingDigits(scaled, b[whole+1:])
		end += 1 + decimals
	}
	if end == len(b) && whole > 0 && decimals <= t.Scale && whole+t.Scale <= min(t.Precision, int64Digits) {
		v.Int = signed(scaled*powersOfTen[t.Scale-decimals], negative)
		if decimals > 0 {
			t.shown = conventionOfPoint(b[:whole], decimals)
		}
		return nil
	}
	return t.parseAny(v, field)
}

func (t *decimal) parseAny(v *codec.Value, field *format.Field) error {
	x, err := t.read(field)
	if err != nil {
		return err
	}
	digits, ok := x.round(t.Scale, t.Precision)
	if !ok {
		return outOfRange(t.Type)
	}
	if cap(digits) > cap(t.digits) {
		t.digits = digits // keep the room that padding took
	}
	for t.sum.SetUint64(0); len(digits) > 0; {
		part, n := leadingDigits(0, digits[:min(len(digits), int64Digits)])
		t.product.Mul(&t.sum, t.part.SetUint64(powersOfTen[n]))
		t.sum.Add(&t.product, t.part.SetUint64(part))
		digits = digits[n:]
	}
	if x.negative {
		t.sum.Neg(&t.sum)
	}
	if t.sum.IsInt64() {
		v.Int = t.sum.Int64()
		return nil
	}
	t.magnitude = append(t.magnitude[:0], make([]byte, (t.sum.BitLen()+7)/8)...)
	v.Int, v.Bytes = int64(t.sum.Sign()), t.sum.FillBytes(t.magnitude)
	return nil
}

type float struct {
	numerals
	plain []byte
}

func (t *float) parse(v *codec.Value, field *format.Field) error {
	text := field.Text
	if !t.isPlain(text) {
		x, err := t.read(field)
		if err != nil {
			return err
		}
		text = append(t.plain[:0], '+', '0', '.')
		if x.negative {
			text[0] = '-'
		}
		text = strconv.AppendInt(append(append(text, x.digits...), 'e'), int64(x.magnitude), 10)
		t.plain = text
	}
	f, err := strconv.ParseFloat(string(text), 64)
	if t.Bits == 32 && (math.Abs(f) <= math.MaxFloat32 || field.Typed) {
		// A typed float's shortest spelling may lie just above the largest FLOAT.
		f = float64(float32(f))
	}
	if err != nil || t.Bits == 32 && math.Abs(f) > math.MaxFloat32 {
		return outOfRange(t.Type)
	}
	*v = codec.FloatValue(f)
	return nil
}

// roundedFloat is FLOAT(M,D) or DOUBLE(M,D).
type roundedFloat struct {
	schema.Type
	double float
	inSQL  bool
}

func newRoundedFloat(t schema.Type, s spelling) *roundedFloat {
	double := t
	double.Bits = 64
	return &roundedFloat{Type: t, double: float{numerals: newNumerals(double, s.point)}, inSQL: s.inSQL}
}

func (t *roundedFloat) findings() *clues { return t.double.findings() }

func (t *roundedFloat) parse(v *codec.Value, field *format.Field) error {
	if err := t.double.parse(v, field); err != nil {
		return err
	}
	unit, whole, limit := math.Pow10(t.Places), math.Floor(v.Float()), t.LargestFloat()
	rounded := whole + math.RoundToEven((v.Float()-whole)*unit)/unit
	if *v = codec.FloatValue(rounded); t.Bits == 32 {
		*v = codec.FloatValue(float64(float32(rounded)))
	}
	switch {
	case math.Abs(rounded) <= limit:
		return nil
	case t.Bits == 64 || math.Abs(v.Float()) != float64(float32(limit)):
		return outOfRange(t.Type)
	case t.inSQL:
		return fmt.Errorf("%w for %s", ErrAtLimit, t.Type)
	}
	return nil // so that the column's own export loads
}

// isPlain reports whether b is just digits and perhaps a point. ParseFloat
// alone would also take "inf", "nan" and hexadecimal.
func (t *float) isPlain(b []byte) bool {
	b, _ = cutMinus(b)
	_, n := leadingDigits(0, b)
	if n > 0 && n < len(b) && b[n] == '.' && t.point != ',' {
		whole := b[:n]
		b = b[n+1:]
		_, n = leadingDigits(0, b)
		t.shown = conventionOfPoint(whole, n)
	}
	return n > 0 && n == len(b)
}
