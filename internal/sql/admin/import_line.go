package admin

import (
	"maps"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// EnterLine is for a statement that must wait for its node. If that is an import, it gets its number now, and later
// removals wait for it as for a batch with no record. It reports false for any other, and does nothing.
// Nor does an account hold up a table that it may not insert into, by the grants that this node has last read.
func (c *Client) EnterLine(call *statement.Call, text string) bool {
	ctx := call.Context
	t := newTokens(text, sql.LoadSqlMode(ctx).ParserOptions())
	requests := c.importsIn(ctx, t)
	if t.err != nil || len(requests) == 0 {
		return false
	}
	names := make([]statement.Name, len(requests))
	for i, r := range requests {
		var err error
		if names[i], err = call.AuthorizeAny(r.table, sql.PrivilegeType_Insert); err != nil {
			return false
		}
	}
	for i, r := range requests {
		_, replaces := r.options["replace_where"]
		c.inLine = append(c.inLine, c.admin.Bulk.Imports.Announce(catalog.Job{
			Kind: catalog.Import, Corrects: r.options["on_duplicate"] != "", Replaces: replaces,
			Database: names[i].Database, TableName: names[i].Table,
		}))
	}
	session.Of(ctx).DrawLineEarly(ctx)
	if session.Of(ctx).Line() == 0 {
		c.LeaveLine()
	} else if arrival, err := session.Arrival(ctx); err != nil || arrival.Number == 0 {
		c.LeaveLine()
	} else {
		for _, pending := range c.inLine {
			pending.Number(arrival.Number)
		}
	}
	return true
}

// importsIn returns those that a statement stands for, unless they have their place already or change nothing.
func (c *Client) importsIn(ctx *sql.Context, t *tokens) (requests []importRequest) {
	switch {
	case t.take("IMPORT"):
		requests = readImports(t)
	case t.take("LOAD"):
		if load, isLoad := c.admin.readLoad(t).(*LoadData); isLoad && session.Autocommit(ctx) {
			requests = []importRequest{load.request}
		}
	case t.take("SEND"):
		_, _, tables, without := readSendClauses(t)
		options := map[string]string{"on_duplicate": "replace", "replace_where": ""}
		maps.DeleteFunc(options, func(name, _ string) bool { return without[name] })
		for _, table := range tables {
			requests = append(requests, importRequest{table: table, options: options})
		}
	}
	return slices.DeleteFunc(requests, func(r importRequest) bool {
		isDry, _ := strconv.ParseBool(r.options["dry_run"])
		return isDry || source.AreLocal(r.urls)
	})
}

// LeaveLine must follow EnterLine by the end of the statement, and should once the catalog has its place.
func (c *Client) LeaveLine() {
	for _, pending := range c.inLine {
		pending.End()
	}
	c.inLine = nil
}
