package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

// top is an ORDER BY of plain columns, with a LIMIT.
type top struct {
	positions  []int
	descending []bool
	count      int
}

// KeepFirst lets the scan leave out rows that are not among the first count in an order. It does not sort them.
// It reports whether it will try.
func (s *Scan) KeepFirst(by []executor.SortKey, count int) bool {
	isOdd := func(position int) bool {
		return s.Table.isZoned(position) || s.Table.stored.Columns[position].Type.Kind == schema.JSON
	}
	if positions, ok := s.sortedColumns(by); ok && count <= mostTop && !s.Table.access.Lock &&
		!slices.ContainsFunc(positions, isOdd) {
		s.top = &top{positions: positions, count: count}
		for _, key := range by {
			s.top.descending = append(s.top.descending, key.Descending)
		}
	}
	return s.top != nil
}

// mostTop is the most rows that are worth fetching by their keys.
const mostTop = 4096

// firstRows has the nodes find the first rows of a path, and returns the path to just those. If they cannot, it
// returns the whole.
// Equal rows go by their keys, so pages fit together.
func (s *Scan) firstRows(ctx *sql.Context, stored table.Table, path table.Path, frame sql.Row) (table.Path, error) {
	filter, ok := s.pushed(ctx, frame)
	if !ok {
		return path, nil
	}
	// The slots are the table's own positions, as the filter has them.
	q := parallel.Query{
		Settings: filter.Settings, Frame: &schema.Table{Columns: slices.Clone(s.Table.stored.Columns)}, First: s.top.count,
	}
	q.Account = session.Of(ctx).Account()
	scan := s.Table.nodesScan(stored)
	for _, position := range slices.Concat(s.top.positions, pushdown.Columns(filter.Conditions...)) {
		scan.Slots[position] = position
	}
	scan.Filter, scan.Spans, scan.RowKey = filter, path.Spans, q.AddSlot(BytesType)
	if ok, err := s.send(ctx, stored, scan); err != nil || !ok {
		return path, err
	}
	q.Root, q.Slots = &parallel.Filter{Input: scan, Conditions: filter.Conditions}, []int{scan.RowKey}
	for i, position := range s.top.positions {
		key := parallel.SortKey{Slot: position, Descending: s.top.descending[i]}
		if t := s.Table.stored.Columns[position].Type; t.Kind == schema.Text && t.Collation != "" {
			key.Slot = q.AddSlot(BytesType)
			q.Root = &parallel.Compute{
				Input: q.Root, Slot: key.Slot, Value: pushdown.Apply(t.Weights()+"()", pushdown.Column(position)),
			}
		}
		q.Order = append(q.Order, key)
	}
	q.Order = append(q.Order, parallel.SortKey{Slot: scan.RowKey})
	var keys [][]byte
	found := make(sql.Row, len(q.Frame.Columns))
	_, err := s.Table.provider.nodes.Run(ctx, q, found, func() error {
		key := found[scan.RowKey].([]byte)
		prefix := codec.AppendPrefix(nil, int(stored.Codec.ShardFor(key)), s.Table.stored.ID, schema.PrimaryID)
		keys = append(keys, append(prefix, key...))
		return nil
	})
	if fault.Is(err, fault.Unsupported) {
		return path, nil
	}
	slices.SortFunc(keys, table.CompareKeys)
	return table.Path{Keys: keys}, err
}
