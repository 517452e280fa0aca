package dialect

import (
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dustin/go-humanize"
)

// fixedPoint prints no sign before a zero.
type fixedPoint struct{ engineType }

func (f fixedPoint) SQL(ctx *sql.Context, dest []byte, value any) (sqltypes.Value, error) {
	if number, ok := value.(*apd.Decimal); ok && number.Negative && number.IsZero() {
		value = new(apd.Decimal).Abs(number)
	}
	return f.engineType.SQL(ctx, dest, value)
}

// atOneScale is for COALESCE and IFNULL. It gives a whole constant the places of the DECIMAL that it stands in for.
func atOneScale(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) == 0 || hasType(ctx, args, func(t sql.Type) bool { return !types.IsInteger(t) && !types.IsDecimal(t) }) {
			return engine(ctx, args)
		}
		finest := slices.MaxFunc(args, func(a, b sql.Expression) int { return scaleOf(ctx, a) - scaleOf(ctx, b) })
		typ, scale := finest.Type(ctx), scaleOf(ctx, finest)
		return engine(ctx, each(args, func(e sql.Expression) sql.Expression {
			literal, ok := e.(*expression.Literal)
			if !ok || scale == 0 || !types.IsInteger(literal.Typ) {
				return e
			}
			number, _, err := typ.Convert(ctx, literal.Value())
			if err == nil {
				number, err = sql.DecimalRound(number.(*apd.Decimal), int32(scale))
			}
			if err != nil {
				return e
			}
			return expression.NewLiteral(number, typ)
		}))
	}
}

// scaleOf returns how many places e's values have, or 0 if that is not known. The engine gives the most to what it does not know.
func scaleOf(ctx *sql.Context, e sql.Expression) int {
	typ, ok := e.Type(ctx).(sql.DecimalType)
	if !ok || typ.Scale() == types.DecimalTypeMaxScale {
		return 0
	}
	if f, ok := e.(sql.FunctionExpression); ok && slices.Contains([]string{"round", "truncate"}, strings.ToLower(f.FunctionName())) {
		places := 0
		if literal, ok := f.Children()[len(f.Children())-1].(*expression.Literal); ok && len(f.Children()) == 2 {
			places, _ = integer(ctx, literal.Value())
		}
		return max(min(places, int(typ.Scale())), 0)
	}
	return int(typ.Scale())
}

// zeroWithPlaces is for TRUNCATE, whose zero would have none.
func zeroWithPlaces(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		e, err := engine(ctx, args)
		if err != nil || scaleOf(ctx, args[0]) == 0 || !types.IsInteger(args[1].Type(ctx)) {
			return e, err
		}
		scale := scaleOf(ctx, args[0])
		padded := func(ctx *sql.Context, values []any) (any, error) {
			if number, ok := values[0].(*apd.Decimal); !ok || !number.IsZero() {
				return values[0], nil
			}
			places, err := integer(ctx, values[1])
			return apd.New(0, -int32(max(min(places, scale), 0))), err
		}
		return &call{name: "truncate", args: []sql.Expression{e, args[1]}, typ: e.Type(ctx), hidden: true, apply: padded}, nil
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
				return nil, unsupported("FORMAT of more than 15 digits, with a locale,")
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
