package store

import (
	"context"
	"errors"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

func (s *Store) stat(ctx context.Context, req remote.StatRequest) (total remote.Stat, err error) {
	if err := s.catchUp(ctx, req.Shards); err != nil {
		return total, err
	}
	stats := make([]remote.Stat, len(req.Shards))
	shards, ctx := goroutines.NewGroup(ctx)
	shards.SetLimit(s.ScansAtOnce())
	for i, id := range req.Shards {
		shards.Go(func() (err error) {
			stats[i], err = s.statShard(ctx, id, req)
			return err
		})
	}
	err = shards.Wait()
	for _, stat := range stats {
		total.Merge(stat)
	}
	return total, err
}

func (s *Store) statShard(ctx context.Context, id int, req remote.StatRequest) (stat remote.Stat, err error) {
	rows := shard.IndexSpan(id, req.Table, schema.PrimaryID)
	cursor, err := s.open(ctx, id, shard.Read{Snapshot: req.Snapshot, Spans: []shard.Span{rows}})
	if err != nil {
		return stat, err
	}
	defer func() { err = errors.Join(err, cursor.Close()) }()
	stat.LastCommit, err = cursor.LastCommit()
	if req.Since != 0 && stat.LastCommit > req.Since {
		stat.Written.Add(id)
	}
	if err == nil && req.Count {
		stat.Rows, err = s.CountLocal(ctx, LocalScan{Snapshot: req.Snapshot, Lo: rows.Lo, Hi: rows.Hi})
	}
	return stat, err
}
