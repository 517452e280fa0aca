package imports

import (
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// FirstStoredID returns the lowest generated id of a row that a published import has stored, or 0.
// The rows that it has left out have taken ids too.
func (s *Service) FirstStoredID(ctx context.Context, record catalog.Job) (lowest uint64, _ error) {
	if p := record.Progress; p.Rows == 0 {
		return 0, nil
	} else if record.FirstID == 0 || p.DuplicateRows+p.SkippedRows == 0 {
		return record.FirstID, nil
	}
	tx, err := s.Txns.Begin(ctx)
	if err != nil {
		return 0, err
	}
	defer tx.Rollback()
	t, err := job.TableIn(tx.View(), record.Table)
	if err != nil {
		return 0, err
	}
	position, numbered := t.AutoIncrementColumn()
	if !numbered {
		return 0, nil
	}
	table, row := codec.New(t), make([]codec.Value, len(t.Columns))
	var fromFirst []txn.Span
	index := slices.IndexFunc(t.Indexes, func(i schema.Index) bool { return !i.WriteOnly && i.Columns[0] == position })
	if index >= 0 {
		fromFirst = []txn.Span{{Lo: table.AppendValues(nil, index, []codec.Value{{Int: int64(record.FirstID)}})}}
	} else {
		index = 0
	}
	entries := tx.Scan(txn.Range{Table: t.ID, Index: t.Indexes[index].ID, Spans: fromFirst})
	for lowest == 0 || fromFirst == nil {
		key, value, err := entries.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		} else if err == nil && index == 0 {
			err = table.DecodeRow(row, key, value, nil)
		} else if err == nil {
			err = table.DecodeEntry(row, index, key, value, nil)
		}
		if err != nil {
			return 0, err
		}
		if id := uint64(row[position].Int); id >= record.FirstID && (lowest == 0 || id < lowest) {
			lowest = id
		}
	}
	return lowest, nil
}
