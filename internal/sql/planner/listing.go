package planner

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

const (
	// listedBytes is about what the engine takes for a row of information_schema.
	listedBytes = 2 << 10
	// listingShare is the most of --memory that a listing reserves, so that a long one takes its turn and is not refused.
	listingShare = 16
)

// reserveListing comes before the engine opens a table. It lists all definitions at once, whatever a query's conditions.
func (b *binder) reserveListing(database, table string) {
	if !strings.EqualFold(database, sql.InformationSchemaDatabaseName) {
		return
	}
	rowsOf := func(t *schema.Table) int { return len(t.Columns) }
	switch strings.TrimSuffix(strings.ToLower(table), "_extensions") {
	case "columns":
	case "tables", "statistics", "key_column_usage", "table_constraints", "check_constraints":
		rowsOf = func(t *schema.Table) int { return len(t.Indexes) + len(t.Checks) }
	default:
		return
	}
	bytes := 0
	for _, t := range must(session.View(b.ctx)).AllTables() {
		bytes += rowsOf(t) * listedBytes
	}
	type listings struct{}
	reserved := session.Local(b.ctx, listings{}, func() *int { return new(int) })
	bytes = min(bytes, int(memory.Total()/listingShare)-*reserved)
	fail(session.Reserve(b.ctx, bytes))
	*reserved += bytes
}
