// Package sqlvalue reads any SQL value as a number, a text or a time, by MySQL's rules.
package sqlvalue

import (
	"context"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

// The functions of this file read a value as another kind, by MySQL's rules. None fails: text that
// is no number counts by its numeric prefix, with a warning that strict mode makes an error of.

var (
	NumericPrefix = regexp.MustCompile(`^\s*([+-]?(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?)?\s*`)
	IntegerPrefix = regexp.MustCompile(`^[ \t]*([+-]?\d+)?\s*`)
)

// numeral returns the number with which a text starts. Without a context it does not warn.
func numeral(ctx *sql.Context, text string, prefix *regexp.Regexp, kind string) string {
	found := prefix.FindStringSubmatch(text)
	if (len(found[0]) < len(text) || found[1] == "" && kind != "DOUBLE") && ctx != nil {
		ctx.Warn(mysql.ERTruncatedWrongValue, "Truncated incorrect %s value: '%.128s'", kind, text)
	}
	if found[1] == "" {
		return "0"
	}
	return found[1]
}

// Scalar reduces a value to an int64, a uint64, a float64, a DECIMAL or a string.
func Scalar(value any) any {
	switch v := value.(type) {
	case int64, uint64, float64, string, *apd.Decimal:
		return value
	case float32:
		return float64(v)
	case []byte:
		return string(v)
	case bool:
		if v {
			return int64(1)
		}
		return int64(0)
	case time.Time:
		if v.Equal(types.ZeroTime) {
			return int64(0)
		}
		digits, _, _ := apd.NewFromString(v.Format("20060102150405.999999"))
		return digits
	case types.Timespan:
		d := v.AsTimeDuration()
		whole := int64(d/time.Hour*10000 + d%time.Hour/time.Minute*100 + d%time.Minute/time.Second)
		return apd.New(whole*1e6+(d%time.Second).Microseconds(), -MicroDigits)
	case sql.JSONWrapper:
		switch inner, _ := v.ToInterface(context.Background()); inner.(type) { // a damaged document counts as null
		case nil, []any, map[string]any:
			return "JSON"
		default:
			return Scalar(inner)
		}
	}
	if whole, ok := types.CoalesceInt(value); ok {
		return int64(whole)
	}
	text, _ := StringOf(context.Background(), value) // what has no text counts as 0
	return text
}

func DoubleOf(ctx *sql.Context, value any) (x float64) {
	switch v := Scalar(value).(type) {
	case float64:
		return v
	case int64:
		return float64(v)
	case uint64:
		return float64(v)
	case *apd.Decimal:
		x, _ = v.Float64()
	case string:
		x, _ = strconv.ParseFloat(numeral(ctx, v, NumericPrefix, "DOUBLE"), 64) // too large a number is infinite
	}
	return max(min(x, math.MaxFloat64), -math.MaxFloat64)
}

// DecimalOf may return value itself, which must not be changed.
func DecimalOf(ctx *sql.Context, value any) *apd.Decimal {
	number := new(apd.Decimal)
	switch v := Scalar(value).(type) {
	case *apd.Decimal:
		return v
	case int64:
		number.SetInt64(v)
	case uint64:
		number.Coeff.SetUint64(v)
	case float64:
		_, _ = number.SetFloat64(v) // it is finite
	case string:
		const longest = 400 // digits, and the exponent: past that of any DOUBLE
		text := numeral(ctx, v, NumericPrefix, "DECIMAL")
		if len(text) > longest {
			return DecimalOf(nil, DoubleOf(nil, text))
		} else if _, _, err := number.SetString(text); err != nil || number.Exponent > longest || number.Exponent < -longest {
			return DecimalOf(nil, DoubleOf(nil, text))
		}
	}
	return number
}

// BitsOf returns the 64 bits of a value as an integer, and whether they are those of a negative one.
// A DECIMAL's half goes away from zero, a DOUBLE's to the even side, and a text's fraction is dropped.
func BitsOf(ctx *sql.Context, value any) (bits uint64, negative bool) {
	var whole *apd.Decimal
	if at, ok := value.(time.Time); ok {
		value = at.Round(time.Second)
	}
	switch v := Scalar(value).(type) {
	case int64:
		return uint64(v), v < 0
	case uint64:
		return v, false
	case float64:
		whole = DecimalOf(nil, strconv.FormatFloat(math.RoundToEven(v), 'f', 0, 64))
	case *apd.Decimal:
		whole = ToScale(v, 0, apd.RoundHalfUp)
	case string:
		whole = ToScale(DecimalOf(nil, numeral(ctx, v, IntegerPrefix, "INTEGER")), 0, apd.RoundDown)
	}
	bits = math.MaxUint64
	if whole.Coeff.IsUint64() {
		bits = whole.Coeff.Uint64()
	}
	if whole.Sign() < 0 {
		return -min(bits, 1<<63), true
	}
	return bits, false
}

// IntegerOf stops at the largest signed integer.
func IntegerOf(ctx *sql.Context, value any) int {
	bits, negative := BitsOf(ctx, value)
	if negative {
		return int(bits)
	}
	return int(min(bits, math.MaxInt64))
}

func StringOf(ctx context.Context, value any) (string, error) {
	switch v := value.(type) {
	case string:
		return v, nil
	case []byte:
		return string(v), nil
	default:
		return types.ConvertToString(ctx, value, types.LongText, nil)
	}
}

// ToScale rounds or pads a number to so many places. Negative ones round it to tens, hundreds and so on.
func ToScale(number *apd.Decimal, scale int, rounding apd.Rounder) *apd.Decimal {
	if int(-number.Exponent) == scale && !number.IsZero() {
		return number
	}
	result, dropped := &apd.Decimal{Exponent: int32(-scale)}, int(-number.Exponent)-scale
	if dropped <= 0 {
		result.Coeff.Mul(&number.Coeff, TenTo(-dropped))
	} else {
		unit, rest := TenTo(dropped), new(apd.BigInt)
		result.Coeff.QuoRem(&number.Coeff, unit, rest)
		if rest.Sign() != 0 && rounding.ShouldAddOne(&result.Coeff, number.Negative, rest.Lsh(rest, 1).Cmp(unit)) {
			result.Coeff.Add(&result.Coeff, apd.NewBigInt(1))
		}
	}
	result.Negative = number.Negative && !result.IsZero()
	return result
}

func TenTo(power int) *apd.BigInt {
	if power < 19 {
		return apd.NewBigInt(int64(math.Pow10(power)))
	}
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(power)), nil)
}

// Padded returns number with zeros added up to a Scale.
func Padded(number *apd.Decimal, scale int) *apd.Decimal {
	return ToScale(number, max(scale, int(-number.Exponent)), apd.RoundDown)
}

// Convert returns a number or an instant in a type that commonType gave. It rounds nothing.
func Convert(ctx *sql.Context, value any, typ sql.Type) (any, error) {
	switch exact, ok := typ.(sql.DecimalType); {
	case ok:
		return Padded(DecimalOf(ctx, value), int(exact.Scale())), nil
	case typ == types.Float64:
		return DoubleOf(ctx, value), nil
	}
	result, inRange, err := typ.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = OutOfRange(strings.ToUpper(typ.String()), value)
	}
	return result, err
}

func OutOfRange(kind string, where any) error {
	return fault.New(fault.BadInput, "%s value is out of range in '%v'", kind, where).WithCode(mysql.ERDataOutOfRange)
}

func WithExponent(number float64) string {
	return strings.Replace(strconv.FormatFloat(number, 'e', -1, 64), "e+", "e", 1)
}

var WholeNumeral = regexp.MustCompile(`^\s*[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,2})?\s*$`)

func Truth(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
