package dialect

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const unindexed = "after_limit"

// Protect hides from the planner what it would rewrite wrongly. It may be repeated.
func Protect(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, node, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		if sort, ok := node.(*plan.Sort); ok && hasLimit(sort.Child) {
			// The planner would serve the order from an index below the LIMIT, which then keeps other rows.
			if by := sort.Expressions(); !strings.HasPrefix(by[0].String(), unindexed+"(") {
				first := retyped(by[0], by[0].Type(ctx))
				first.name, first.hidden = unindexed, false // it matches indexes by their text
				hidden, err := sort.WithExpressions(ctx, slices.Concat([]sql.Expression{first}, by[1:])...)
				return hidden, transform.NewTree, err
			}
		}
		return transform.OneNodeExpressions(ctx, node, rewriting(protect))
	})
}

func isTotal(node sql.Node) bool {
	if group, ok := node.(*plan.GroupBy); ok {
		return len(group.GroupByExprs) == 0
	}
	return len(node.Children()) == 1 && isTotal(node.Children()[0])
}

func hasLimit(node sql.Node) bool {
	_, limits := node.(*plan.Limit)
	return limits || slices.ContainsFunc(node.Children(), hasLimit)
}

func protect(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	if _, compares := e.(expression.Comparer); compares && slices.ContainsFunc(e.Children(), hasCollate) {
		// An index holds its column under the column's own collation.
		return e.WithChildren(ctx, each(e.Children(), func(side sql.Expression) sql.Expression {
			if _, isColumn := side.(*expression.GetField); isColumn {
				return retyped(side, side.Type(ctx))
			}
			return side
		})...)
	}
	switch e := e.(type) {
	case *expression.Like:
		// With no ESCAPE, the planner turns the pattern into a range and leaves the backslash in.
		if pattern, ok := e.RightChild.(*expression.Literal); ok && e.Escape == nil {
			if text, _ := pattern.Value().(string); strings.Contains(text, `\`) {
				return expression.NewLike(e.LeftChild, pattern, expression.NewLiteral(`\`, types.LongText)), nil
			}
		}
	case *plan.ExistsSubquery:
		// It turns EXISTS into a join, and forgets that a total of no rows is still a row.
		if isTotal(e.Query.Query) {
			one := plan.NewProject(ctx, []sql.Expression{expression.NewLiteral(true, types.Boolean)}, e.Query.Query)
			return expression.NewNot(expression.NewIsNull(e.Query.WithQuery(one))), nil
		}
	case *expression.Not:
		// It turns NOT IN and <> into a join that takes NULL for a mismatch.
		if slices.ContainsFunc(e.Child.Children(), isSubquery) {
			if _, exists := e.Child.(*plan.ExistsSubquery); !exists {
				return expression.NewEquals(e.Child, expression.NewLiteral(false, types.Boolean)), nil
			}
		}
	case expression.Comparer, *expression.Between:
		if comparesLabels(ctx, e) {
			return e.WithChildren(ctx, keys(ctx, e.Children(), asText)...)
		}
	}
	return e, nil
}

// comparesLabels reports whether a comparison goes by an ENUM's label, where the engine and its indexes would go by the number.
func comparesLabels(ctx *sql.Context, e sql.Expression) bool {
	sides := e.Children()
	if left, right := sides[0].Type(ctx), sides[1].Type(ctx); types.IsEnum(left) && types.IsEnum(right) {
		return !left.Equals(right)
	}
	switch e.(type) {
	case *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual, *expression.Between:
		return hasType(ctx, sides, types.IsEnum) && hasType(ctx, sides, isText)
	default:
		return false
	}
}

func hasCollate(e sql.Expression) bool {
	_, ok := e.(*expression.CollatedExpression)
	return ok
}

func isSubquery(e sql.Expression) bool {
	_, ok := e.(*plan.Subquery)
	return ok
}
