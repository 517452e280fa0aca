package worker

import (
	"context"
	"errors"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/store"
)

// rivalsOf returns the running jobs that want one of a shared load's keys on a shard, or remove a row that it deletes.
func (s *session) rivalsOf(ctx context.Context, req StageRequest, load *store.Load) ([]uint64, error) {
	if !load.Shared {
		return nil, nil
	}
	return s.Store.Rivals(ctx, req.Shard, load.Table, load.Version)
}

// takerOf returns the ticket of an earlier removal that may take a stored row with one of a draft's keys on a shard,
// or 0. The shard guards those keys by now, so only a job can still change the answer.
func (s *session) takerOf(ctx context.Context, req StageRequest, load *store.Load) (taker mvcc.Timestamp, _ error) {
	if !load.Draft || len(req.Removals) == 0 {
		return 0, nil
	}
	draft, err := s.Store.Draft(ctx, req.Shard, s.job)
	if err != nil {
		return 0, err
	}
	now, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return 0, err
	}
	stored, found := view.TableByID(load.Table)
	if !found {
		return 0, fault.New(fault.Fenced, "job %d no longer has its table", s.job)
	}
	table := codec.New(stored)
	takers := encode.NewTakers(ctx, table, req.Removals)
	scan := s.wholeShard(ctx, stored, now, req.Shard)
	scan.Fields = table.Fields(0, takers.Columns)
	for _, file := range draft.Rows {
		err := s.Store.ScanShared(ctx, scan, file.Path, func(key, payload []byte) error {
			s.advance(1)
			taker = takers.Of(key, payload)
			if taker != 0 {
				return errEnough
			}
			return nil
		})
		if errors.Is(err, errEnough) {
			return taker, ctx.Err()
		} else if err != nil {
			return 0, err
		}
	}
	return 0, nil
}
