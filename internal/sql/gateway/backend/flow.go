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

// findDonors works out where the rows come from: see schema.Donor.
func (i *insertion) findDonors(read []Flow) {
	names := i.plan.ColumnNames
	if len(names) == 0 {
		for _, column := range i.schema.Schema {
			names = append(names, column.Name)
		}
	}
	flows := make([]schema.Flow, len(read))
	for n, flow := range read {
		flows[n].From = i.latest(flow.Table.stored)
		if seen, found := i.writer.Txn.View().TableByID(flow.Table.stored.ID); found && flow.Table.past == nil {
			flows[n].Read = seen.LastLoad
		}
		for place, column := range flow.Columns[:min(len(names), len(flow.Columns))] {
			if strings.EqualFold(column, names[place]) {
				flows[n].Kept = append(flows[n].Kept, column)
			}
		}
	}
	i.donors, i.repeats = i.latest(i.stored).DonorsIn(flows)
}

// noteDonors has the table remember them just before its first row, since a query that gives none hands on no file.
func (i *insertion) noteDonors(ctx *sql.Context) error {
	if len(i.donors) == 0 || len(i.batch) == 0 {
		return nil
	}
	into, donors := i.latest(i.stored), i.donors
	if i.donors = nil; into.ID == 0 {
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
