package backend

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
)

// Inserter is an INSERT or REPLACE of rows that are already in their stored form.
type Inserter struct {
	insertion insertion
	// size is that of the batch, and reserved the memory that the statement has for it.
	size, reserved int
}

// NewInserter begins the running statement's write to a table.
func NewInserter(ctx *sql.Context, table sql.Table, ignore, replace bool) (_ *Inserter, err error) {
	t, ours := table.(*Table)
	if !ours {
		return nil, fault.NotSupported("loading rows into %s", table.Name())
	}
	i := insertion{plan: &plan.InsertInto{Ignore: ignore, IsReplace: replace}}
	if i.editor, err = t.editor(ctx, ignore); err != nil {
		return nil, err
	}
	for ordinal, column := range t.schema.Schema {
		if column.AutoIncrement {
			i.idAssigner = t.assigner(ordinal, false)
		}
	}
	return &Inserter{insertion: i}, i.enforce(ctx, false)
}

// AsImport gives the rows an import's ticket. They then replace no row of a later import, and wait for those of the
// earlier removals that may take a row which is in their way.
func (n *Inserter) AsImport(ctx context.Context, ticket mvcc.Timestamp, removals []order.Removal) {
	i := &n.insertion
	i.ticket, i.line, i.takers = ticket, ticket, encode.NewTakers(ctx, i.codec, removals)
}

// Stored is the table, whose Columns index a row's values.
func (n *Inserter) Stored() *schema.Table { return n.insertion.stored }

// Add keeps the row. Its error may be for an earlier one.
func (n *Inserter) Add(ctx *sql.Context, row []codec.Value) error {
	i := &n.insertion
	i.batch = append(i.batch, newRow{values: row, generated: i.wantsID(ctx, row)})
	n.size += storedSize(row)
	if n.size > n.reserved {
		if err := session.Reserve(ctx, n.size-n.reserved); err != nil {
			return err
		}
		n.reserved = n.size
	}
	if len(i.batch) < batchRows && n.size < batchBytes {
		return nil
	}
	n.size = 0
	return i.flush(ctx)
}

// Finish writes the last rows, and counts those that were added and those that they replaced.
func (n *Inserter) Finish(ctx *sql.Context) (added, deleted int, err error) {
	i := &n.insertion
	if err = i.flush(ctx); err == nil && i.skipped != nil {
		err = i.writer.Txn.NoteSkipped(ctx, i.stored.ID, i.ticket, i.skipped)
	}
	if err == nil && !i.yielded.IsZero() {
		err = i.writer.Txn.NoteYield(ctx, i.stored.ID, i.ticket, i.yielded)
	}
	return i.added, i.deleted, err
}

// noteSkipped takes a key that was in a row's way. An earlier row of the same input may have it.
func (i *insertion) noteSkipped(ctx *sql.Context, key []byte) error {
	if i.ticket == 0 || i.writer.Txn.WroteKey(key) {
		return nil
	}
	i.skipped = append(i.skipped, key)
	return session.Reserve(ctx, len(key)+valueBytes)
}
