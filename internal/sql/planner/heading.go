package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
)

// Heading is what a client is told of a result's column, and the engine has no fields for.
type Heading struct {
	sqlexpr.Declared
	// Table and Column name the stored column that it shows, whatever their aliases. Drivers write changed rows back to that.
	Table, Column string
}

// attachTo keeps the heading as what the column is generated from.
func (h Heading) attachTo(described *sql.Column) {
	described.Generated = &sql.ColumnDefaultValue{Expr: &expression.Literal{Val: h, Typ: types.Null}}
}

// HeadingOf describes a column of any statement's result.
func HeadingOf(described *sql.Column) Heading {
	if described.Generated != nil {
		if kept, ok := described.Generated.Expr.(*expression.Literal); ok {
			if h, ok := kept.Val.(Heading); ok {
				return h
			}
		}
	}
	typ := described.Type
	if typ == types.Boolean && described.Source == "" { // drivers would no longer give a job's flag as a number
		typ = types.Int8
	}
	return Heading{Declared: sqlexpr.DeclareColumn(typ, 0)}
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
