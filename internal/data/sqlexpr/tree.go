package sqlexpr

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
)

// CorrectTree is for a statement that is about to be planned. It may be repeated on a prepared one.
func CorrectTree(stmt sqlparser.Statement) error { return sqltree.Walk(correctSyntax, stmt) }

// CorrectDerived is CorrectTree for the query of a view, which MySQL may be told to copy to a temporary table.
func CorrectDerived(query sqlparser.SelectStatement, copied bool) error {
	if copied || materialized(query) {
		dropSpareDigits(query)
	}
	return CorrectTree(query)
}

// correctSyntax mends what the engine would lose when it reads a statement's tree.
func correctSyntax(node sqlparser.SQLNode) (descend bool, err error) {
	if n, ok := node.(*sqlparser.ComparisonExpr); ok {
		n.Left, n.Right = yieldToConstant(n.Left, n.Right), yieldToConstant(n.Right, n.Left)
	}
	for _, operand := range operandsOf(node) {
		*operand = withOwnType(*operand)
	}
	switch n := node.(type) {
	case *sqlparser.AliasedTableExpr:
		if derived, ok := n.Expr.(*sqlparser.Subquery); ok && materialized(derived.Select) {
			dropSpareDigits(derived.Select)
		}
	case *sqlparser.Insert:
		return true, checkRowLengths(n)
	case *sqlparser.SQLVal:
		spellBitsAsHex(n)
	case *sqlparser.SetVarExpr:
		if n.Scope == sqlparser.SetScope_User {
			n.Expr = onceBuilt(n.Expr, func(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
				return AsVariable(ctx, unpadded(e)), nil
			})
		}
	case *sqlparser.FuncExpr:
		if isExtreme(n.Name.Lowered()) {
			markWords(n.Exprs)
		}
		checkArgument(n)
	case *sqlparser.CollateExpr:
		if _, isColumn := n.Expr.(*sqlparser.ColName); isColumn { // the engine's takes no ENUM
			n.Expr = onceBuilt(n.Expr, func(ctx *sql.Context, e sql.Expression) (sql.Expression, error) { return asLabel(ctx, e), nil })
		}
	case *sqlparser.Order:
		n.Expr = typedKey(n.Expr)
	case sqlparser.GroupBy:
		for i := range n {
			n[i] = typedKey(n[i])
		}
	case *sqlparser.ComparisonExpr:
		n.Left, n.Right = keepDigits(n.Left), keepDigits(n.Right)
	}
	return true, nil
}

// checkRowLengths refuses an empty row among others, which the engine would fill with defaults.
func checkRowLengths(insert *sqlparser.Insert) error {
	rows, listed := insert.Rows.(*sqlparser.AliasedValues)
	if !listed {
		return nil
	}
	for n, row := range rows.Values {
		if (len(row) == 0) != (len(insert.Columns)+len(rows.Values[0]) == 0) {
			return fault.New(fault.BadInput, "Column count doesn't match value count at row %d", n+1).WithCode(mysql.ERWrongValueCountOnRow)
		}
	}
	return nil
}

// yieldToConstant takes the character set off N'a' beside a plain constant, whose collation wins in MySQL.
// A parameter's does not, and only the tree tells the two apart.
func yieldToConstant(e, other sqlparser.Expr) sqlparser.Expr {
	national, ok := e.(*sqlparser.UnaryExpr)
	if !ok || national.Operator != sqlparser.Utf8mb3Str || !isConstant(national.Expr) {
		return e
	}
	others, isList := other.(sqlparser.ValTuple)
	if !isList {
		others = sqlparser.ValTuple{other}
	}
	for _, one := range others {
		if text, ok := one.(*sqlparser.SQLVal); ok && text.Type == sqlparser.StrVal {
			return national.Expr
		}
	}
	return e
}

// unchecked marks a node that needs no privilege of its own. The tables inside it are still checked.
var unchecked = sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}
