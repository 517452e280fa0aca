package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// setOrigin keeps a stored column's own names, for which the engine has no fields, as what a result's column is generated from.
func setOrigin(described *sql.Column, c *column) {
	if table := c.source.table; table != nil {
		described.Generated = &sql.ColumnDefaultValue{Expr: expression.NewUnresolvedQualifiedColumn(table.Name(), c.Name)}
	}
}

// Origin names the stored column that a result's column shows, whatever their aliases. Drivers write changed rows back to it.
func Origin(described *sql.Column) (table, column string) {
	if described.Generated != nil {
		if origin, ok := described.Generated.Expr.(*expression.UnresolvedColumn); ok {
			return origin.Table(), origin.Name()
		}
	}
	return "", ""
}

// declaredName is the heading of a column of information_schema, which as a view in MySQL keeps its capitals. It is empty for any other item.
func (b *binder) declaredName(item *ast.AliasedExpr, raw sql.Expression) string {
	if _, named := bare(item.Expr).(*ast.ColName); !named || !item.As.IsEmpty() {
		return ""
	}
	if c := b.columnOf(raw); c != nil && c.source != nil && strings.EqualFold(c.source.database, sql.InformationSchemaDatabaseName) {
		return c.Name
	}
	return ""
}
