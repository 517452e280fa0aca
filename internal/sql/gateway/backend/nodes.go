package backend

import (
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/txn"
)

// BytesType is that of a slot for a key.
var BytesType = schema.Type{Kind: schema.Binary, Large: true, Length: 1<<32 - 1}

// Settings returns what the nodes need of a statement's session.
func Settings(ctx *sql.Context) *pushdown.Settings {
	return pushdown.SettingsOf(ctx, session.TimeZone(ctx))
}

// StoredColumn returns a visible column's definition.
func (t *Table) StoredColumn(ordinal int) schema.Column {
	return t.stored.Columns[t.stored.Visible[ordinal]]
}

// StoredType returns that of a visible column, unless the session sees other values in it than are stored.
func (t *Table) StoredType(ordinal int) (_ schema.Type, ok bool) {
	position := t.stored.Visible[ordinal]
	return t.stored.Columns[position].Type, !t.isZoned(position)
}

// A row that comes to the gateway is the unit of executor.Spend. To ask one shard costs keyCost, and to ask all
// rangeCost.
const keyCost, rangeCost = 200, 1000

func (s *Scan) openingCost() int {
	if s.Rows <= 1 {
		return keyCost
	}
	return rangeCost
}

// nodesScan reads no column of all rows.
func (t *Table) nodesScan(stored table.Table) *parallel.Scan {
	return &parallel.Scan{
		Filter: pushdown.Filter{Table: t.stored}, Snapshot: stored.Txn.Snapshot(t.stored), Spans: table.Whole(0).Spans,
		Slots: slices.Repeat([]int{-1}, len(t.stored.Columns)), RowKey: -1,
	}
}

// OnNodes returns what reads at least the scan's rows where they are. It is nil if they are few and an index finds
// them, or if only the gateway can read them.
func (s *Scan) OnNodes(ctx *sql.Context, frame sql.Row) (*parallel.Scan, error) {
	stored, err := s.Table.reader(ctx)
	if err != nil {
		return nil, err
	}
	scan := s.Table.nodesScan(stored)
	for ordinal, position := range s.Table.stored.Visible {
		scan.Slots[position] = s.Slots[ordinal]
	}
	if scan.Spans = s.path(ctx, frame).Spans; len(scan.Spans) == 0 || s.Table.access.Lock {
		return nil, nil
	}
	scan.Filter, _ = s.pushed(ctx, frame)
	scan.Estimate = func() (int64, error) { return s.Table.EstimateRows(ctx) }
	if ok, err := s.send(ctx, stored, scan); err != nil || !ok {
		return nil, err
	}
	return scan, nil
}

// send reports whether the nodes should run a scan of spans of s's index. It may have that read the table instead.
func (s *Scan) send(ctx *sql.Context, stored table.Table, scan *parallel.Scan) (bool, error) {
	if stored.Txn.Wrote(s.Table.stored.ID) { // the nodes don't have the transaction's own writes
		return false, nil
	}
	if err := stored.Txn.View().Losses.Check(s.Table.stored); err != nil {
		return false, err
	}
	hiding, ok := s.Table.hidingOnNodes()
	if !ok {
		return false, nil
	}
	scan.Hiding = hiding
	want := make([]bool, len(scan.Slots))
	for position, slot := range scan.Slots {
		want[position] = slot >= 0
	}
	s.Table.wantTicket(want)
	if table.Covers(stored.Codec, s.index.position, want) {
		return true, cover(stored, scan)
	} else if s.Table.access.restricts() {
		return false, nil
	}
	many, err := exceeds(ctx, stored, table.Path{Index: s.index.position, Spans: scan.Spans}, fewEntries)
	if err != nil || !many || !s.tableIsCheaper(ctx, stored, scan.Spans) {
		return false, err
	}
	scan.Filter.Index, scan.Spans = 0, table.Whole(0).Spans
	return true, cover(stored, scan)
}

// cover counts as read what the nodes are about to scan.
func cover(stored table.Table, scan *parallel.Scan) (err error) {
	if !stored.Txn.Records() {
		return nil
	}
	s := stored.Codec.Schema
	scanned := txn.Range{Table: s.ID, Index: s.Indexes[scan.Filter.Index].ID, Spans: scan.Spans}
	if len(scan.Filter.Conditions) > 0 {
		scanned.Filter, err = scan.Filter.Encode()
	}
	stored.Txn.CoverRange(scanned)
	return err
}

func exceeds(ctx *sql.Context, t table.Table, path table.Path, count int) (bool, error) {
	rows := t.Open(table.Read{Path: path, Want: make([]bool, len(t.Codec.Schema.Columns))})
	for range count + 1 {
		if err := rows.Next(ctx, nil); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}
