package dialect

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
)

const unindexed = "after_limit"

// longestKey is how many characters an indexed column can have.
const longestKey = 768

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
		if union, ok := node.(*plan.SetOp); ok {
			aligned, err := alignSides(ctx, union)
			return aligned, transform.NewTree, err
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

func skipsFirst(node sql.Node) bool {
	limit, limits := node.(*plan.Limit)
	_, skips := node.(*plan.Offset)
	return skips || limits && limit.Limit.String() == "0" || len(node.Children()) == 1 && skipsFirst(node.Children()[0])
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
		if types.IsTime(e.LeftChild.Type(ctx)) {
			return protect(ctx, expression.NewLike(asText(ctx, e.LeftChild), e.RightChild, e.Escape))
		}
		if pattern, ok := e.RightChild.(*expression.Literal); ok && e.Escape == nil {
			return protectLike(ctx, e, pattern), nil
		}
	case *plan.ExistsSubquery:
		// It turns EXISTS into a join, and forgets that a total of no rows is still a row, or that LIMIT may keep none.
		if isTotal(e.Query.Query) || skipsFirst(e.Query.Query) {
			first := plan.NewLimit(expression.NewLiteral(int64(1), types.Int64), e.Query.Query)
			one := plan.NewProject(ctx, []sql.Expression{expression.NewLiteral(true, types.Boolean)}, first)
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
		if bounds := asRange(ctx, e); bounds != nil {
			return bounds, nil
		} else if comparesLabels(ctx, e) {
			return e.WithChildren(ctx, keys(ctx, e.Children(), asText)...)
		}
		for _, side := range e.Children() {
			if t := side.Type(ctx); types.IsTime(t) || types.IsYear(t) {
				return e.WithChildren(ctx, each(e.Children(), func(e sql.Expression) sql.Expression { return asDate(ctx, e, t) })...)
			}
		}
	}
	return e, nil
}

// asDate reads a constant such as 20260131 that is compared with a date, or 26 with a YEAR.
func asDate(ctx *sql.Context, e sql.Expression, date sql.Type) sql.Expression {
	if list, ok := e.(expression.Tuple); ok {
		return expression.Tuple(each(list, func(e sql.Expression) sql.Expression { return asDate(ctx, e, date) }))
	}
	if literal, ok := e.(*expression.Literal); ok && types.IsInteger(literal.Typ) {
		if !types.IsYear(date) && len(e.String()) >= len("YYYYMMDD") {
			return expression.NewLiteral(e.String(), types.LongText)
		} else if year, _, err := types.Year.Convert(ctx, literal.Value()); types.IsYear(date) && err == nil {
			return expression.NewLiteral(year, types.Int16)
		}
	}
	return e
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

// protectLike gives an ESCAPE to a LIKE that the planner would turn into a wrong comparison, and adds the right one for an index to use.
func protectLike(ctx *sql.Context, e *expression.Like, pattern *expression.Literal) sql.Expression {
	text, _ := pattern.Value().(string)
	kept := expression.NewLike(e.LeftChild, pattern, expression.NewLiteral(`\`, types.LongText))
	prefix, open := strings.CutSuffix(text, "%")
	column, _ := e.LeftChild.Type(ctx).(sql.StringType)
	switch collation := collationOf(ctx, e.LeftChild); {
	case strings.Contains(text, `\`): // it would leave the backslash in
		return kept
	case prefix == "" || strings.ContainsAny(prefix, "%_"):
	case !open && column == nil:
		return kept
	case !open && collation != "": // it would put = in its place, to which trailing spaces do not count
		return expression.NewAnd(expression.NewEquals(e.LeftChild, pattern), kept)
	case codec.Pads(collation) && (column == nil || column.MaxCharacterLength() > longestKey):
		return kept
	case codec.Pads(collation): // it would start at the prefix, which sorts after the prefix and a tab
		room := int(column.MaxCharacterLength())
		lowest := prefix + strings.Repeat("\x00", room) + strings.Repeat("\t", room) // some collations ignore a zero
		return expression.NewAnd(expression.NewGreaterThanOrEqual(e.LeftChild, expression.NewLiteral(lowest, types.LongText)), kept)
	}
	return e
}
