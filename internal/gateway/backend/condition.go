package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// correct returns a filter in which comparisons mean what they do in MySQL, or the same one if they do already.
func correct(ctx *sql.Context, filter *plan.Filter) (*plan.Filter, error) {
	condition, same, err := transform.Expr(ctx, filter.Expression, correctComparison)
	if err != nil || same == transform.SameTree {
		return filter, err
	}
	return plan.NewFilter(ctx, condition, filter.Child), nil
}

func correctComparison(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	comparison, ok := e.(expression.Comparer)
	if !ok {
		return e, transform.SameTree, nil
	}
	left, right := comparison.Left(), comparison.Right()
	changed := padsSpaces(ctx, left) || padsSpaces(ctx, right)
	if changed {
		left, right = trim(ctx, left), each(ctx, right, trim)
	}
	// The engine compares a signed integer with an unsigned one as DOUBLE.
	if typ := left.Type(ctx); types.IsInteger(typ) {
		right = each(ctx, right, func(ctx *sql.Context, e sql.Expression) sql.Expression {
			literal, ok := e.(*expression.Literal)
			if ok && types.IsInteger(literal.Typ) && types.IsUnsigned(literal.Typ) != types.IsUnsigned(typ) {
				if value, inRange, err := typ.Promote().Convert(ctx, literal.Value()); err == nil && inRange == sql.InRange {
					changed = true
					return expression.NewLiteral(value, typ.Promote())
				}
			}
			return e
		})
	}
	if list, isList := right.(expression.Tuple); isList && len(list) > 0 && !listable(ctx, left, list) {
		return anyEqual(left, list), transform.NewTree, nil
	} else if !changed {
		return e, transform.SameTree, nil
	}
	e, err := e.WithChildren(ctx, left, right)
	return e, transform.NewTree, err
}

// listable reports whether the engine's IN is right. It ignores the column's collation,
// and converts the whole list by the type of the first element, so that 2 would be IN (1, 1.5).
func listable(ctx *sql.Context, left sql.Expression, list expression.Tuple) bool {
	typ := left.Type(ctx)
	if text, ok := typ.(sql.StringType); ok && types.IsTextOnly(typ) && text.Collation() != sql.Collation_Default {
		return false
	}
	for _, family := range []func(sql.Type) bool{types.IsSigned, types.IsUnsigned, types.IsTextOnly} {
		if family(typ) {
			return !slices.ContainsFunc(list, func(e sql.Expression) bool { return !family(e.Type(ctx)) })
		}
	}
	return !types.IsNumber(typ)
}

// anyEqual spells IN as a balanced tree of comparisons.
func anyEqual(left sql.Expression, list expression.Tuple) sql.Expression {
	if len(list) == 1 {
		return expression.NewEquals(left, list[0])
	}
	return expression.NewOr(anyEqual(left, list[:len(list)/2]), anyEqual(left, list[len(list)/2:]))
}

// padsSpaces reports whether e is a column whose collation ignores trailing spaces, which the engine does not.
func padsSpaces(ctx *sql.Context, e sql.Expression) bool {
	_, isColumn := e.(*expression.GetField)
	text, isText := e.Type(ctx).(sql.StringType)
	return isColumn && isText && text.Collation().PadAttribute() == "PAD SPACE"
}

func trim(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsTextOnly(e.Type(ctx)) {
		return function.NewRightTrim(ctx, e)
	}
	return e
}

// each applies change to an operand, or to the elements of a list.
func each(ctx *sql.Context, e sql.Expression, change func(*sql.Context, sql.Expression) sql.Expression) sql.Expression {
	list, ok := e.(expression.Tuple)
	if !ok {
		return change(ctx, e)
	}
	changed := make(expression.Tuple, len(list))
	for i, element := range list {
		changed[i] = change(ctx, element)
	}
	return changed
}
