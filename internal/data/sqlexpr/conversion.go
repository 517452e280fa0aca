package sqlexpr

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

// The functions of this file convert an operand to the kind that its place asks for. Each leaves one of that kind as it is.

func asItIs(_ *sql.Context, e sql.Expression) sql.Expression { return e }

func converted(e sql.Expression, typ sql.Type) sql.Expression {
	return wrap("converted", e, typ, func(ctx *sql.Context, value any) (any, error) { return sqlvalue.Convert(ctx, value, typ) })
}

// Constant is the literal of a value that has been worked out. Its bytes count as their text, and not as a hexadecimal constant's number.
func Constant(value any, typ sql.Type) sql.Expression {
	if typ == types.LongBlob {
		typ = types.MediumBlob
	}
	return expression.NewLiteral(value, typ)
}

// asNumeric is for arithmetic. A date counts as YYYYMMDD, an ENUM by its place, a hexadecimal constant as an integer, and text as a DOUBLE.
func asNumeric(ctx *sql.Context, e sql.Expression) sql.Expression {
	if number := hexNumber(e); number != nil {
		return expression.NewLiteral(number.Uint64(), types.Uint64)
	} else if choosesHex(e) {
		return choosingDoubles(ctx, e.(*call))
	}
	switch t := e.Type(ctx); {
	case isNumber(t):
		return BitsAsNumber(ctx, e)
	case types.IsDateType(t):
		return wrap("numeric", e, types.Int64, func(_ *sql.Context, value any) (any, error) { return int64(sqlvalue.IntegerOf(nil, value) / 1e6), nil })
	case types.IsTime(t) && Scale(ctx, e) == 0:
		return wrap("numeric", e, types.Int64, func(_ *sql.Context, value any) (any, error) { return int64(sqlvalue.IntegerOf(nil, value)), nil })
	case types.IsTime(t):
		return converted(e, Fixed(Scale(ctx, e)))
	case types.IsTimespan(t): // the result's places would be those of the TIME, which its type does not tell
		return refused(ctx, retyped(e, types.Float64), "arithmetic on a TIME (use TIMEDIFF, TIME_TO_SEC or INTERVAL)")
	default:
		e = refusingDateOrText(ctx, e)
		return wrap("numeric", e, types.Float64, func(ctx *sql.Context, value any) (any, error) { return sqlvalue.DoubleOf(ctx, value), nil })
	}
}

// ParsesText reports whether e converts an operand that is text to a number, or to a date, by SQL's own spelling.
func ParsesText(ctx *sql.Context, e sql.Expression) (asNumber, asDate bool) {
	c, ok := e.(*call)
	if !ok || !c.hidden && !strings.HasPrefix(c.name, "convert(") || !isText(c.args[0].Type(ctx)) {
		return false, false
	}
	return isNumber(c.typ), types.IsTime(c.typ)
}

// asReadable is for what reads its operand with doubleOf, decimalOf or bitsOf, to which most values tell all that they need.
func asReadable(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); types.IsDateType(t) || isBytes(t) && isA[*expression.Literal](e) || choosesHex(e) {
		return asNumeric(ctx, e)
	}
	return refusingDateOrText(ctx, e)
}

// refusingDateOrText is for a number. MySQL makes one of all the digits of a date that GREATEST has chosen, although its type is text.
func refusingDateOrText(ctx *sql.Context, e sql.Expression) sql.Expression {
	if c, ok := e.(*call); ok && isExtreme(c.name) && isString(c.typ) && hasType(ctx, c.args, types.IsTime) {
		return refused(ctx, e, "GREATEST or LEAST of a date and text as a number (use CAST)")
	}
	return e
}

func asDouble(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e = asReadable(ctx, e); e.Type(ctx) == types.Float64 {
		return e
	}
	return wrap("double", e, types.Float64, func(ctx *sql.Context, value any) (any, error) { return sqlvalue.DoubleOf(ctx, value), nil })
}

// asInteger rounds a parameter's fraction, even if it was sent as text.
func asInteger(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e = asReadable(ctx, asCount(ctx, e)); types.IsSigned(e.Type(ctx)) && e.Type(ctx) != types.Boolean {
		return e
	}
	return wrap("integer", e, types.Int64, func(ctx *sql.Context, value any) (any, error) { return int64(sqlvalue.IntegerOf(ctx, value)), nil })
}

