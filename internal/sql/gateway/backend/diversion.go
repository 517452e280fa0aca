package backend

import (
	"cmp"
	"context"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/txn"
)

// Diversion takes the changes of a statement that is too large for its transaction. The statement runs as ever,
// but changes only one table, and never meets a duplicate or a row that it has written.
type Diversion struct {
	To *changes.Writer
	// Creates, if set, is a table that only this statement sees. It has no ID.
	Creates *schema.Table

	// These are filled in as the statement runs. MaxID may begin above 0.
	Target *schema.Table
	plan.Changes

	txn *txn.Txn
}

type diversionKey struct{}

// With returns the context for the statement.
func (d *Diversion) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, diversionKey{}, d)
}

func diversionOf(ctx context.Context) *Diversion {
	d, _ := ctx.Value(diversionKey{}).(*Diversion)
	return d
}

// Diverts reports whether the statement has a Diversion. A join must then give all that it has of one row together.
func Diverts(ctx context.Context) bool { return diversionOf(ctx) != nil }

// created returns the table that the statement creates, if that has the name. d may be nil.
func (d *Diversion) created(database, name string) (_ *schema.Table, ok bool) {
	if d == nil || d.Creates == nil || d.Creates.Database != database || !strings.EqualFold(d.Creates.Name, name) {
		return nil, false
	}
	return d.Creates.WithShards(1), true
}

func (d *Diversion) attach(e *editor) error {
	if d.Target != nil {
		return fault.NotSupported("a job that changes more than one table")
	}
	d.Target, d.Snapshot = e.stored, e.writer.Txn.Snapshot(e.stored)
	e.diversion, e.writer.Divert, d.txn = d, d.write, e.writer.Txn
	return nil
}

// NoteReads follows the statement.
func (d *Diversion) NoteReads() {
	if d.txn != nil {
		d.Reads = d.txn.Watched()
	}
}

func (d *Diversion) write(removed, added []table.Record) (err error) {
	for _, row := range removed {
		err = cmp.Or(err, d.To.Write(changes.Remove, row.Key, row.Value))
	}
	for _, row := range added {
		err = cmp.Or(err, d.To.Write(changes.Add, row.Key, row.Value))
	}
	return err
}

// reserveIDs is the AUTO_INCREMENT counter of the table that the statement creates.
func (d *Diversion) reserveIDs(count, above uint64) (first uint64, _ error) {
	last := max(d.MaxID, above)
	if last+count < last {
		return 0, fault.New(fault.BadInput, "the AUTO_INCREMENT values are used up").WithCode(1467)
	}
	d.MaxID = last + count
	return last + 1, nil
}

// worthDiverting is from how many changed rows on a write is clearly quicker if it begins again with a Diversion.
const worthDiverting = 50_000

// Outgrown ends a write with its error, once that has changed so many stored rows of a table.
type Outgrown struct{ Err error }

type outgrownKey struct{}

// With returns the context for a statement.
func (o Outgrown) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, outgrownKey{}, o)
}

// Target learns the table whose stored rows a write changes.
type Target struct{ Table *schema.Table }

type targetKey struct{}

// With returns the context for a statement.
func (t *Target) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, targetKey{}, t)
}

func (e *editor) countStoredRow(ctx context.Context) error {
	if e.storedRows == 0 {
		if target, ok := ctx.Value(targetKey{}).(*Target); ok {
			target.Table = e.stored
		}
	}
	e.storedRows++
	if e.storedRows != worthDiverting {
		return nil
	}
	outgrown, _ := ctx.Value(outgrownKey{}).(Outgrown)
	return outgrown.Err
}
