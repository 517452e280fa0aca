package backend

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// Flow is a table whose rows the query of an INSERT may hand on.
type Flow struct {
	Table *Table
	// Columns has, for each of the query's, the table's that it gives as it is, or "".
	Columns []string
}

// noteFlows has the table remember where the rows come from, before it has any of them: see schema.Donor.
func (i *insertion) noteFlows(ctx *sql.Context, read []Flow) error {
	names := i.plan.ColumnNames
	if len(names) == 0 {
		for _, column := range i.schema.Schema {
			names = append(names, column.Name)
		}
	}
	flows := make([]schema.Flow, len(read))
	for n, flow := range read {
		flows[n].From = i.latest(flow.Table.stored)
		for place, column := range flow.Columns[:min(len(names), len(flow.Columns))] {
			if strings.EqualFold(column, names[place]) {
				flows[n].Kept = append(flows[n].Kept, column)
			}
		}
	}
	into := i.latest(i.stored)
	var donors []schema.Donor
	if donors, i.repeats = into.DonorsIn(flows); into.ID == 0 {
		i.diversion.Target = into.Clone()
		i.diversion.Target.Lineage.Donors, _ = into.WithDonors(donors)
		return nil
	}
	return i.provider.catalog.NoteDonors(ctx, into, donors)
}

// latest returns a table with its last loads and donors. A layout lacks those, since it lasts for a generation, and the
// transaction's view lacks the donors of its own earlier statements.
func (i *insertion) latest(t *schema.Table) *schema.Table {
	for _, view := range []*catalog.View{i.provider.catalog.LastView(), i.writer.Txn.View()} {
		if now, found := view.TableByID(t.ID); found {
			return now
		}
	}
	return t
}
