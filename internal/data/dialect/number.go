package dialect

import (
	"errors"
	"math"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

func decimal(ctx *sql.Context, value any) (*apd.Decimal, error) {
	if number, ok := value.(*apd.Decimal); ok {
		return number, nil
	}
	number, _, err := types.ConvertOrTruncate(ctx, value, types.InternalDecimalType)
	if err != nil {
		return nil, err
	}
	return number.(*apd.Decimal), nil
}

// checked is + - * % or DIV on integers, which in the engine wrap round.
type checked struct {
	*expression.Arithmetic
	typ sql.Type
}

func (c *checked) Type(*sql.Context) sql.Type { return c.typ }

func (c *checked) IsNullable(ctx *sql.Context) bool {
	return c.Op == "%" || c.Op == "div" || c.Arithmetic.IsNullable(ctx)
}

func isWhole(t sql.Type) bool    { return types.IsInteger(t) || types.IsYear(t) }
func isUnsigned(t sql.Type) bool { return types.IsUnsigned(t) || types.IsYear(t) }

func correctArithmetic(ctx *sql.Context, e expression.ArithmeticOp) (sql.Expression, error) {
	left, right, op := e.Left(), e.Right(), strings.ToLower(e.Operator())
	if isInterval(left) {
		left, right = right, left
	}
	switch {
	case isInterval(right) && op == "-":
		return correctTime(ctx, &function.DateSub{Date: left, Interval: right.(*expression.Interval)})
	case isInterval(right) && op == "+":
		return correctTime(ctx, &function.DateAdd{Date: left, Interval: right.(*expression.Interval)})
	case hasType(ctx, e.Children(), types.IsTimespan):
		return refused(ctx, retyped(left, types.Float64), "arithmetic on a TIME (use TIMEDIFF, TIME_TO_SEC or INTERVAL)"), nil
	case hasType(ctx, e.Children(), types.IsTime):
		return Arithmetic(ctx, dateAsNumber(ctx, left), dateAsNumber(ctx, right), op)
	case !isWhole(left.Type(ctx)) || !isWhole(right.Type(ctx)):
		return e, nil
	case isUnsigned(left.Type(ctx)) || isUnsigned(right.Type(ctx)) && op != "%":
		return &checked{expression.NewArithmetic(left, right, op), types.Uint64}, nil
	default:
		return &checked{expression.NewArithmetic(left, right, op), types.Int64}, nil
	}
}

var withoutPunctuation = strings.NewReplacer("-", "", ":", "", " ", "")

// dateAsNumber spells a DATE as YYYYMMDD, to which the engine would add six zeros, and a DATETIME with its fraction.
func dateAsNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsTime(e.Type(ctx)) {
		return e
	}
	typ := sql.Type(types.Int64)
	if scale := Scale(ctx, e); scale > 0 {
		typ = fixed(scale)
	}
	return wrap("number", asText(ctx, e), typ, func(ctx *sql.Context, value any) (any, error) {
		return convert(ctx, withoutPunctuation.Replace(value.(string)), typ)
	})
}

// Arithmetic makes the operator op, which is + - * % or div.
func Arithmetic(ctx *sql.Context, left, right sql.Expression, op string) (sql.Expression, error) {
	switch op {
	case "%":
		return correctArithmetic(ctx, expression.NewMod(left, right))
	case "div":
		return correctArithmetic(ctx, expression.NewIntDiv(left, right))
	default:
		return correctArithmetic(ctx, expression.NewArithmetic(left, right, op))
	}
}

// asDouble is for what makes a DOUBLE of a FLOAT.
func asDouble(ctx *sql.Context, e sql.Expression) sql.Expression {
	if e.Type(ctx) == types.Float32 {
		return converted(e, types.Float64)
	}
	return e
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

func (c *checked) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Arithmetic(ctx, children[0], children[1], c.Op)
}

