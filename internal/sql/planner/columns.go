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
	b := p.newBinder(ctx, stmt, parameters)
	defer recoverFailure(&err)
	for _, o := range b.query(&scope{}, stmt).outputs {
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
		column.Name, column.Nullable = o.name, sqlexpr.MayBeNull(ctx, o.value)
		columns = append(columns, column)
	}
	return columns, nil
}

func (b *binder) storedType(e sql.Expression) schema.Type {
	typ := sqlexpr.ColumnType(b.ctx, e)
	if typ == types.Null {
		return schema.Type{Kind: schema.Binary}
	}
	stored := must(sqltype.FromEngine(typ)).Revise()
	switch stored.Kind {
	case schema.Int: // a constant has the narrowest type that holds it
		stored = schema.Type{Kind: schema.Int, Bits: 64, Unsigned: stored.Unsigned && stored.Bits == 64}
	case schema.Time:
		stored.Scale = sqlexpr.TimeScale(b.ctx, e)
	}
	return stored
}
