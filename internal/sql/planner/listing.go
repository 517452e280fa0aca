package planner

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"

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

// beginListing comes before the engine opens a table. One of information_schema must not meet the temporary tables.
func (b *binder) beginListing(database, table string) (end func()) {
	if !strings.EqualFold(database, sql.InformationSchemaDatabaseName) {
		return func() {}
	}
	b.reserveListing(table)
	usual := b.builder
	b.builder = planbuilder.New(session.WithoutTemporary(b.ctx), b.Engine.Analyzer.Catalog, nil)
	return func() { b.builder = usual }
}

// reserveListing is for the engine, which lists all definitions at once, whatever a query's conditions.
func (b *binder) reserveListing(table string) {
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

// equalTexts has, by their names in lower case, the columns that some conditions compare with a constant of the same sort.
func (b *binder) equalTexts(conditions []sql.Expression) map[string]string {
	equal := map[string]string{}
	for _, condition := range conditions {
		equals, ok := condition.(*expression.Equals)
		if !ok {
			continue
		}
		c := b.columnOf(equals.Left())
		constant, ok := equals.Right().(*expression.Literal)
		if c == nil || !ok {
			continue
		}
		if text, isText := constant.Value().(string); isText && types.IsText(c.Type) {
			equal[strings.ToLower(c.Name)] = text
		} else if types.IsInteger(constant.Type(b.ctx)) && types.IsInteger(c.Type) {
			equal[strings.ToLower(c.Name)] = fmt.Sprint(constant.Value())
		}
	}
	return equal
}