// asBits is the operand of a bit operation.
func asBits(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e = asReadable(ctx, asCount(ctx, e)); isBytes(e.Type(ctx)) {
		return refused(ctx, retyped(e, types.Uint64), "a bit operation on a binary string")
	}
	return wrap("bits", e, types.Uint64, func(ctx *sql.Context, value any) (any, error) { return castToInteger(ctx, value, true), nil })
}

// AsCondition is for what asks whether a value is true.
func AsCondition(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); types.IsJSON(t) { // all but the number 0 are
		return wrap("truth", e, types.Boolean, func(_ *sql.Context, value any) (any, error) {
			return sqljson.OrderKey(sqljson.ValueOf(value)) != sqljson.OrderKey(0), nil
		})
	} else if !isTemporal(t) && !isBytes(t) && !choosesHex(e) {
		return e
	}
	return asDouble(ctx, e)
}

// asLabel makes text of an ENUM, whose value is its place.
func asLabel(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsEnum(e.Type(ctx)) {
		return asText(ctx, e)
	}
	return e
}

// asTimeText is for what is to be read as a date or a time.
func asTimeText(ctx *sql.Context, e sql.Expression) sql.Expression {
	return refusingBits("as a date or time")(ctx, asLabel(ctx, e))
}

// asInstant gives NULL for what is no date.
func asInstant(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsTime(e.Type(ctx)) {
		return e
	}
	return wrap("instant", asTimeText(ctx, e), datetime(instantScale(ctx, e)), instantOrNull)
}

func instantOrNull(ctx *sql.Context, value any) (any, error) {
	if at, _, ok := sqlvalue.InstantOf(ctx, value); ok {
		return at, nil
	} else if text := fmt.Sprint(sqlvalue.Scalar(value)); partialDate.MatchString(text) || text == "0" {
		return nil, checkZeroDate(ctx)
	}
	return nil, nil
}

var dayZero = regexp.MustCompile(`^(\s*\d+[[:punct:]]\d+[[:punct:]])0+(\D|$)|^(\d{4}|\d{6})00(\d{6})?$`)

// asMonth is asInstant for LAST_DAY, which needs no day.
func asMonth(ctx *sql.Context, e sql.Expression) sql.Expression {
	if isTemporal(e.Type(ctx)) {
		return asInstant(ctx, e)
	}
	return wrap("month", asTimeText(ctx, e), datetime(secondScale(ctx, e)), func(ctx *sql.Context, value any) (any, error) {
		if text := fmt.Sprint(sqlvalue.Scalar(value)); dayZero.MatchString(text) {
			value = dayZero.ReplaceAllString(text, "${1}${3}01${2}${4}")
		}
		return instantOrNull(ctx, value)
	})
}

// checkZeroDate refuses a date with a month or day of 0, unless sql_mode makes it NULL.
func checkZeroDate(ctx *sql.Context) error {
	if mode := sql.LoadSqlMode(ctx); mode.ModeEnabled(sql.Traditional) || mode.ModeEnabled(sql.NoZeroInDate) && mode.ModeEnabled("NO_ZERO_DATE") {
		return nil
	}
	return fault.NotSupported("a date whose month or day is 0, without NO_ZERO_DATE and NO_ZERO_IN_DATE")
}

var partialDate = regexp.MustCompile(`^\s*(\d{4}|\d\d)([[:punct:]]0+[[:punct:]]\d|[[:punct:]]\d\d?[[:punct:]]0+\b|00\d\d$|\d\d00$)`)

// asFields is asInstant for what reads a single field, which MySQL also finds in the number 0 and in a date such as 2026-01-00.
func asFields(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsTime(e.Type(ctx)) {
		return e
	}
	return wrap("fields", asTimeText(ctx, e), datetime(secondScale(ctx, e)), func(ctx *sql.Context, value any) (any, error) {
		_, isText := sqlvalue.Scalar(value).(string)
		if at, _, ok := sqlvalue.InstantOf(ctx, value); ok {
			return at, nil
		} else if !isText && isZero(value) {
			return types.ZeroTime, nil
		} else if text := fmt.Sprint(sqlvalue.Scalar(value)); partialDate.MatchString(text) && strings.ContainsAny(text, "123456789") {
			return nil, fault.NotSupported("a date whose month or day is 0")
		}
		return nil, nil
	})
}

