package worker

import (
	"context"
	"errors"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// FindMissed reports whether a shard of the recipe's table has got a row that a removal would have taken, had it seen that.
const FindMissed = wire.Method[MissedRequest, bool]("bulk.findmissed")

// MissedRequest names the rows that were written between two snapshots of a shard.
type MissedRequest struct {
	Order
	Shard int
	Since mvcc.Snapshot
	At    mvcc.Timestamp
	// Where is the removal's condition. With SawEarlier it has seen those of the rows that are not later than its line.
	Where      schema.Condition
	SawEarlier bool
}

func (s *session) findMissed(ctx context.Context, req MissedRequest) (bool, error) {
	table, line := s.planned, req.Where.Line
	req.Where.Line = 0
	selection, err := encode.NewSelection(ctx, table, req.Where)
	if err != nil {
		return false, err
	}
	row, provenance := make([]codec.Value, len(table.Schema.Columns)), make([]bool, len(table.Schema.Columns))
	table.WantProvenance(provenance)
	scan := s.wholeShard(ctx, table.Schema, req.At, req.Shard)
	since := shard.Since{Snapshot: req.Since, Settled: req.Since.LastLoad, NoDeletions: true}
	err = s.Store.ScanChanges(ctx, scan, since, func(key, payload []byte, live bool) error {
		if !live {
			return nil
		}
		if err := table.DecodeRow(row, key, payload, provenance); err != nil || req.SawEarlier && !table.IsLater(row, line) {
			return err
		}
		if matches, err := selection.Has(key, payload); !matches {
			return err
		}
		return errEnough
	})
	if errors.Is(err, errEnough) {
		return true, nil
	}
	return false, err
}
