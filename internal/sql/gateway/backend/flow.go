package backend

import (
	"cmp"
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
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
		flows[n].Read = lastLoadIn(cmp.Or(flow.Table.past, i.writer.Txn), flow.Table.stored)
		for place, column := range flow.Columns[:min(len(names), len(flow.Columns))] {
			if strings.EqualFold(column, names[place]) {
				flows[n].Kept = append(flows[n].Kept, column)
			}
		}
	}
	i.unnoted = new(i.latest(i.stored).NoteOf(flows, lastLoadIn(i.writer.Txn, i.stored)))
	i.repeats = i.unnoted.Renumbers
}

func lastLoadIn(tx *txn.Txn, t *schema.Table) mvcc.Timestamp {
	if seen, found := tx.View().TableByID(t.ID); found {
		return seen.LastLoad
	}
	return 0
}

// noteDonors comes just before the first row, since a query that gives none hands on no file.
func (i *insertion) noteDonors(ctx *sql.Context) error {
	if i.unnoted == nil || len(i.batch) == 0 {
		return nil
	}
	note := *i.unnoted
	i.unnoted = nil
	return i.note(ctx, note)
}

// note leaves it to the commit, so that a transaction which is rolled back changes no Lineage. A job's statement has no commit.
func (e *editor) note(ctx context.Context, note schema.Note) error {
	into, tx := e.latest(e.stored), e.writer.Txn
	switch noted := into.Noting(note); {
	case noted == into:
	case into.ID == 0:
		e.diversion.Target = noted
	case e.diversion != nil:
		return e.provider.catalog.NoteWrite(ctx, into, note)
	case len(tx.Note(into.ID, note)) == 1:
		catalog := e.provider.catalog
		tx.BeforeStamp(func(ctx context.Context) error { return catalog.NoteWrite(ctx, into, tx.Note(into.ID)...) })
	}
	return nil
}

// latest returns a table with its last loads, and the notes of the transaction's earlier statements. A layout lacks
// both, since it lasts for a generation.
func (e *editor) latest(t *schema.Table) *schema.Table {
	for _, view := range []*catalog.View{e.provider.catalog.LastView(), e.writer.Txn.View()} {
		if now, found := view.TableByID(t.ID); found {
			return now.Noting(e.writer.Txn.Note(t.ID)...)
		}
	}
	return t
}
