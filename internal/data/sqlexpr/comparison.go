package sqlexpr

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

// alike converts the sides of a comparison to the one kind in which MySQL compares them. Where that gives the same
// answer, it converts a constant and leaves the other side, so that an index can serve. It may be repeated.
func alike(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression) {
	if isLiteral(left) && !isLiteral(right) {
		right, left = alike(ctx, right, left)
		return left, right
	}
	left, right = comparedBits(ctx, left, right), comparedBits(ctx, right, left)
	l, r := left.Type(ctx), right.Type(ctx)
	if fitted := fit(ctx, right, left); fitted != nil {
		return left, fitted
	}
	sides := []sql.Expression{left, right}
	both := func(as rewrite) (_, _ sql.Expression) { return as(ctx, left), as(ctx, right) }
	switch {
	case hasType(ctx, sides, func(t sql.Type) bool { return !isString(t) && !isNumber(t) && !isTemporal(t) && !types.IsJSON(t) }):
		return left, right // NULL, a row, or a parameter that has no value yet
	case hasType(ctx, sides, types.IsJSON) && hasType(ctx, sides, isTemporal):
		return refused(ctx, retyped(left, r), "a comparison of JSON with a date or time (use ->> and CAST)"), right
	case hasType(ctx, sides, types.IsYear) && hasType(ctx, sides, isTemporal):
		return refused(ctx, retyped(left, r), "a comparison of a YEAR with a date or time"), right
	case hasType(ctx, sides, types.IsJSON):
		return both(func(ctx *sql.Context, e sql.Expression) sql.Expression { return jsonKey(ctx, asJSON(ctx, e)) })
	case types.IsEnum(l) && l.Equals(r):
		return left, right
	case isString(l) && isString(r):
		typ := stringType(ctx, sides)
		return both(func(ctx *sql.Context, e sql.Expression) sql.Expression { return asString(ctx, e, typ) })
	case types.IsTimespan(l) && types.IsTimespan(r):
		return left, right
	case isZoned(ctx, left) && isZoned(ctx, right) && !isLiteral(right):
		return both(byInstant)
	case hasType(ctx, sides, types.IsTime) && !hasType(ctx, sides, isNumber):
		return both(asComparedInstant)
	case hasType(ctx, sides, types.IsTimespan) && !hasType(ctx, sides, isNumber):
		return both(asText)
	}
	if value, ok := constant(ctx, right); ok && types.IsTime(l) && isNumber(r) && IsColumn(left) && !isZero(value) { // fit found no date in it
		right = warning(right, "Incorrect date value: '%v'")
	}
	left, right = both(asReadable)
	switch l, r = left.Type(ctx), right.Type(ctx); {
	case !isExact(l) || !isExact(r):
		return both(asDouble)
	case types.IsYear(l) != types.IsYear(r):
		return both(func(_ *sql.Context, e sql.Expression) sql.Expression { return converted(e, Fixed(0)) })
	case hasType(ctx, sides, types.IsSigned) && (l == types.Uint64 || r == types.Uint64): // the engine would compare DOUBLEs
		if isA[*expression.GetField](right) && !isA[*expression.GetField](left) {
			return converted(left, Fixed(0)), right
		}
		return left, converted(right, Fixed(0))
	default:
		return left, right
	}
}

// allAlike is alike for the first expression and each of the others. It returns nil if they would convert the first.
func allAlike(ctx *sql.Context, list []sql.Expression) []sql.Expression {
	all := []sql.Expression{list[0]}
	for _, e := range list[1:] {
		first, other := alike(ctx, list[0], e)
		if all = append(all, other); !Same(first, list[0]) {
			return nil
		}
	}
	return all
}

