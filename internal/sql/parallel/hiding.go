package parallel

import (
	"context"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// Hiding has a scan of a primary key leave out the rows that are later than a line. The zero value leaves out none.
type Hiding struct {
	Line mvcc.Timestamp
	// Except, unless it is zero, is a snapshot of the table. A later row is given if that has its key.
	Except mvcc.Snapshot
	// Fresh judges the other later rows.
	Fresh order.Fresh `cbor:",omitzero" since:"8"`
}

// readEarlierRows is readRows under a Hiding.
func (s *scanner) readEarlierRows(local store.LocalScan) error {
	local.Recurs = false // its batches are changed
	if s.Hiding.Except.At == 0 {
		return s.readRows(local, func(rows *columns.Batch) error { return s.hide(rows, nil) })
	}
	then := store.LocalScan{Snapshot: s.Hiding.Except, Lo: local.Lo, Hi: local.Hi, Fields: s.codec.Fields(0, make([]bool, len(s.want)))}
	return s.service.Store.WithFinder(s.ctx, then, func(_ context.Context, find store.Finder) error {
		return s.readRows(local, func(rows *columns.Batch) error { return s.hide(rows, find) })
	})
}

// hide passes on what is left of a batch. find is nil if there is no exception.
func (s *scanner) hide(rows *columns.Batch, find store.Finder) (err error) {
	var hidden []int
	key := make([]byte, codec.PrefixLen)
	for i, ticket := range s.codec.ProvenanceOf(rows).Tickets.Numbers[:rows.Len] {
		if !schema.IsLater(mvcc.Timestamp(ticket), s.Hiding.Line) {
			continue
		}
		var then store.Row
		if find != nil {
			key = columns.AppendEntry(key[:codec.PrefixLen], rows.Key(), i)
			if then, err = find(key); err != nil {
				return err
			}
		}
		if then.Live {
			continue
		} else if hidden = append(hidden, i); s.Hiding.Fresh.OnlySome {
			if err := s.Hiding.Fresh.Check(schema.Origin(s.codec.ProvenanceOf(rows).Origins.Numbers[i])); err != nil {
				return err
			}
		}
	}
	if len(hidden) == rows.Len {
		return nil
	}
	rows.Remove(hidden)
	return s.unpack(rows)
}