func (c *checked) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	var sides [2]apd.BigInt
	for i, side := range [2]sql.Expression{c.LeftChild, c.RightChild} {
		value, err := side.Eval(ctx, row)
		if err != nil || value == nil {
			return nil, err
		}
		if large, ok := value.(uint64); ok {
			sides[i].SetUint64(large)
		} else if small, err := integer(ctx, value); err != nil {
			return nil, err
		} else {
			sides[i].SetInt64(int64(small))
		}
	}
	var result apd.BigInt
	switch {
	case c.Op == "+":
		result.Add(&sides[0], &sides[1])
	case c.Op == "-":
		result.Sub(&sides[0], &sides[1])
	case c.Op == "*":
		result.Mul(&sides[0], &sides[1])
	case sides[1].Sign() == 0:
		ctx.Warn(expression.ERDivisionByZero, "Division by 0")
		return nil, nil
	case c.Op == "%":
		result.Rem(&sides[0], &sides[1])
	default:
		result.Quo(&sides[0], &sides[1])
	}
	switch {
	case c.typ == types.Uint64 && result.Sign() < 0:
		return nil, fault.New(fault.BadInput, "BIGINT UNSIGNED value is out of range in '%s'", c).WithCode(mysql.ERDataOutOfRange)
	case c.typ == types.Uint64 && result.IsUint64():
		return result.Uint64(), nil
	case c.typ == types.Int64 && result.IsInt64():
		return result.Int64(), nil
	default:
		return nil, fault.New(fault.BadInput, "BIGINT value is out of range in '%s'", c).WithCode(mysql.ERDataOutOfRange)
	}
}

// correctCast has a DATE keep its form as CHAR, and a number too large for a DECIMAL become its largest, not 0.
func correctCast(ctx *sql.Context, cast *expression.Convert) (sql.Expression, error) {
	target, ok := cast.Type(ctx).(sql.DecimalType)
	if from := cast.Child.Type(ctx); isText(cast.Type(ctx)) && (types.IsTime(from) || types.IsTimespan(from) || types.IsFloat(from)) {
		return cast.WithChildren(ctx, asText(ctx, cast.Child))
	} else if isText(cast.Type(ctx)) && types.IsDecimal(from) && transform.InspectExpr(ctx, cast.Child, isQuotient) { // it would keep the spare digits
		places := expression.NewLiteral(int64(Scale(ctx, cast.Child)), types.Int64)
		rounded, err := functions()["round"](ctx, []sql.Expression{cast.Child, places})
		if err != nil {
			return nil, err
		}
		return cast.WithChildren(ctx, rounded)
	} else if types.IsJSON(cast.Type(ctx)) {
		return cast.WithChildren(ctx, exactJSON(ctx, cast.Child))
	} else if types.IsTimespan(from) && types.IsNumber(cast.Type(ctx)) {
		return nil, fault.NotSupported("a CAST of a TIME to a number (use TIME_TO_SEC)")
	} else if !ok || target.Precision() >= types.DecimalTypeMaxPrecision || !types.IsNumber(from) && !isText(from) && !types.IsJSON(from) {
		return cast, nil
	}
	scale := int32(target.Scale())
	largest := new(apd.Decimal)
	if _, err := apd.BaseContext.Sub(largest, apd.New(1, int32(target.Precision())-scale), apd.New(1, -scale)); err != nil {
		return nil, err
	}
	return cast.WithChildren(ctx, wrap("clamp", cast.Child, cast.Child.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		converted, _, _ := types.InternalDecimalType.Convert(ctx, value) // the cast reports what is no number
		number, ok := converted.(*apd.Decimal)
		if !ok || new(apd.Decimal).Abs(number).Cmp(largest) <= 0 {
			return value, nil
		}
		ctx.Warn(mysql.ERWarnDataOutOfRange, "Out of range value for %s", target)
		clamped := new(apd.Decimal).Set(largest)
		clamped.Negative = number.Negative
		return clamped, nil
	}))
}

// whole is CEIL of a DECIMAL if sign is 1, and FLOOR if it is -1. The engine's CEIL(0.001) is 0.
func whole(sign int) func(constructor) constructor {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			if len(args) != 1 || !types.IsDecimal(args[0].Type(ctx)) {
				return engine(ctx, args)
			}
			return engine(ctx, []sql.Expression{wrap("whole", args[0], args[0].Type(ctx), func(ctx *sql.Context, value any) (any, error) {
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
			})})
		}
	}
}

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
