package dialect

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

// correctBuilt gives an operator the type that it has in MySQL.
func correctBuilt(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *expression.Literal: // the engine makes a constant such as 200 unsigned, and what comes of it
		if types.IsUnsigned(e.Typ) && e.Typ != types.Uint64 {
			number, err := integer(ctx, e.Value())
			return expression.NewLiteral(int64(number), types.Int64), err
		}
	case *expression.Arithmetic, *expression.Mod, *expression.IntDiv:
		return correctArithmetic(ctx, e.(expression.ArithmeticOp))
	case *expression.UnaryMinus: // it would wrap round in the column's own width
		if types.IsUnsigned(e.Child.Type(ctx)) {
			return expression.NewUnaryMinus(converted(e.Child, commonType(ctx, e.Child, expression.NewLiteral(int8(0), types.Int8)))), nil
		}
		return e.WithChildren(ctx, asDouble(ctx, e.Child))
	case *expression.Case:
		results := []sql.Expression{e.Else}
		for _, branch := range e.Branches {
			results = append(results, branch.Value)
		}
		if typ := commonType(ctx, slices.DeleteFunc(results, func(e sql.Expression) bool { return e == nil })...); types.IsDecimal(typ) || types.IsTime(typ) {
			return retyped(e, typ), nil
		}
	case *function.Extract:
		return correctExtract(ctx, e)
	default:
		return correctTime(ctx, e)
	}
	return e, nil
}

// commonType returns the type that holds the values of all the expressions, if they are all numbers or all instants. Otherwise it is nil.
func commonType(ctx *sql.Context, list ...sql.Expression) sql.Type {
	list = slices.DeleteFunc(slices.Clone(list), func(e sql.Expression) bool { return e.Type(ctx) == types.Null })
	all := func(is func(sql.Type) bool) bool { return !hasType(ctx, list, func(t sql.Type) bool { return !is(t) }) }
	digits := 0
	for _, e := range list {
		digits = max(digits, Scale(ctx, e))
	}
	switch {
	case len(list) == 0:
		return nil
	case all(types.IsDateType):
		return types.Date
	case all(types.IsTime):
		return datetime(digits)
	case all(types.IsUnsigned):
		return types.Uint64
	case all(func(t sql.Type) bool { return types.IsInteger(t) && t != types.Uint64 }):
		return types.Int64
	case all(func(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) }):
		return fixed(digits)
	case all(func(t sql.Type) bool { return t == types.Float32 || t == types.Int8 }):
		return types.Float32
	case all(func(t sql.Type) bool { return types.IsInteger(t) || types.IsDecimal(t) || types.IsFloat(t) }):
		return types.Float64
	default:
		return nil
	}
}

// convert returns a value in a type that commonType gave. It rounds nothing.
func convert(ctx *sql.Context, value any, typ sql.Type) (any, error) {
	if exact, ok := typ.(sql.DecimalType); ok {
		number, err := decimal(ctx, value)
		if err != nil {
			return nil, err
		}
		return padded(number, int(exact.Scale())), nil
	}
	result, inRange, err := typ.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = fault.New(fault.BadInput, "%s value is out of range: %v", strings.ToUpper(typ.String()), value).WithCode(mysql.ERDataOutOfRange)
	}
	return result, err
}

func converted(e sql.Expression, typ sql.Type) sql.Expression {
	return wrap("converted", e, typ, func(ctx *sql.Context, value any) (any, error) { return convert(ctx, value, typ) })
}

// coalesce is COALESCE and IFNULL. The engine's take the type of one argument, and round the others to it.
func coalesce(ctx *sql.Context, args []sql.Expression) *call {
	typ := commonType(ctx, args...)
	if typ == nil {
		return nil
	}
	return &call{typ: typ, choose: func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error) {
		for _, arg := range args {
			if value, err := arg.Eval(ctx, row); err != nil {
				return nil, err
			} else if value != nil {
				return convert(ctx, value, typ)
			}
		}
		return nil, nil
	}}
}

// either is IF, whose places and digits of a second the engine forgets. Like CASE, it does not pad a DECIMAL.
func either(ctx *sql.Context, args []sql.Expression) *call {
	typ := commonType(ctx, args[1:]...)
	if !types.IsDecimal(typ) && !types.IsTime(typ) {
		return nil
	}
	return &call{typ: typ, choose: func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error) {
		holds, err := sql.EvaluateCondition(ctx, args[0], row)
		if err != nil {
			return nil, err
		}
		chosen := args[2]
		if sql.IsTrue(holds) {
			chosen = args[1]
		}
		value, err := chosen.Eval(ctx, row)
		if err != nil || value == nil || types.IsTime(typ) {
			return value, err
		}
		return decimal(ctx, value)
	}}
}

// extreme is GREATEST if sign is 1, and LEAST if it is -1. The engine's go through DOUBLE, and know no collations.
func extreme(sign int) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		typ := commonType(ctx, args...)
		order := typ
		switch {
		case typ != nil:
		case hasType(ctx, args, types.IsTime):
			typ, order = commonType(ctx, slices.DeleteFunc(slices.Clone(args), func(e sql.Expression) bool { return !types.IsTime(e.Type(ctx)) })...), types.DatetimeMaxPrecision
		case !hasType(ctx, args, func(t sql.Type) bool { return !types.IsTimespan(t) }):
			typ, order = types.Time, types.Time
		case hasType(ctx, args, isText) && !hasType(ctx, args, types.IsBinaryType):
			typ, order = types.LongText, Ordered(types.LongText, collationOf(ctx, args...))
		default:
			return nil
		}
		return &call{typ: typ, apply: func(ctx *sql.Context, values []any) (best any, err error) {
			for _, value := range values {
				if value, err = convert(ctx, value, typ); err != nil {
					return nil, err
				}
				if side, err := order.Compare(ctx, value, best); err != nil {
					return nil, err
				} else if best == nil || side == sign {
					best = value
				}
			}
			return best, nil
		}}
	}
}

// alignSides gives both sides of a UNION their common types. The engine casts them to CHAR, or to a DECIMAL without places.
func alignSides(ctx *sql.Context, n *plan.SetOp) (sql.Node, error) {
	left, leftOK := n.Left().(*plan.Project)
	right, rightOK := n.Right().(*plan.Project)
	if !leftOK || !rightOK || len(left.Projections) != len(right.Projections) {
		return n, nil
	}
	sides := [2][]sql.Expression{slices.Clone(left.Projections), slices.Clone(right.Projections)}
	for i := range sides[0] {
		x, y := beforeUnion(sides[0][i]), beforeUnion(sides[1][i])
		if x == nil || y == nil {
			continue
		}
		if typ := commonType(ctx, x, y); typ != nil {
			for side, column := range []sql.Expression{x, y} {
				var err error
				if sides[side][i], err = sides[side][i].WithChildren(ctx, converted(column, typ)); err != nil {
					return nil, err
				}
			}
		}
	}
	return n.WithChildren(ctx, plan.NewProject(ctx, sides[0], left.Child), plan.NewProject(ctx, sides[1], right.Child))
}

// beforeUnion returns the column that the engine has cast for a UNION, or nil. Unlike a user's alias, the engine's has no id.
func beforeUnion(e sql.Expression) sql.Expression {
	alias, ok := e.(*expression.Alias)
	if !ok || alias.Id() != 0 {
		return nil
	}
	column := alias.Child
	if cast, ok := column.(*expression.Convert); ok {
		column = cast.Child
	}
	if _, ok := column.(*expression.GetField); !ok {
		return nil
	}
	return column
}
