package dialect

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// choosing is for functions that return one of their arguments. The engine's give an ENUM's
// number for its label, and a time of day to a DATE that stands beside text.
func choosing(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		return engine(ctx, each(args, func(e sql.Expression) sql.Expression {
			if t := e.Type(ctx); types.IsEnum(t) || types.IsDateType(t) && hasType(ctx, args, isText) {
				return asText(ctx, e)
			}
			return e
		}))
	}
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

// AsIf spells a CASE of integers and DECIMALs with IF, which the nodes can evaluate. It returns anything else as it is.
func AsIf(ctx *sql.Context, e sql.Expression) sql.Expression {
	isExact := func(e sql.Expression) bool { return types.IsInteger(e.Type(ctx)) || types.IsDecimal(e.Type(ctx)) }
	choice, ok := e.(*expression.Case)
	if typed, isCall := e.(*call); isCall && typed.name == "retyped" {
		choice, ok = typed.args[0].(*expression.Case)
	}
	if !ok || !isExact(e) {
		return e
	}
	spelled := cmp.Or(choice.Else, sql.Expression(expression.NewLiteral(nil, types.Null)))
	for _, branch := range slices.Backward(choice.Branches) {
		if choice.Expr != nil {
			branch.Cond = equal(ctx, choice.Expr, branch.Cond)
		}
		var err error
		if spelled, err = functions()["if"](ctx, []sql.Expression{branch.Cond, branch.Value, spelled}); err != nil || !isExact(spelled) {
			return e
		}
	}
	return spelled
}

// extreme is GREATEST if sign is 1, and LEAST if it is -1. The engine's go through DOUBLE, and know no collations.
func extreme(sign int) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		typ := commonType(ctx, args...)
		order := typ
		switch {
		case typ != nil:
		case hasType(ctx, args, types.IsTime):
			times := slices.DeleteFunc(slices.Clone(args), func(e sql.Expression) bool { return !types.IsTime(e.Type(ctx)) })
			typ, order = commonType(ctx, times...), types.DatetimeMaxPrecision
		case allOfType(ctx, args, types.IsTimespan):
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
