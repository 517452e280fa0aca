package backend

import (
	"bytes"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

const erCheckViolated = 3819

// The engine plans writes only for tables that have these methods. It never calls them, since Builder runs the plans.

func (t *Table) Inserter(*sql.Context) sql.RowInserter { return nil }
func (t *Table) Updater(*sql.Context) sql.RowUpdater   { return nil }
func (t *Table) Deleter(*sql.Context) sql.RowDeleter   { return nil }
func (t *Table) Replacer(*sql.Context) sql.RowReplacer { return nil }

// editor makes one statement's changes to a table. The session undoes them if the statement fails.
type editor struct {
	*Table
	// writer is shared by all of the statement's names for the table.
	writer *table.Writer
	checks []check
	// checksOwn, if set, is the session in which they are bound.
	checksOwn *sql.Context
	ignore    bool
	// copies is set if the new rows come from a query.
	copies bool
	// notedMove is set once the statement has noted that rows leave their keys.
	notedMove bool
	diversion *Diversion // or nil
	// line is the statement's. It changes no later row.
	line mvcc.Timestamp
	// storedRows counts those that it has changed or deleted.
	storedRows int
}

func (t *Table) editor(ctx *sql.Context, ignore bool) (*editor, error) {
	type key schema.TableID
	tx, err := session.Txn(ctx)
	if err != nil {
		return nil, err
	}
	if session.Locks(ctx, false) {
		tx = tx.Locking()
	}
	e := &editor{Table: t, ignore: ignore, line: session.Of(ctx).SureLine()}
	tx.KeepOrder(t.stored.ID, e.line)
	e.writer = session.Local(ctx, key(t.stored.ID), func() *table.Writer { return table.NewWriter(table.Table{Codec: t.codec, Txn: tx}) })
	if d := diversionOf(ctx); d != nil {
		return e, d.attach(e)
	}
	return e, nil
}

// warnIfIgnored makes a warning of a refusal under IGNORE.
func (e *editor) warnIfIgnored(ctx *sql.Context, refusal error) error {
	if !e.ignore {
		return refusal
	}
	ctx.Warn(fault.From(refusal).Code, "%s", refusal.Error())
	return nil
}

func (e *editor) refuseDuplicate(ctx *sql.Context, d *table.Duplicate) error {
	session.NoteDuplicate(ctx, e.writer.Txn, e.codec.AppendRowKey(nil, d.Existing), e.ignore)
	return e.warnIfIgnored(ctx, fault.New(fault.Duplicate, "%s", d.Error()).WithCode(mysql.ERDupEntry))
}

func (e *editor) change(ctx *sql.Context, before, after []codec.Value) error {
	if before != nil {
		if err := e.checkEarlier(ctx, before); err != nil {
			return err
		}
		if p, hasTickets := e.stored.Provenance(); hasTickets {
			e.writer.Txn.NoteImported(e.stored.ID, mvcc.Timestamp(before[p.Ticket].Int))
		}
		session.Of(ctx).NoteRow(e.codec.AppendRowKey(nil, before))
		if err := e.countStoredRow(ctx); err != nil {
			return err
		}
	}
	if err := e.writer.Change(ctx, before, after); err != nil {
		return err
	}
	if err := e.noteMove(ctx, before, after); err != nil {
		return err
	}
	return session.ReserveWrites(ctx)
}

// checkEarlier ends a try that would change a later row. A statement that came late asks for its line only now.
func (e *editor) checkEarlier(ctx *sql.Context, row []codec.Value) error {
	ticket := e.stored.LastOfName // which any row may stand for
	if p, hasTickets := e.stored.Provenance(); hasTickets {
		ticket = max(ticket, mvcc.Timestamp(row[p.Ticket].Int))
	}
	if !schema.IsLater(ticket, e.line) {
		return nil
	}
	if err := session.MeetLater(ctx, ticket); err != nil {
		return err
	} else if e.line = session.Of(ctx).SureLine(); schema.IsLater(ticket, e.line) {
		return ErrLaterRow
	}
	return nil
}

// noteMove keeps a file from loading again because its rows have left their keys. They remember their first ones,
// but not through a query, nor while an upgrade is unfinished.
func (e *editor) noteMove(ctx *sql.Context, before, after []codec.Value) error {
	if e.notedMove || after == nil {
		return nil
	}
	p, remembers := e.stored.Provenance()
	if remembers {
		if _, hidden := e.stored.RowIDColumn(); before == nil || hidden || after[p.FirstKey].Null {
			return nil
		}
		e.notedMove = true
		return e.note(ctx, schema.Note{Renumbers: true})
	}
	mayMove := before == nil && e.copies && e.stored.MayGenerateKey()
	if before != nil {
		mayMove = !bytes.Equal(e.codec.AppendRowKey(nil, before), e.codec.AppendRowKey(nil, after))
	}
	if !mayMove {
		return nil
	}
	tx, err := session.Txn(ctx) // the writer's may lock what it reads
	if err != nil {
		return err
	}
	e.notedMove = true
	return loaded.NoteMoved(ctx, tx, e.stored.ID)
}

// written is the one row that a write gives.
func written(ctx *sql.Context, result types.OkResult) sql.RowIter {
	ctx.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
	return sql.RowsToRowIter(sql.Row{result})
}

// countsFoundRows reports whether the client wants rows counted that a statement found and left as they were.
func countsFoundRows(ctx *sql.Context) bool {
	return ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0
}
