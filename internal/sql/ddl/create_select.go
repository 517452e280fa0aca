package ddl

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// CreateSelect is a CREATE TABLE ... SELECT. The gateway runs it, since it has a query.
type CreateSelect struct {
	ast.InjectedStatement
	tree *ast.DDL
}

// Name is the new table's.
func (c *CreateSelect) Name() ast.TableName { return c.tree.Table }

// IsTemporary reports whether the new table is.
func (c *CreateSelect) IsTemporary() bool { return c.tree.Temporary }

// Query gives its rows.
func (c *CreateSelect) Query() ast.SelectStatement { return c.tree.OptSelect.Select }

// Define returns the table, given what finds the query's columns. It has none if IF NOT EXISTS leaves nothing to do.
func (c *CreateSelect) Define(call *statement.Call, describe func() ([]schema.Column, error)) (Definition, error) {
	name, view, database, err := placeOf(call, c.tree)
	if err != nil {
		return Definition{}, err
	}
	selected, err := describe()
	if err != nil {
		return Definition{}, err
	}
	_, hidden := session.Temporary(call.Context, name)
	if view.IsTaken(name) && !c.IsTemporary() || hidden && c.IsTemporary() {
		return Definition{}, noteIfAllowed(call, errTableExists(name), c.tree.IfNotExists, fault.Exists)
	} else if hidden { // the name would mean two tables
		return Definition{}, statement.RefuseTemporary(name.Table)
	}
	stmt := *c.tree
	stmt.TableSpec = cmp.Or(stmt.TableSpec, new(ast.TableSpec))
	def, err := readTable(call.Context, database, &stmt, selected...)
	if err == nil { // the statement may encode rows before the catalog has the table
		def.Table = def.Table.WithProvenance()
	}
	return def, err
}

// withSelected orders a table's columns as MySQL does: those that are only declared, and then the query's.
// A declaration takes the place of what the query says of a column.
func withSelected(declared, selected []schema.Column) []schema.Column {
	for n, column := range selected {
		named := func(other schema.Column) bool { return strings.EqualFold(other.Name, column.Name) }
		if i := slices.IndexFunc(declared, named); i >= 0 {
			selected[n] = declared[i]
			declared = slices.Delete(declared, i, i+1)
		}
	}
	return append(declared, selected...)
}
