package backend

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// GetIndexes lists the indexes for the engine to describe. It reads none of them: see Scan.
func (t *Table) GetIndexes(ctx *sql.Context) ([]sql.Index, error) {
	indexes := make([]sql.Index, len(t.readable))
	for i, position := range t.readable {
		indexes[i] = t.index(position)
		if ctx != nil && ctx.Value(listingKeyParts{}) != nil {
			indexes[i] = withStandIns{t.index(position)}
		}
	}
	return indexes, nil
}

func (t *Table) index(position int) index { return index{t, position, &t.stored.Indexes[position]} }

// IndexedAccess implements sql.IndexAddressable.
func (t *Table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return nil }

// PreciseMatch implements sql.IndexAddressable.
func (t *Table) PreciseMatch() bool { return false }

type index struct {
	table    *Table
	position int
	stored   *schema.Index
}

func (i index) ID() string                                 { return i.stored.Name }
func (i index) Database() string                           { return i.table.stored.ShownDatabase() }
func (i index) Table() string                              { return i.table.Name() }
func (i index) IsUnique() bool                             { return i.stored.Unique }
func (i index) Comment() string                            { return i.stored.Comment }
func (i index) IndexType() string                          { return "BTREE" }
func (i index) IsSpatial() bool                            { return false }
func (i index) IsFullText() bool                           { return false }
func (i index) IsVector() bool                             { return false }
func (i index) IsGenerated() bool                          { return false }
func (i index) PrefixLengths() []uint16                    { return nil }
func (i index) CanSupport(*sql.Context, ...sql.Range) bool { return false }
func (i index) CanSupportOrderBy(sql.Expression) bool      { return false }
func (i index) CoversColumns([]string) bool                { return false }

func (i index) Expressions() []string {
	names := make([]string, len(i.stored.Columns))
	for n, position := range i.stored.Columns {
		if column := i.table.stored.Columns[position]; column.IsKeyExpression() {
			names[n] = shownText(column.Generated.Expression)
		} else {
			names[n] = i.table.Name() + "." + column.Name
		}
	}
	return names
}

func (i index) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	columns := make([]sql.ColumnExpressionType, len(i.stored.Columns))
	for n, name := range i.Expressions() {
		columns[n] = sql.ColumnExpressionType{Expression: strings.ToLower(name), Type: sqltype.ToEngine(i.columnType(n))}
	}
	return columns
}

func (i index) columnType(n int) schema.Type { return i.table.stored.Columns[i.stored.Columns[n]].Type }
