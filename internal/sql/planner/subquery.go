package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/executor"
)

// subquery plans a bound one. It also takes the slots in more from outside.
func (b *binder) subquery(q *query, tree *ast.Subquery, more ...int) *executor.Subquery {
	s := &executor.Subquery{Query: &executor.Query{
		Text: ast.String(tree), Plan: b.plan(q), Columns: q.slots(), Parameters: distinct(q.outer, more),
		Width: b.width, Constant: len(q.outer) == 0 && !q.volatile, Volatile: q.volatile, Ignore: b.ignore,
	}}
	if b.subqueries == nil {
		b.subqueries = map[*executor.Query]*query{}
	}
	b.subqueries[s.Query] = q
	for _, slot := range s.Parameters {
		s.Arguments = append(s.Arguments, b.columns[slot].getField())
	}
	return s
}

func (b *binder) inner(s *scope, tree *ast.Subquery) *query {
	q := b.query(&scope{parent: s, common: s.common}, tree.Select)
	settle(q, s)
	return q
}

// scalarSubquery gives a row if the query has several columns.
func (b *binder) scalarSubquery(s *scope, tree *ast.Subquery) sql.Expression {
	q := b.inner(s, tree)
	first := q.outputs[0].value
	if len(q.outputs) == 1 && (isStringConstant(first) || sqlexpr.IsConstantDate(b.ctx, first)) && b.isBare(q) {
		return sqlexpr.Settled(first)
	}
	whole := b.subquery(q, tree)
	var row expression.Tuple
	for i, o := range q.outputs {
		part := *whole
		part.Column, part.Result = i, o.field.Type(b.ctx)
		value := sqlexpr.Like(b.ctx, &part, o.value)
		if len(q.from.tables) > 0 {
			value = sqlexpr.TruthAsNumber(b.ctx, value)
		}
		if !b.isBare(q) {
			value = b.enums().Label(value)
		}
		row = append(row, value)
	}
	return rowOrValue(row)
}

// isStringConstant tells what is compared with a number in another way than a column of its value would be.
func isStringConstant(e sql.Expression) bool {
	literal, ok := e.(*expression.Literal)
	return ok && types.IsText(literal.Typ)
}

// isBare reports whether a query is no more than its select list, which MySQL then puts in its place.
func (b *binder) isBare(q *query) bool {
	return q.combined == nil && len(q.from.tables)+len(q.having)+len(q.windows) == 0 && !q.isGrouped() &&
		(q.limit == nil || q.limit.Count > 0 && q.limit.Offset == 0) &&
		!slices.ContainsFunc(q.from.conditions, func(e sql.Expression) bool { return !b.alwaysHolds(e) })
}

// alwaysHolds reports whether a condition is made of constants, and true.
func (b *binder) alwaysHolds(condition sql.Expression) bool {
	varies := transform.InspectExpr(b.ctx, condition, func(_ *sql.Context, e sql.Expression) bool {
		_, isSubquery := e.(*executor.Subquery)
		return isSubquery || len(e.Children()) == 0 && !isLiteral(e)
	})
	if varies || isVolatile(condition) {
		return false
	}
	holds, err := sql.EvaluateCondition(b.ctx, condition, nil)
	return err == nil && sql.IsTrue(holds)
}

func rowOrValue(row expression.Tuple) sql.Expression {
	if len(row) == 1 {
		return row[0]
	}
	return row
}

func (b *binder) exists(s *scope, tree *ast.Subquery) sql.Expression {
	if e, ok := tree.Select.(*ast.Select); ok && len(e.SelectExprs) == 1 && len(e.From) > 0 && isPlain(e) {
		if star, ok := e.SelectExprs[0].(*ast.StarExpr); ok && star.TableName.IsEmpty() { // which would read every column
			narrow := *e
			narrow.SelectExprs = arguments(built(one))
			tree = &ast.Subquery{Select: &narrow}
		}
	}
	return b.anyRow(b.inner(s, tree), tree)
}

// isPlain reports whether a SELECT has no clause but FROM and WHERE.
func isPlain(e *ast.Select) bool {
	return len(e.GroupBy)+len(e.OrderBy) == 0 && e.Having == nil && e.Limit == nil
}

