package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
)

// namesDefault tells DEFAULT(column), which the engine would take for the default of the column that it is assigned to.
func namesDefault(node ast.SQLNode) bool {
	named, ok := node.(*ast.Default)
	return ok && named.ColName != ""
}

func defaultedColumn(e *ast.Default) *ast.ColName {
	return &ast.ColName{Name: ast.NewColIdent(e.ColName)}
}

// assignedDefault binds the DEFAULT of a SET clause. If none is declared, the write decides for each row.
func (b *binder) assignedDefault(s *scope, name *ast.ColName) sql.Expression {
	if c := s.column(name); c != nil && c.source != nil && c.source.table != nil && c.Default == nil && !c.AutoIncrement {
		return backend.UndeclaredDefault()
	}
	return b.finish(s.block, b.defaultOf(s, name))
}

// defaultOf binds the default of the column that a name stands for.
func (b *binder) defaultOf(s *scope, name *ast.ColName) sql.Expression {
	var c *column
	for ; s != nil && c == nil; s = s.parent {
		c = s.column(name)
	}
	switch {
	case c == nil:
		refuse(mysql.ERBadFieldError, "Unknown column '%s'", name.Name)
	case c.source == nil || c.source.table == nil || c.stands != nil:
		fail(fault.NotSupported("the DEFAULT of '%s', which is no stored column,", c.name()))
	case c.Default != nil:
		resolved := b.builder.ResolveSchemaDefaults(c.DatabaseSource, c.Source, sql.Schema{c.Copy()})
		return sqlexpr.WithShownPlaces(sqlexpr.AsColumn(resolved[0].Default, c.Type, c.scale), c.places)
	case c.AutoIncrement:
		return expression.NewLiteral(c.Type.Zero(), c.Type)
	case !c.Nullable || c.source.table.LostDefault(c.Name):
		refuse(mysql.ERNoDefaultForField, "Field '%s' doesn't have a default value", c.Name)
	}
	return expression.NewLiteral(nil, types.Null)
}

// withDefaults binds each DEFAULT(column) in a value of an INSERT, which can name nothing else of its table.
func (b *binder) withDefaults(e *ast.Insert, value ast.Expr) ast.Expr {
	if !sqltree.Contains(value, namesDefault) {
		return value
	}
	_, s := b.open(&scope{}, targetOf(e), nil)
	return substitute(value, func(part ast.Expr) ast.Expr {
		if namesDefault(part) {
			return built(b.defaultOf(s, defaultedColumn(part.(*ast.Default))))
		}
		return nil
	})
}
