package dialect

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
)

// maxExponent is that of the largest DOUBLE.
const maxExponent = 308

// round takes a DOUBLE's half to the even side, and adds no zeros to a DECIMAL.
func round(ctx *sql.Context, args []sql.Expression) *call {
	typ := args[0].Type(ctx)
	if !isText(typ) && !types.IsFloat(typ) && !types.IsJSON(typ) {
		return cut(apd.RoundHalfUp)(ctx, args)
	}
	return &call{typ: types.Float64, apply: func(ctx *sql.Context, values []any) (any, error) {
		places, err := integer(ctx, append(values, 0)[1])
		number, _, numberErr := types.ConvertOrTruncate(ctx, values[0], types.Float64)
		x, _ := number.(float64)
		if unit := math.Pow10(min(max(places, -places), maxExponent)); places < 0 {
			x = math.RoundToEven(x/unit) * unit
		} else if math.Abs(x*unit) < 1<<53 { // or else it has no such digits
			x = math.RoundToEven(x*unit) / unit
		}
		return x, errors.Join(err, numberErr)
	}}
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
		typ := Fixed(kept)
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

// toWhole rounds a DECIMAL up if sign is 1, and down if it is -1. The engine's CEIL(0.001) is 0.
func toWhole(sign int) rewrite {
	return func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if !types.IsDecimal(e.Type(ctx)) {
			return e
		}
		return wrap("whole", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
			number, err := decimal(ctx, value)
			if err != nil {
				return nil, err
			}
			var result, fraction apd.Decimal
			if number.Modf(&result, &fraction); fraction.Sign() == sign {
				_, err = apd.BaseContext.Add(&result, &result, apd.New(int64(sign), 0))
			}
			result.Negative = result.Negative && !result.IsZero()
			return &result, err
		})
	}
}

// signOf is SIGN, for which the engine rounds first.
func signOf(ctx *sql.Context, args []sql.Expression) *call {
	if t := args[0].Type(ctx); !types.IsDecimal(t) && !types.IsFloat(t) {
		return nil
	}
	return &call{typ: types.Int8, apply: func(ctx *sql.Context, values []any) (any, error) {
		number, err := decimal(ctx, values[0])
		if err != nil {
			return nil, err
		}
		return int8(number.Sign()), nil
	}}
}

// remainder is MOD().
func remainder(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) != 2 {
			return engine(ctx, args)
		}
		return Arithmetic(ctx, args[0], args[1], "%")
	}
}

// signed is for functions that the engine takes for unsigned.
func signed(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		e, err := engine(ctx, args)
		if err != nil {
			return nil, err
		}
		return converted(e, types.Int64), nil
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
