package sqlexpr

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/base/fault"
)

// CorrectExpression finishes an expression that the engine has built from a tree that CorrectTree has seen.
// It converts the operands of comparisons and conditions, which the engine builds without asking Function.
func CorrectExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	e, _, err := transform.Expr(ctx, e, rewriting(convertOperands))
	if err == nil {
		e, _, err = transform.Expr(ctx, e, rewriting(correctExpression))
	}
	return e, err
}

func correctExpression(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *plan.Subquery:
		return nil, fault.NotSupported("a subquery in this statement")
	case *call:
		return scaleText(ctx, e), nil
	case expression.Comparer:
		return correctComparison(ctx, e)
	case *expression.Between:
		if IsColumn(e.Val) || signsDiffer(ctx, e.Children()) { // which indexes and the nodes know
			return expression.NewAnd(before(ctx, e.Lower, e.Val, true), before(ctx, e.Val, e.Upper, true)), nil
		}
		if collation := collationOf(ctx, e.Children()...); collation != "" {
			return e.WithChildren(ctx, each(e.Children(), func(e sql.Expression) sql.Expression { return collated(ctx, e, collation, forOrder) })...)
		}
	case *expression.Arithmetic:
		return correctArithmetic(ctx, e)
	case *expression.SetField:
		if isA[*expression.UserVar](e.LeftChild) { // its type is only that of its last value
			break
		}
		if value := Assignable(ctx, e.RightChild, e.LeftChild.Type(ctx)); !Same(value, e.RightChild) {
			return expression.NewSetField(e.LeftChild, value), nil
		}
	case *aggregation.Min, *aggregation.Max:
		if args := e.Children(); collationOf(ctx, args[0]) != "" || isZoned(ctx, args[0]) {
			return e.WithChildren(ctx, slices.Concat([]sql.Expression{ordered(ctx, args[0])}, args[1:])...)
		}
	}
	return e, nil
}

// convertOperands comes before correctExpression, while a comparison still has its columns in sight.
func convertOperands(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e.(type) {
	case *expression.And, *expression.Or, *expression.Xor, *expression.Not, *expression.IsTrue:
		if conditions := mapped(ctx, e.Children(), AsCondition); !slices.EqualFunc(conditions, e.Children(), Same) {
			return e.WithChildren(ctx, conditions...)
		}
	}
	if isA[expression.Comparer](e) || isA[*expression.Between](e) {
		var err error
		if e, err = compareParameters(ctx, e); err != nil {
			return nil, err
		}
	}
	if isA[expression.Comparer](e) || isA[*expression.Between](e) || isA[*expression.Like](e) {
		if err := checkSpeltOperands(ctx, e.Children()); err != nil {
			return nil, err
		}
	}
	switch e := e.(type) {
	case *expression.Like:
		sides := mapped(ctx, e.Children()[:2], asText)
		return NewMatch(sides[0], sides[1], e.Escape, stringType(ctx, sides).(sql.StringType).Collation()), nil
	case *expression.InTuple, *expression.Between:
		return evaluatingOnce(ctx, e, e.Children()[0], func(operand sql.Expression) (sql.Expression, error) {
			sides := append([]sql.Expression{operand}, e.Children()[1:]...)
			if isA[*expression.Between](e) {
				sides = withoutJSON(ctx, sides...)
			}
			changed, err := e.WithChildren(ctx, sides...)
			if err != nil {
				return nil, err
			}
			return convertSides(ctx, changed)
		})
	case expression.Comparer:
		return convertSides(ctx, e)
	}
	return e, nil
}
