package sqltype

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
)

// Schema returns t's visible columns as the engine sees them, without their defaults.
func Schema(t *schema.Table) sql.PrimaryKeySchema {
	var key []int
	for _, position := range t.Indexes[0].Columns {
		if ordinal := slices.Index(t.Visible, position); ordinal >= 0 {
			key = append(key, ordinal)
		}
	}
	columns := make(sql.Schema, len(t.Visible))
	for ordinal, position := range t.Visible {
		c := t.Columns[position]
		columns[ordinal] = &sql.Column{
			Name: c.Name, Type: ToEngine(c.Type), Nullable: c.Nullable, AutoIncrement: c.AutoIncrement,
			Source: t.Name, DatabaseSource: t.ShownDatabase(), Comment: c.Comment, PrimaryKey: slices.Contains(key, ordinal),
		}
		if c.AutoIncrement {
			columns[ordinal].Extra = "auto_increment"
		}
	}
	return sql.NewPrimaryKeySchema(columns, key...)
}
