package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/executor"
)

// A write here reads the rows as they were when it began. These are the forms in which MySQL's may read its own changes.

func (t *source) isTable(database, name string) bool {
	return t.table != nil && strings.EqualFold(t.home, database) && strings.EqualFold(t.table.Name(), name)
}

// checkAssigned refuses a joined UPDATE that reads a column after setting it, for which MySQL gives the old value or the new, by its plan.
// A table that is joined with itself always gives the old one.
func (b *binder) checkAssigned(s *scope, list ast.AssignmentExprs, values []sql.Expression) {
	var assigned []*column
	for i := 0; i < len(list) && len(s.tables) > 1; i++ {
		for _, slot := range executor.Slots(values[i]) {
			if slices.Contains(assigned, b.columns[slot]) {
				fail(fault.NotSupported("a joined UPDATE that reads a column after it has set it (set '%s' first)", list[i].Name.Name))
			}
		}
		if c := s.column(list[i].Name); c != nil && c.source.table != nil && !slices.ContainsFunc(s.tables, func(other *source) bool {
			return other != c.source && other.isTable(c.source.home, c.source.table.Name())
		}) {
			assigned = append(assigned, c)
		}
	}
}

// insertedValue binds a value in a row of an INSERT. In any row but the first, a subquery would miss the rows before it.
func (b *binder) insertedValue(outside *scope, e *ast.Insert, row int, value ast.Expr) ast.Expr {
	b.refuseOwnColumns(e, value)
	value = b.withDefaults(e, value)
	before := len(b.read)
	value = b.alone(outside, value)
	if row > 0 && slices.ContainsFunc(b.read[before:], func(t *source) bool {
		return t.isTable(cmp.Or(e.Table.DbQualifier.String(), b.ctx.GetCurrentDatabase()), e.Table.Name.String())
	}) {
		fail(fault.NotSupported("a subquery on the INSERT's own table, in any row but its first,"))
	}
	return value
}

// refuseOwnColumns refuses a value that reads the row that it is to be part of. The engine would call the column unknown.
func (b *binder) refuseOwnColumns(e *ast.Insert, value ast.Expr) {
	if _, constant := value.(*ast.SQLVal); constant {
		return
	}
	fail(sqltree.Walk(func(node ast.SQLNode) (bool, error) {
		if name, _ := node.(*ast.ColName); namesColumn(node) {
			if _, s := b.open(&scope{}, targetOf(e), nil); s.column(name) != nil {
				return false, fault.NotSupported("a value of an INSERT that reads the column '%s'", name.Name)
			}
		}
		_, inner := node.(*ast.Subquery)
		return !inner, nil
	}, value))
}

func namesColumn(node ast.SQLNode) bool {
	name, ok := node.(*ast.ColName)
	return ok && name != nil && !sqltree.IsVariable(name)
}
