package backend

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/txn"
)

// A DELETE or an UPDATE that runs again does not see the rows that imports have brought since its line.
//
// Where it only reads its table, as in a subquery, it does see a later row that has replaced one which the table had at
// the line. That row would otherwise seem to be gone, and NOT EXISTS would pick rows that no order of the two picks.
// It is refused at a later row that may have replaced one which has come since. Other tables are read as they are.
//
// Of a later import with on_duplicate = 'update' it sees the updated rows, but not the inserted ones. That is harmless
// only while it judges each row by itself, so it is refused if it reads its table a second time.

// ErrLaterRow is order.ErrLaterRow.
var ErrLaterRow = order.ErrLaterRow

// hiding is how one reference to a table treats later rows. The zero value sees all.
type hiding struct {
	line mvcc.Timestamp
	// then, unless it is nil, has the keys whose later rows are seen.
	then  *txn.Txn
	fresh order.Fresh
	// sparing is set for a table whose rows the statement changes.
	sparing *txn.Sparing
}

// HideLater takes all of a DELETE's or an UPDATE's references to tables, and those of them whose rows it changes.
func HideLater(ctx *sql.Context, all, changed []*Table) error {
	s := session.Of(ctx)
	hasSkipInDoubt := func(t *Table) bool { return t.stored.LastSkip > s.SureLine() }
	if slices.ContainsFunc(changed, hasSkipInDoubt) {
		if err := s.Backdate(ctx); err != nil {
			return err
		}
	}
	if !session.HidesLater(ctx) {
		return nil
	}
	for _, t := range all {
		_, hasTickets := t.stored.Provenance()
		switch {
		case !hasTickets || t.IsPast():
		case slices.Contains(changed, t) && schema.IsLater(t.stored.LastOfName, s.Line()):
			// No ticket tells an earlier row from a later one here, so the editor refuses whichever the statement picks.
		case slices.Contains(changed, t):
			isSecond := func(other *Table) bool { return other != t && other.stored.ID == t.stored.ID && !other.IsPast() }
			if t.stored.LastAmend > s.Line() && slices.ContainsFunc(all, isSecond) {
				return ErrLaterRow
			}
			tx, err := session.Txn(ctx)
			if err == nil && Diverts(ctx) {
				err = s.CheckUnfollowed(ctx, t.stored.ID)
			}
			if err != nil {
				return err
			}
			t.hiding = hiding{line: s.Line(), sparing: &txn.Sparing{Table: t.stored.ID, Line: s.Line(), First: s.AtLine()}}
			tx.Spare(t.hiding.sparing)
		case slices.ContainsFunc(changed, func(target *Table) bool { return target.stored.ID == t.stored.ID }):
			if then, found := s.AtLine().View().TableByID(t.stored.ID); found && s.IsBackdated() && then.LastLoad > s.Line() {
				return ErrLaterRow // since no snapshot shows which rows the table had at the line
			}
			fresh, err := s.FreshSince(ctx, t.stored)
			if err != nil {
				return err
			}
			t.hiding = hiding{line: s.Line(), then: s.AtLine(), fresh: fresh}
		}
	}
	return nil
}

// wantTicket marks the columns by which the reference hides later rows, if it does.
func (t *Table) wantTicket(want []bool) {
	if p, _ := t.stored.Provenance(); t.hiding.line != 0 {
		want[p.Ticket], want[p.Origin] = true, want[p.Origin] || t.hiding.fresh.OnlySome
	}
}

// hidingOnNodes reports false if only the gateway can tell which rows to hide.
func (t *Table) hidingOnNodes() (_ parallel.Hiding, ok bool) {
	if t.hiding.sparing != nil {
		t.hiding.sparing.Unseen.Store(true)
	}
	if t.hiding.then == nil {
		return parallel.Hiding{Line: t.hiding.line}, true
	}
	then, found := t.atLine()
	if !found {
		return parallel.Hiding{}, false
	}
	return parallel.Hiding{Line: t.hiding.line, Except: t.hiding.then.Snapshot(then), Fresh: t.hiding.fresh}, true
}

// atLine returns the table as it was then. It is not found if a rewrite was still filling it, under a hidden name.
func (t *Table) atLine() (_ *schema.Table, found bool) {
	then, found := t.hiding.then.View().TableByID(t.stored.ID)
	return then, found && tables.CheckVisible(order.NameOf(then)) == nil
}

// open starts a read of the rows that the reference sees.
func (t *Table) open(stored table.Table, read table.Read) storedRows {
	if t.hiding.line == 0 {
		return stored.Open(read)
	}
	t.wantTicket(read.Want)
	return &earlierRows{table: t, rows: stored.Open(read)}
}

// earlierRows leaves out the later rows of a read.
type earlierRows struct {
	table *Table
	rows  *table.Rows
	// ahead have been read and judged, and end follows them.
	ahead [][]codec.Value
	end   error
}

func (r *earlierRows) Next(ctx context.Context, row []codec.Value) error {
	for len(r.ahead) == 0 && r.end == nil {
		if err := r.rows.Next(ctx, row); err != nil || !r.isLater(row) {
			return err
		} else if r.table.hiding.then != nil {
			r.end = r.readAhead(ctx, slices.Clone(row))
		} else {
			r.table.hiding.sparing.Hid.Store(true)
		}
	}
	if len(r.ahead) == 0 {
		return r.end
	}
	copy(row, r.ahead[0])
	r.ahead = r.ahead[1:]
	return nil
}

func (r *earlierRows) isLater(row []codec.Value) bool {
	return r.table.codec.IsLater(row, r.table.hiding.line)
}

// readAhead judges a later row together with those that follow it, since an import brings many.
func (r *earlierRows) readAhead(ctx context.Context, row []codec.Value) (end error) {
	if _, found := r.table.atLine(); !found {
		return ErrLaterRow
	}
	var rows [][]codec.Value
	var keys [][]byte
	for size := 0; end == nil; {
		rows, size = append(rows, row), size+storedSize(row)
		if r.isLater(row) {
			key, err := r.rows.Key()
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		if len(rows) == batchRows || size >= batchBytes {
			break
		}
		row = make([]codec.Value, len(row))
		end = r.rows.Next(ctx, row)
	}
	lookup := r.table.hiding.then.Lookup(keys)
	lookup.Fields = r.table.codec.Fields(0, make([]bool, len(row)))
	atLine, err := lookup.Next(ctx, len(keys))
	if session.Conflicts(err) { // the table is no longer kept as it was
		err = ErrLaterRow
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		seen := true
		if r.isLater(rows[i]) {
			seen, atLine = atLine[0].Found, atLine[1:]
		}
		if seen {
			r.ahead = append(r.ahead, rows[i])
		} else {
			p, _ := r.table.stored.Provenance()
			err = r.table.hiding.fresh.Check(schema.Origin(rows[i][p.Origin].Int))
		}
	}
	return cmp.Or(err, end)
}
