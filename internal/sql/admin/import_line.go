package admin

import (
	"cmp"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/sql/session"
)

// EnterLine is for a statement that must wait for its node. If that imports files into one table, it gets its number now,
// and later removals wait for it as for a batch with no record. It reports false for any other, and does nothing.
func (c *Client) EnterLine(ctx *sql.Context, text string) bool {
	t := newTokens(text, sql.LoadSqlMode(ctx).ParserOptions())
	if !t.take("IMPORT") {
		return false
	}
	requests := readImports(t)
	r := requests[0]
	isDry, _ := strconv.ParseBool(r.options["dry_run"])
	if t.err != nil || len(requests) > 1 || isDry || !r.from.IsEmpty() || source.AreLocal(r.urls) {
		return false
	}
	c.inLine = c.admin.Bulk.Imports.Announce(catalog.Job{
		Kind: catalog.Import, Corrects: r.options["on_duplicate"] != "",
		Database: cmp.Or(r.table.DbQualifier.String(), ctx.GetCurrentDatabase()), TableName: r.table.Name.String(),
	})
	session.Of(ctx).DrawLineEarly(ctx)
	if drawn := session.Of(ctx).DrawnEarly(); drawn != 0 && order.NumberAt(drawn) != 0 {
		c.inLine.Number(order.NumberAt(drawn))
	} else {
		c.LeaveLine()
	}
	return true
}

// LeaveLine must follow EnterLine by the end of the statement.
func (c *Client) LeaveLine() {
	c.inLine.End()
	c.inLine = nil
}
