package dialect

import (
	"errors"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
)

// fixedPoint prints no sign before a zero.
type fixedPoint struct{ engineType }

func (f fixedPoint) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	if number, ok := value.(*apd.Decimal); ok && number.Negative && number.IsZero() {
		value = new(apd.Decimal).Abs(number)
	}
	return f.engineType.SQL(ctx, dest, value)
}

func fixed(scale int) sql.Type {
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(min(scale, types.DecimalTypeMaxScale)))
}

// quotientDigits is how many more places a quotient has than its dividend.
const quotientDigits = 4

// Scale returns how many digits e's values have after the point. The engine gives the most to a DECIMAL that it knows nothing of.
func Scale(ctx *sql.Context, e sql.Expression) int {
	if op, ok := e.(expression.ArithmeticOp); ok && types.IsDecimal(e.Type(ctx)) { // its type counts a quotient's spare digits
		switch left, right := Scale(ctx, op.Left()), Scale(ctx, op.Right()); op.Operator() {
		case "/":
			return left + quotientDigits
		case "*":
			return left + right
		default:
			return max(left, right)
		}
	}
	switch t := e.Type(ctx).(type) {
	case sql.DecimalType:
		return int(t.Scale())
	case sql.DatetimeType:
		return t.Precision()
	default:
		return 0
	}
}

// Unrounded lets a quotient keep the spare digits that MySQL rounds away only to print it.
// The engine rounds at the outermost operator, so 0.12496 would go to 0.1250, and ROUND would make that 0.13.
func Unrounded(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsDecimal(e.Type(ctx)) || !transform.InspectExpr(ctx, e, isQuotient) {
		return e
	}
	switch c := e.(type) {
	case expression.ArithmeticOp:
		own, err := transform.Clone(ctx, e) // an operator marks its operands
		if err != nil {
			return e
		}
		scale, zero := Scale(ctx, e), expression.NewLiteral(apd.New(0, -types.DecimalTypeMaxScale), fixed(types.DecimalTypeMaxScale))
		return wrap("unrounded", expression.NewPlus(own, zero), fixed(scale), func(ctx *sql.Context, value any) (any, error) {
			number, _ := new(apd.Decimal).Reduce(value.(*apd.Decimal))
			return padded(number, scale), nil
		})
	case *call:
		if c.choose == nil && c.name != "retyped" {
			return e
		}
	case *expression.Alias, *expression.Case, *expression.UnaryMinus, *function.AbsVal:
	default:
		return e
	}
	if changed, err := e.WithChildren(ctx, keys(ctx, e.Children(), Unrounded)...); err == nil {
		return changed
	}
	return e
}

func isQuotient(_ *sql.Context, e sql.Expression) bool {
	_, ok := e.(*expression.Div)
	return ok
}

// padded returns number with zeros added up to a Scale, if that is known.
func padded(number *apd.Decimal, scale int) *apd.Decimal {
	if int(-number.Exponent) < scale && scale < types.DecimalTypeMaxScale {
		if longer, err := sql.DecimalRound(number, int32(scale)); err == nil {
			return longer
		}
	}
	return number
}

// cut is ROUND or TRUNCATE of a DECIMAL or an unsigned integer. The engine's TRUNCATE cuts it in the row itself, for all who read it later.
func cut(rounding apd.Rounder) definition {
	exact := apd.BaseContext.WithPrecision(4 * types.DecimalTypeMaxPrecision)
	exact.Rounding = rounding
	return func(ctx *sql.Context, args []sql.Expression) *call {
		scale := Scale(ctx, args[0])
		kept := scale
		if len(args) == 1 {
			kept = 0
		} else if places, err := strconv.ParseFloat(strings.Trim(args[1].String(), "'"), 64); err == nil { // a constant
			kept = int(max(min(float64(kept), places), 0))
		}
		typ := fixed(kept)
		if types.IsUnsigned(args[0].Type(ctx)) {
			typ = types.Uint64
		} else if !types.IsDecimal(args[0].Type(ctx)) {
			return nil
		}
		return &call{typ: typ, apply: func(ctx *sql.Context, values []any) (any, error) {
			places, err := integer(ctx, append(values, 0)[1])
			number, numberErr := decimal(ctx, values[0])
			if err = errors.Join(err, numberErr); err != nil {
				return nil, err
			}
			result := new(apd.Decimal)
			places = min(places, scale, types.DecimalTypeMaxScale)
			if _, err = exact.Quantize(result, number, int32(min(max(-places, min(int(number.Exponent), 0)), types.DecimalTypeMaxPrecision))); err != nil {
				return nil, err
			}
			result.Negative = result.Negative && !result.IsZero()
			return convert(ctx, result, typ)
		}}
	}
}

// doubleDigits is how many digits always survive in a DOUBLE.
const doubleDigits = 15

// formatExactly is for FORMAT, which the engine works out as a DOUBLE. Only its locales are of use.
func formatExactly(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if e, err := engine(ctx, args); err != nil || !types.IsNumber(args[0].Type(ctx)) && !isText(args[0].Type(ctx)) {
			return e, err
		}
		rounding := round(ctx, args)
		rounded := &call{name: "format", args: args[:2], typ: types.LongText, apply: func(ctx *sql.Context, values []any) (any, error) {
			number, err := toPlaces(ctx, rounding, values[0], values[1])
			if err != nil {
				return nil, err
			}
			if len(args) == 2 {
				return withCommas(number), nil
			} else if reduced, _ := new(apd.Decimal).Reduce(number); reduced.NumDigits()+int64(max(reduced.Exponent, 0)) > doubleDigits {
				return nil, fault.NotSupported("FORMAT of more than 15 digits, with a locale,")
			}
			return number.Text('f'), nil
		}}
		if len(args) == 2 {
			return rounded, nil
		}
		return engine(ctx, []sql.Expression{rounded, args[1], args[2]})
	}
}

// toPlaces rounds value as ROUND does, and pads it with zeros. An integer has no rounding.
func toPlaces(ctx *sql.Context, rounding *call, value, wanted any) (*apd.Decimal, error) {
	places, err := integer(ctx, wanted)
	places = max(min(places, types.DecimalTypeMaxScale), 0)
	if err == nil && rounding != nil {
		value, err = rounding.apply(ctx, []any{value, places})
	}
	if err != nil {
		return nil, err
	}
	number, err := decimal(ctx, value)
	if err != nil {
		return nil, err
	}
	return sql.DecimalRound(number, int32(places))
}

func withCommas(number *apd.Decimal) string {
	var units apd.BigInt
	digits, fraction, _ := strings.Cut(new(apd.Decimal).Abs(number).Text('f'), ".")
	units.SetString(digits, 10)
	text := strings.TrimSuffix(humanize.BigComma(units.MathBigInt())+"."+fraction, ".")
	if number.Sign() < 0 {
		return "-" + text
	}
	return text
}
