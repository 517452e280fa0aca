package dialect

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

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
	if !isA[*expression.GetField](column) {
		return nil
	}
	return column
}
