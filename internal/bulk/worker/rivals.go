package worker

import (
	"context"

	"bulkhead/internal/storage/store"
)

// rivalsOf returns the running jobs that want one of a shared load's keys on a shard.
func (s *session) rivalsOf(ctx context.Context, req StageRequest, load *store.Load) ([]uint64, error) {
	if !load.Shared || req.Recipe.Input.Kind == nil { // a DELETE adds no row
		return nil, nil
	}
	return s.Store.Rivals(ctx, req.Shard, load.Table, load.Version)
}
