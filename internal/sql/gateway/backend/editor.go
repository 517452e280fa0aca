package backend

import (
	"slices"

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
	// ownEdits, if that query reads this very table, are those that the first new row calls for.
	ownEdits []int
	// replacing is set while a new row takes a stored one's place.
	replacing bool
	// unedited has the loaded.WatchedColumns that the statement has yet to change.
	unedited []int
	// noted has what the statement has told the table's history of loaded files.
	noted     []loaded.Note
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
	e := &editor{Table: t, ignore: ignore, line: session.Of(ctx).Line(), unedited: loaded.WatchedColumns(t.stored)}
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
		if e.codec.IsLater(before, e.line) {
			return ErrLaterRow
		}
		session.Of(ctx).NoteRow(e.codec.AppendRowKey(nil, before))
		if err := e.countStoredRow(ctx); err != nil {
			return err
		}
	}
	if err := e.writer.Change(ctx, before, after); err != nil {
		return err
	}
	if err := e.noteNewKeys(ctx, before, after); err != nil {
		return err
	}
	return session.ReserveWrites(ctx)
}

// noteNewKeys keeps a file from loading again because its rows have left their keys.
func (e *editor) noteNewKeys(ctx *sql.Context, before, after []codec.Value) error {
	if err := e.noteEdits(ctx, before, after); err != nil {
		return err
	}
	if e.diversion != nil {
		e.diversion.note(before, after, e.copies)
		return nil
	}
	note := loaded.NoteFor(e.stored, before, after, e.copies)
	if note == loaded.Unchanged || slices.Contains(e.noted, note) {
		return nil
	}
	tx, err := session.Txn(ctx) // the writer's may lock what it reads
	if err != nil {
		return err
	}
	e.noted = append(e.noted, note)
	return note.Add(ctx, tx, e.stored.ID)
}

// noteEdits keeps the table from being copied again once its rows would get other keys there.
func (e *editor) noteEdits(ctx *sql.Context, before, after []codec.Value) error {
	var edited []int
	if before == nil && !e.replacing {
		edited, e.ownEdits = e.ownEdits, nil
	} else if before != nil && after != nil {
		edited, e.unedited = loaded.SplitChanged(e.unedited, before, after)
	}
	if edited == nil {
		return nil
	} else if e.diversion != nil {
		e.diversion.Edits = append(e.diversion.Edits, edited...)
		return nil
	}
	tx, err := session.Txn(ctx)
	if err != nil {
		return err
	}
	return loaded.AddEdits(ctx, tx, e.stored.ID, edited)
}

// Origin is what the planner knows of the rows that it finds for a write.
type Origin struct {
	// Tables are those whose values they have.
	Tables []*Table
	// IsWhole is set if they are all the rows of one table.
	IsWhole bool
}

// editsOf returns what loaded.AddEdits must be told of the rows, if they are added to a table.
func (o Origin) editsOf(ctx *sql.Context, t *schema.Table) (columns []int, _ error) {
	tx, err := session.Txn(ctx)
	if err != nil {
		return nil, err
	}
	for _, read := range o.Tables {
		if read.stored.FirstID() != t.FirstID() {
			continue
		}
		if columns = []int{loaded.AllColumns}; !read.IsPast() {
			continue
		}
		if may, err := loaded.MayBeEmptiedAfter(ctx, tx, t.ID, read.stored); may || err != nil {
			return append(columns, loaded.PastRows), err
		}
	}
	return columns, nil
}

func originOf(rows sql.Node) Origin {
	if planned, ok := rows.(interface{ Origin() Origin }); ok {
		return planned.Origin()
	}
	return Origin{}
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
