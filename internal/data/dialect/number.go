package dialect

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
)

const (
	erOutOfRange = 1264
	erOverflow   = 1690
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

// checked is + - or * on integers, which in the engine wrap round.
type checked struct {
	*expression.Arithmetic
	// unsigned is set if the result may not be negative.
	unsigned bool
	typ      sql.Type
}

func newChecked(ctx *sql.Context, e *expression.Arithmetic) *checked {
	c := &checked{e, slices.ContainsFunc(e.Children(), func(side sql.Expression) bool { return isUnsigned(ctx, side) }), types.Int64}
	if c.unsigned && (types.IsUnsigned(e.Type(ctx)) || hasType(ctx, e.Children(), func(t sql.Type) bool { return t == types.Uint64 })) {
		c.typ = types.Uint64
	}
	return c
}

// isUnsigned goes by more than the type, because the engine makes a constant such as 200 unsigned, and what comes of it.
func isUnsigned(ctx *sql.Context, e sql.Expression) bool {
	switch e := e.(type) {
	case *checked:
		return e.unsigned
	case *expression.GetField:
		return e.Type(ctx) == types.Uint64 || types.IsUnsigned(e.Type(ctx)) && e.Database() != ""
	default:
		return e.Type(ctx) == types.Uint64
	}
}

func (c *checked) Type(*sql.Context) sql.Type { return c.typ }

func correctArithmetic(ctx *sql.Context, e *expression.Arithmetic) sql.Expression {
	if types.IsInteger(e.LeftChild.Type(ctx)) && types.IsInteger(e.RightChild.Type(ctx)) && types.IsInteger(e.Type(ctx)) {
		return newChecked(ctx, e)
	}
	if !hasType(ctx, e.Children(), types.IsDateType) {
		return e
	}
	for _, side := range e.Children() {
		if interval, ok := side.(*expression.Interval); ok {
			if !slices.Contains([]string{"DAY", "WEEK", "MONTH", "QUARTER", "YEAR", "YEAR_MONTH"}, interval.Unit) {
				return e
			}
			return retyped(e, types.Date)
		}
	}
	sides := each(e.Children(), func(side sql.Expression) sql.Expression { return dateAsNumber(ctx, side) })
	return Arithmetic(ctx, sides[0], sides[1], e.Op)
}

// dateAsNumber spells a DATE as YYYYMMDD, to which the engine would add six zeros.
func dateAsNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsDateType(e.Type(ctx)) {
		return e
	}
	return wrap("number", asText(ctx, e), types.Int64, func(_ *sql.Context, value any) (any, error) {
		return strconv.ParseInt(strings.ReplaceAll(value.(string), "-", ""), 10, 64)
	})
}

// Operator returns the engine's arithmetic behind e, if there is one.
func Operator(e sql.Expression) sql.Expression {
	if c, ok := e.(*checked); ok {
		return c.Arithmetic
	}
	return e
}

// Arithmetic makes the operator op, which is + - or *.
func Arithmetic(ctx *sql.Context, left, right sql.Expression, op string) sql.Expression {
	return correctArithmetic(ctx, expression.NewArithmetic(left, right, op))
}

func (c *checked) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return Arithmetic(ctx, children[0], children[1], c.Op), nil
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
	switch c.Op {
	case "+":
		result.Add(&sides[0], &sides[1])
	case "-":
		result.Sub(&sides[0], &sides[1])
	default:
		result.Mul(&sides[0], &sides[1])
	}
	switch {
	case c.unsigned && result.Sign() < 0:
		return nil, fault.New(fault.BadInput, "BIGINT UNSIGNED value is out of range in '%s'", c).WithCode(erOverflow)
	case c.typ == types.Uint64 && result.IsUint64():
		return result.Uint64(), nil
	case c.typ == types.Int64 && result.IsInt64():
		return result.Int64(), nil
	default:
		return nil, fault.New(fault.BadInput, "BIGINT value is out of range in '%s'", c).WithCode(erOverflow)
	}
}

