package gateway

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// matchNamesInAnyCase has the LIKE and WHERE of SHOW COLUMNS find a column as statements do.
func matchNamesInAnyCase(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	filter, ok := node.(*plan.Filter)
	if !ok {
		return node, nil
	} else if _, ok := filter.Child.(*plan.ShowColumns); !ok {
		return node, nil
	}
	condition, _, err := transform.Expr(ctx, filter.Expression, func(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := e.(*expression.GetField); ok && field.Index() == 0 {
			return expression.NewGetField(0, types.CreateLongText(sql.Collation_utf8mb4_general_ci), field.Name(), false), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	})
	if err != nil {
		return nil, err
	}
	return filter.WithExpressions(ctx, condition)
}
