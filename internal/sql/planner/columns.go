package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

// Columns returns those of a table that can hold a query's rows. A stored column keeps its type and its default.
func (p Planner) Columns(ctx *sql.Context, stmt ast.SelectStatement, parameters map[string]ast.Expr,
) (columns []schema.Column, err error) {
	defer recoverFailure(&err)
	b := p.newBinder(ctx, stmt, parameters)
	return b.storedColumns(b.query(&scope{}, stmt)), nil
}

func (b *binder) storedColumns(q *query) (columns []schema.Column) {
	for _, o := range q.outputs {
		var column schema.Column
		if c := b.columnOf(o.value); c != nil && c.source != nil && c.source.table != nil {
			stored := c.source.table.StoredColumn(slices.Index(c.source.columns, c))
			column = schema.Column{Type: stored.Type.Revise(), Comment: stored.Comment, OnUpdate: stored.OnUpdate}
			if c.Default != nil && !c.Default.IsParenthesized() { // an expression may read columns that are left behind
				column.Default = stored.Default
			}
		} else {
			column.Type = b.storedType(o.value)
		}
		column.Name, column.Nullable = o.name, sqlexpr.MayBeNull(b.ctx, o.value)
		columns = append(columns, column)
	}
	return columns
}

func (b *binder) storedType(e sql.Expression) schema.Type {
	declared, collation := b.declarer().Declare(e), sql.Collation_Default
	computed := sqlexpr.ColumnType(b.ctx, e)
	if text, ok := computed.(sql.TypeWithCollation); ok {
		collation = text.Collation()
	} else if computed != types.Null {
		must(sqltype.FromEngine(computed)) // which refuses a geometry
	}
	stored := must(sqltype.FromEngine(declared.ColumnType(collation))).Revise()
	if stored.Kind == schema.Time {
		stored.Scale = declared.Scale()
	} else if places := sqlexpr.ColumnPlaces(b.ctx, e); places > 0 {
		stored.Digits, stored.Places = max(declared.Length(), places+1), places
	}
	return stored
}