// correctCast has a DATE keep its form as CHAR, and a number too large for a DECIMAL become its largest, not 0.
func correctCast(ctx *sql.Context, cast *expression.Convert) (sql.Expression, error) {
	target, ok := cast.Type(ctx).(sql.DecimalType)
	if from := cast.Child.Type(ctx); isText(cast.Type(ctx)) && (types.IsTime(from) || types.IsTimespan(from)) {
		return cast.WithChildren(ctx, asText(ctx, cast.Child))
	} else if types.IsJSON(cast.Type(ctx)) {
		return cast.WithChildren(ctx, exactJSON(ctx, cast.Child))
	} else if types.IsTimespan(from) && types.IsNumber(cast.Type(ctx)) {
		return nil, unsupported("a CAST of a TIME to a number (use TIME_TO_SEC)")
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
		ctx.Warn(erOutOfRange, "Out of range value for %s", target)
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

// onCopy is for TRUNCATE, which cuts a DECIMAL in the row itself, for all who read it later.
func onCopy(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		return engine(ctx, each(args, func(e sql.Expression) sql.Expression {
			return wrap("copy", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
				if number, ok := value.(*apd.Decimal); ok {
					return new(apd.Decimal).Set(number), nil
				}
				return value, nil
			})
		}))
	}
}

// round takes a DOUBLE's half to the even side, and adds no zeros to a DECIMAL.
func round(ctx *sql.Context, args []sql.Expression) *call {
	typ := args[0].Type(ctx)
	if isText(typ) || types.IsFloat(typ) || types.IsJSON(typ) {
		typ = types.Float64
	} else if !types.IsDecimal(typ) {
		return nil
	}
	return &call{typ: typ, apply: func(ctx *sql.Context, values []any) (any, error) {
		places, err := integer(ctx, append(values, 0)[1])
		number, numberErr := decimal(ctx, values[0])
		if err = errors.Join(err, numberErr); err != nil {
			return nil, err
		}
		places = max(min(places, int(max(-number.Exponent, 0))), -types.DecimalTypeMaxPrecision)
		if typ == types.Float64 {
			x, err := number.Float64()
			if unit := math.Pow10(max(places, -places)); places < 0 {
				x = math.RoundToEven(x/unit) * unit
			} else if !math.IsInf(x*unit, 0) {
				x = math.RoundToEven(x*unit) / unit
			}
			return x, err
		}
		if number, err = sql.DecimalRound(number, int32(places)); err == nil && places < 0 {
			number, err = sql.DecimalRound(number, 0)
		}
		number.Negative = number.Negative && !number.IsZero()
		return number, err
	}}
}

// extreme is GREATEST if sign is 1, and LEAST if it is -1. The engine's go through DOUBLE.
func extreme(sign int) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		typ := sql.Type(types.Int64)
		switch not := func(is func(sql.Type) bool) bool { return hasType(ctx, args, func(t sql.Type) bool { return !is(t) }) }; {
		case hasType(ctx, args, types.IsTime) && hasType(ctx, args, func(t sql.Type) bool { return types.IsTime(t) && !types.IsDateType(t) }):
			typ = types.DatetimeMaxPrecision
		case hasType(ctx, args, types.IsTime):
			typ = types.Date
		case !not(types.IsTimespan):
			typ = types.Time
		case not(func(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) }):
			return nil
		case hasType(ctx, args, func(t sql.Type) bool { return types.IsDecimal(t) || t == types.Uint64 }):
			typ = types.InternalDecimalType
		}
		return &call{typ: typ, apply: func(ctx *sql.Context, values []any) (best any, err error) {
			for _, value := range values {
				if value, _, err = typ.Convert(ctx, value); err != nil {
					return nil, err
				}
				if order, err := typ.Compare(ctx, value, best); err != nil {
					return nil, err
				} else if best == nil || order == sign {
					best = value
				}
			}
			return best, nil
		}}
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
