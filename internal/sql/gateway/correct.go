package gateway

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/data/sqlexpr"
)

// correctPlan corrects a statement that the engine has planned. It has no queries: those are package planner's.
func correctPlan(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if n, ok := node.(*plan.InsertInto); ok { // its source is not its child
		source, _, err := correctPlan(ctx, n.Source)
		if projection, ok := source.(*plan.Project); ok {
			source, err = correctInserted(ctx, projection)
		}
		if node = n.WithSource(source); err != nil {
			return nil, transform.SameTree, err
		}
	}
	node, _, err := transform.Node(ctx, node, correctExpressions)
	return node, transform.NewTree, err
}

func correctExpressions(ctx *sql.Context, node sql.Node) (_ sql.Node, _ transform.TreeIdentity, err error) {
	holder, ok := node.(sql.Expressioner)
	if !ok {
		return node, transform.SameTree, nil
	}
	all, identity := slices.Clone(holder.Expressions()), transform.SameTree
	for i, e := range all {
		if all[i], err = sqlexpr.CorrectExpression(ctx, e); err != nil {
			return nil, identity, err
		} else if !sqlexpr.Same(all[i], e) {
			identity = transform.NewTree
		}
	}
	if identity == transform.NewTree {
		node, err = holder.WithExpressions(ctx, all...)
	}
	return node, identity, err
}

// correctInserted takes the projection that puts an INSERT's values in the table's order, and pretends that they have its types.
func correctInserted(ctx *sql.Context, n *plan.Project) (sql.Node, error) {
	given, values := n.Child.Schema(ctx), slices.Clone(n.Projections)
	for i, e := range values {
		field, ok := e.(*expression.GetField)
		if !ok || field.Index() >= len(given) {
			continue
		}
		at := field.Index()
		typed := sql.Expression(expression.NewGetField(at, given[at].Type, field.Name(), true))
		switch source := n.Child.(type) {
		case *plan.Values: // each row has types of its own
			for _, row := range source.ExpressionTuples {
				row[at] = sqlexpr.Assignable(ctx, row[at], field.Type(ctx))
			}
			continue
		case *plan.Project:
			typed = sqlexpr.WithScale(typed, sqlexpr.TimeScale(ctx, source.Projections[at]))
			typed = sqlexpr.WithShownPlaces(typed, sqlexpr.ColumnPlaces(ctx, source.Projections[at]))
			if constant, ok := unaliased(source.Projections[at]).(*expression.Literal); ok {
				typed = constant
			}
		}
		if converted := sqlexpr.Assignable(ctx, typed, field.Type(ctx)); !sqlexpr.Same(converted, typed) {
			values[i] = converted
		}
	}
	return n.WithExpressions(ctx, values...)
}

func unaliased(e sql.Expression) sql.Expression {
	if alias, ok := e.(*expression.Alias); ok {
		return alias.Child
	}
	return e
}