// fit returns a constant as a literal that compares rightly with other as it is, or nil if there is none.
func fit(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	to, from := other.Type(ctx), e.Type(ctx)
	if isString(to) && !types.IsEnum(to) || types.IsJSON(from) || from.Equals(to) || types.IsDecimal(from) && types.IsDecimal(to) {
		return nil
	} else if isNumber(to) {
		e = asReadable(ctx, e)
	}
	value, ok := constant(ctx, e)
	if !ok {
		return nil
	}
	field, isColumn := Unmarked(other).(*expression.GetField)
	isColumn = isColumn && (field.Table() != "" || !types.IsTimespan(to)) // MySQL compares the MAX of a TIME as text
	switch {
	case types.IsEnum(to) && isText(from):
		labels, label := to.(sql.EnumType), fmt.Sprint(value) // the engine would take '2' for the second
		if isColumn && isA[*expression.Literal](e) && labels.IndexOf(label) > 0 && (sqlvalue.Atoi(label) == 0 || slices.Contains(labels.Values(), label)) {
			return e
		}
	case types.IsTime(to) && !isTemporal(from) && (isColumn || isString(from)):
		if at, _, ok := sqlvalue.ReadInstant(ctx, value); ok {
			return expression.NewLiteral(at, datetime(sqlvalue.MicroDigits))
		} else if isString(from) && !types.IsZeroTimestampStr(fmt.Sprint(sqlvalue.Scalar(value))) {
			return wrap("no instant", e, to, func(*sql.Context, any) (any, error) {
				return nil, fault.New(fault.BadInput, "Incorrect %s value: '%.128s'", to.Type(), sqlvalue.Scalar(value)).WithCode(ErrWrongValue)
			})
		}
	case types.IsTimespan(to) && !isTemporal(from) && isColumn:
		if d, ok := sqlvalue.DurationOf(ctx, value); ok {
			return expression.NewLiteral(sqlvalue.Timespan(d), types.Time)
		}
	case types.IsYear(to) && isColumn && math.Mod(sqlvalue.DoubleOf(nil, value), 1) != 0: // MySQL rounds it, except in a list
		return refused(ctx, e, "a comparison of a YEAR column with a fraction")
	case isNumber(to):
		return fitNumber(value, to, isColumn)
	}
	return nil
}

// doubleDigits is how many digits always survive in a DOUBLE.
const doubleDigits = 15

func fitNumber(value any, to sql.Type, isColumn bool) sql.Expression {
	if text, ok := sqlvalue.Scalar(value).(string); ok && len(sqlvalue.NumericPrefix.FindString(text)) < len(text) {
		return nil // each row is to raise the warning on which a write fails
	} else if types.IsFloat(to) {
		return expression.NewLiteral(sqlvalue.DoubleOf(nil, value), types.Float64)
	}
	number, _ := new(apd.Decimal).Reduce(sqlvalue.DecimalOf(nil, value))
	number = sqlvalue.Padded(number, 0)
	digits := signedDigits(number)
	text, isText := sqlvalue.Scalar(value).(string)
	_, isDouble := sqlvalue.Scalar(value).(float64)
	exact, isDecimal := to.(sql.DecimalType)
	switch whole := number.Exponent == 0; {
	case (isText || isDouble) && !isColumn && (isDecimal || !whole || number.NumDigits() > doubleDigits):
		return nil
	case types.IsYear(to) && whole && digits.IsInt64() && digits.CmpAbs(apd.NewBigInt(math.MaxInt16)) < 0:
		year := int(digits.Int64())
		if isColumn && year < 100 && (year > 0 || year == 0 && isText && len(text) != len("0000")) {
			year = sqlvalue.FullYear(year)
		}
		if year == 0 || year > 1900 && year <= 2155 {
			return expression.NewLiteral(int16(year), types.Year)
		}
		return nil
	case types.IsYear(to) || number.NumDigits() > types.DecimalTypeMaxPrecision || number.Exponent < -types.DecimalTypeMaxScale:
		return nil
	case isDouble && (isDecimal && exact.Precision() > doubleDigits || !isDecimal && math.Abs(sqlvalue.DoubleOf(nil, value)) >= sqljson.ExactFloats):
		return nil
	case whole && types.IsUnsigned(to) && digits.IsUint64():
		return expression.NewLiteral(digits.Uint64(), types.Uint64)
	case whole && types.IsSigned(to) && digits.IsInt64():
		return expression.NewLiteral(digits.Int64(), types.Int64)
	default:
		return expression.NewLiteral(number, Fixed(int(-number.Exponent)))
	}
}

