package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
)

var substitute, built = sqlexpr.Substitute, sqlexpr.Built

// scalar builds a tree that names no column.
func (b *binder) scalar(tree ast.Expr) sql.Expression { return must(sqlexpr.Build(b.builder, tree)) }

func hasSubquery(tree ast.SQLNode) bool {
	return sqltree.Contains(tree, func(node ast.SQLNode) bool { _, is := node.(*ast.Subquery); return is })
}

// needsQuery reports whether a tree has a subquery, an aggregate or a window. The engine would read the last two from a row that is not there.
func needsQuery(tree ast.SQLNode) bool {
	return sqltree.Contains(tree, func(node ast.SQLNode) bool {
		switch n := node.(type) {
		case *ast.Subquery, *ast.GroupConcatExpr:
			return true
		case *ast.FuncExpr:
			return n != nil && (n.Over != nil || isAggregate(n.Name.Lowered()))
		default:
			return false
		}
	})
}

// bare strips parentheses.
func bare(e ast.Expr) ast.Expr {
	if enclosed, ok := e.(*ast.ParenExpr); ok {
		return bare(enclosed.Expr)
	}
	return e
}

func arguments(values ...ast.Expr) (list ast.SelectExprs) {
	for _, value := range values {
		if value != nil {
			list = append(list, &ast.AliasedExpr{Expr: value})
		}
	}
	return list
}

func isDescending(key *ast.Order) bool { return strings.EqualFold(key.Direction, ast.DescScr) }