func (b *binder) anyRow(q *query, tree *ast.Subquery) sql.Expression {
	q.order, q.ignoresDuplicates = nil, q.limit == nil
	exists := b.subquery(q, tree)
	exists.Exists = true
	return exists
}

// probing spells IN as EXISTS, whose comparison an index can serve. It returns nil if the query is more than a join of one column.
func (b *binder) probing(s *scope, left sql.Expression, q *query, tree *ast.Subquery) sql.Expression {
	if e, ok := tree.Select.(*ast.Select); !ok || !isPlain(e) || hasSubquery(e) || q.isGrouped() || len(q.windows) > 0 || len(q.outputs) != 1 {
		return nil
	}
	some := func(condition func(value sql.Expression) sql.Expression) sql.Expression {
		q := b.inner(s, tree)
		b.where(q.from, b.finish(q.block, condition(q.outputs[0].raw)))
		q.outputs, q.distinct, q.outer = nil, false, b.foreign(q.block)
		return b.anyRow(q, tree)
	}
	equal := some(func(value sql.Expression) sql.Expression { return expression.NewEquals(left, value) })
	unknown := expression.NewAnd(expression.NewIsNull(b.finish(nil, left)), some(func(sql.Expression) sql.Expression { return one }))
	if sqlexpr.MayBeNull(b.ctx, q.outputs[0].value) {
		unknown = expression.NewOr(unknown, some(func(value sql.Expression) sql.Expression { return expression.NewIsNull(value) }))
	}
	return expression.NewOr(equal, expression.NewAnd(unknown, expression.NewLiteral(nil, types.Null)))
}

// in takes a raw left side. Like MySQL, it compares that with each side of a UNION in that side's own type and collation.
func (b *binder) in(s *scope, left sql.Expression, tree *ast.Subquery) sql.Expression {
	if e, ok := tree.Select.(*ast.SetOp); ok && strings.HasPrefix(e.Type, ast.UnionStr) && e.Limit == nil && e.With == nil && e.OrderBy == nil && !isVolatile(left) {
		return expression.NewOr(b.in(s, left, &ast.Subquery{Select: e.Left}), b.in(s, left, &ast.Subquery{Select: e.Right}))
	}
	q := b.inner(s, tree)
	var row expression.Tuple
	for _, o := range q.outputs {
		if isStringConstant(o.value) {
			row = append(row, o.value)
		} else {
			row = append(row, o.field)
		}
	}
	in := b.subquery(q, tree, executor.Slots(left)...)
	in.Text = left.String() + " IN " + in.Text
	in.Volatile = q.volatile || isVolatile(left)
	if _, isRow := left.(expression.Tuple); !isRow && isVolatile(left) { // once, and not for each of the rows
		value := b.finish(nil, left)
		c := b.computed(nil, value)
		left, in.Parameters, in.Arguments = b.field(c), append(in.Parameters, c.slot), append(in.Arguments, value)
	}
	in.Test = b.finish(nil, expression.NewEquals(left, rowOrValue(row)))
	if !b.Naive && !in.Volatile {
		in.Keys = b.equalities(expression.SplitConjunction(b.ctx, in.Test), func(slot int) bool { return slices.Contains(in.Columns, slot) })
		if !q.settled {
			in.Probing = b.probing(s, left, q, tree)
		}
	}
	return in
}

// equalities finds the conditions that equate something of the inner slots alone with something of none of them.
func (b *binder) equalities(conditions []sql.Expression, isInner func(slot int) bool) (found executor.Equalities) {
	isOuter := func(slot int) bool { return !isInner(slot) }
	for _, condition := range conditions {
		equals, ok := condition.(*expression.Equals)
		if !ok {
			continue
		}
		inner, outer := equals.Left(), equals.Right()
		if slices.ContainsFunc(executor.Slots(outer), isInner) {
			inner, outer = outer, inner
		}
		if slices.ContainsFunc(executor.Slots(outer), isInner) || slices.ContainsFunc(executor.Slots(inner), isOuter) {
			continue
		}
		if sqlexpr.Hashable(b.ctx, inner, outer) {
			found.Inner, found.Outer = append(found.Inner, inner), append(found.Outer, outer)
		}
	}
	return found
}
