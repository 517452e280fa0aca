package dialect

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// spellTotals replaces the alias of a total in HAVING by the total. In SUM(x) AS x … HAVING x > 0, the engine would take some row's x.
func spellTotals(n *sqlparser.Select) error {
	return outsideTotals(n.Having.Expr, func(node sqlparser.SQLNode) {
		name, ok := node.(*sqlparser.ColName)
		if !ok || !name.Qualifier.IsEmpty() || slices.ContainsFunc(n.GroupBy, func(e sqlparser.Expr) bool {
			key, ok := e.(*sqlparser.ColName)
			return ok && key.Name.Equal(name.Name)
		}) {
			return
		}
		for _, selected := range n.SelectExprs {
			if e, ok := selected.(*sqlparser.AliasedExpr); ok && e.As.Equal(name.Name) && hasTotal(e.Expr) {
				n.Having.Expr = sqlparser.ReplaceExpr(n.Having.Expr, name, &sqlparser.ParenExpr{Expr: e.Expr})
			}
		}
	})
}

func isTotalCall(node sqlparser.SQLNode) bool {
	f, isCall := node.(*sqlparser.FuncExpr)
	_, isList := node.(*sqlparser.GroupConcatExpr)
	return isList || isCall && f.Over == nil && f.IsAggregate()
}

func hasTotal(e sqlparser.Expr) (found bool) {
	_ = outsideTotals(e, func(node sqlparser.SQLNode) { found = found || isTotalCall(node) }) // only a visitor could fail
	return found
}

// outsideTotals visits e's nodes, but none inside an aggregate function or a subquery.
func outsideTotals(e sqlparser.Expr, visit func(sqlparser.SQLNode)) error {
	return sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		visit(node)
		_, isQuery := node.(*sqlparser.Subquery)
		return !isQuery && !isTotalCall(node), nil
	}, e)
}
