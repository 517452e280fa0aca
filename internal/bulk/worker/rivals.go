package worker

import (
	"cmp"
	"context"
	"errors"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// rivalsOf returns the running jobs that want one of a shared load's keys on a shard, or would remove one of its rows.
func (s *session) rivalsOf(ctx context.Context, req StageRequest, load *store.Load) ([]uint64, error) {
	if !load.Shared || req.Recipe.Input.Kind == nil { // a DELETE adds no row
		return nil, nil
	}
	rivals, err := s.Store.Rivals(ctx, req.Shard, load.Table, load.Version)
	if err != nil || req.Spares == nil || req.Spares.OnlyStored || req.Spares.PicksNoRow() {
		return rivals, err
	}
	meets, err := s.meetsCondition(ctx, req.Shard, load, req.Spares.Condition)
	if meets {
		rivals = append(rivals, req.Spares.Job)
	}
	return rivals, err
}

// meetsCondition reports whether any of a load's rows on a shard meets a condition, or cannot be judged by it.
func (s *session) meetsCondition(ctx context.Context, shard int, load *store.Load, where schema.Condition) (bool, error) {
	table, err := s.claimedTable(ctx)
	if err != nil {
		return false, err
	}
	selection, err := encode.NewSelection(ctx, table, where)
	if err != nil {
		return false, err
	}
	const rowsBetweenPauses = 4096
	errMeets, rows := errors.New("a row meets the condition"), 0
	judge := func(key, payload []byte) error {
		if meets, err := selection.Has(key, payload); meets || err != nil {
			return cmp.Or(ctx.Err(), errMeets)
		}
		if rows++; rows%rowsBetweenPauses == 0 {
			return yield.Pause(ctx)
		}
		return nil
	}
	for _, file := range load.Files {
		if file.Index != schema.PrimaryID {
			continue
		}
		if err := s.Store.ScanStaged(shard, load, file, judge); errors.Is(err, errMeets) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