// asDuration gives NULL for what is no time. It leaves an instant, whose time of day durationOf reads.
func asDuration(ctx *sql.Context, e sql.Expression) sql.Expression {
	if isTemporal(e.Type(ctx)) {
		return e
	}
	return roundTime(asTimeText(ctx, e), secondScale(ctx, e))
}

// roundedTime, with a digit, names a call that gives a TIME of that scale.
const roundedTime = "rounded time "

func roundTime(e sql.Expression, scale int) *call {
	return wrap(fmt.Sprint(roundedTime, scale), e, types.Time, func(ctx *sql.Context, value any) (any, error) {
		if d, ok := sqlvalue.DurationOf(ctx, value); ok {
			return sqlvalue.Timespan(d.Round(sqlvalue.LastDigit(scale))), nil
		}
		return nil, nil
	})
}

var fraction = regexp.MustCompile(`(?:[:\s]\d+|^-?\d+)\.(\d+)`)

// secondScale returns the digits of a second that a time, a number of seconds or the text of either can have.
func secondScale(ctx *sql.Context, e sql.Expression) int {
	t := e.Type(ctx)
	if isText(t) {
		if text, ok := constant(ctx, e); ok {
			return min(len(append(fraction.FindStringSubmatch(fmt.Sprint(text)), "", "")[1]), sqlvalue.MicroDigits)
		}
	}
	if isString(t) || types.IsFloat(t) || types.IsJSON(t) {
		return sqlvalue.MicroDigits
	}
	return min(Scale(ctx, e), sqlvalue.MicroDigits)
}

// instantScale is secondScale for what is read as an instant, as a TIME is on the current day.
func instantScale(ctx *sql.Context, e sql.Expression) int {
	return max(secondScale(ctx, e), TimeScale(ctx, e))
}

// asType converts one of the expressions that mergedType was given to the type that it returned.
func asType(ctx *sql.Context, e sql.Expression, typ sql.Type) sql.Expression {
	switch from := e.Type(ctx); {
	case from == types.Null:
		return e
	case isString(typ):
		return asText(ctx, e)
	case types.IsTime(typ):
		return asInstant(ctx, e)
	case types.IsTimespan(typ) && !types.IsTimespan(from):
		return roundTime(asLabel(ctx, e), secondScale(ctx, e))
	default:
		return e
	}
}

// valueAs finishes the work of asType on each value. Like MySQL's IF and CASE, it adds no zeros to a DECIMAL.
func valueAs(ctx *sql.Context, value any, typ sql.Type) (any, error) {
	switch {
	case value == nil || isTemporal(typ) || types.IsJSON(typ) || types.IsYear(typ):
		return value, nil
	case isBytes(typ):
		text, err := sqlvalue.StringOf(ctx, value)
		return []byte(text), err
	case isText(typ):
		return sqlvalue.StringOf(ctx, value)
	case types.IsDecimal(typ):
		return sqlvalue.DecimalOf(ctx, value), nil
	default:
		return sqlvalue.Convert(ctx, sqlvalue.Scalar(value), typ)
	}
}

// Rounded drops the spare digits of a quotient, as MySQL does when it prints a value or keeps it in a temporary table.
// Until then they count: ROUND(12496 / 100000, 2) is 0.12, though the quotient prints as 0.1250.
func Rounded(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !mayHaveSpareDigits(e.Type(ctx)) {
		return e
	}
	scale := Scale(ctx, e)
	return wrap("rounded", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		return sqlvalue.ToScale(sqlvalue.DecimalOf(ctx, value), scale, apd.RoundHalfUp), nil
	})
}

// Padded gives the DECIMAL of an IF or a CASE all of its type's places, as MySQL does when it keeps the value in a temporary table.
func Padded(ctx *sql.Context, e sql.Expression) sql.Expression {
	if c, ok := e.(*call); !ok || c.choose == nil || !mayHaveSpareDigits(c.typ) {
		return e
	}
	scale := Scale(ctx, e)
	return wrap("padded", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		return sqlvalue.Padded(sqlvalue.DecimalOf(ctx, value), scale), nil
	})
}

func mayHaveSpareDigits(t sql.Type) bool {
	exact, ok := t.(sql.DecimalType)
	return ok && exact.Precision() == types.DecimalTypeMaxPrecision && exact.Scale() > 0
}

// clockText prints a clock reading with its microseconds, if it has any.
func clockText(at time.Time) string {
	return strings.TrimSuffix(at.Format("2006-01-02 15:04:05.000000"), ".000000")
}