// warning has a constant's value, and warns of it each time, so that a write fails.
func warning(e sql.Expression, format string) sql.Expression {
	c := wrap("warning", e, types.Float64, func(ctx *sql.Context, value any) (any, error) {
		ctx.Warn(mysql.ERTruncatedWrongValue, format, sqlvalue.Scalar(value))
		return sqlvalue.DoubleOf(nil, value), nil
	})
	c.acts = true
	return c
}

// warningOfBlanks is for a comparison of two operands. MySQL reads a constant text beside a DECIMAL as one, and a blank text is none.
func warningOfBlanks(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, found bool) {
	const format = "Truncated incorrect DECIMAL value: '%v'"
	lefts, isRow := left.(expression.Tuple)
	switch rights, _ := right.(expression.Tuple); {
	case !isRow && len(rights) == 1: // IN of one value is =
		left, right, found = warningOfBlanks(ctx, left, rights[0])
		return left, expression.Tuple{right}, found
	case isRow && len(lefts) == len(rights):
		lefts, rights = slices.Clone(lefts), slices.Clone(rights)
		for i := range lefts {
			var here bool
			lefts[i], rights[i], here = warningOfBlanks(ctx, lefts[i], rights[i])
			found = found || here
		}
		return lefts, rights, found
	case isRow || len(rights) > 0:
	case isBlankBeside(ctx, right, left):
		return left, warning(right, format), true
	case isBlankBeside(ctx, left, right):
		return warning(left, format), right, true
	}
	return left, right, false
}

// isBlankBeside reports whether e is a blank constant, and other a DECIMAL.
func isBlankBeside(ctx *sql.Context, e, other sql.Expression) bool {
	if !types.IsDecimal(other.Type(ctx)) || !isText(e.Type(ctx)) {
		return false
	}
	value, ok := constant(ctx, e)
	return ok && strings.TrimSpace(fmt.Sprint(value)) == ""
}

// asComparedInstant has what is no date come before all dates.
func asComparedInstant(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsTime(e.Type(ctx)) {
		return e
	}
	return wrap("compared instant", asLabel(ctx, e), datetime(sqlvalue.MicroDigits), func(ctx *sql.Context, value any) (any, error) {
		if at, _, ok := sqlvalue.InstantOf(ctx, value); ok {
			return at, nil
		}
		return types.ZeroTime, nil
	})
}

// asString makes bytes of text, or text of bytes, as a type that stringType gave says.
func asString(ctx *sql.Context, e sql.Expression, typ sql.Type) sql.Expression {
	if e = asLabel(ctx, e); isBytes(e.Type(ctx)) == isBytes(typ) {
		return e
	} else if value, ok := constant(ctx, e); ok {
		if value, err := valueAs(ctx, value, typ); err == nil {
			return expression.NewLiteral(value, typ)
		}
	}
	if isBytes(typ) {
		return asBytes(ctx, e)
	}
	return wrap("string", e, typ, func(ctx *sql.Context, value any) (any, error) { return valueAs(ctx, value, typ) })
}

func asBytes(_ *sql.Context, e sql.Expression) sql.Expression {
	return wrap("bytes", e, types.LongBlob, func(ctx *sql.Context, value any) (any, error) { return valueAs(ctx, value, types.LongBlob) })
}

// ErrWrongValue is the number of the error that a time was compared with a constant that is none.
const ErrWrongValue = 1525
