package store

import (
	"context"
	"errors"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// enoughSampled rows make a good estimate, so a node that has seen them looks at no further shard.
const enoughSampled = 20_000

func (s *Store) size(ctx context.Context, req remote.SizeRequest) (sample remote.Sample, err error) {
	if err := s.catchUp(ctx, req.Shards); err != nil {
		return sample, err
	}
	for ; sample.Shards < len(req.Shards) && sample.Rows < enoughSampled; sample.Shards++ {
		id := req.Shards[sample.Shards]
		rows := shard.IndexSpan(id, req.Table, schema.PrimaryID)
		cursor, err := s.open(ctx, id, shard.Read{Snapshot: req.Snapshot, Spans: []shard.Span{rows}})
		if err != nil {
			return sample, err
		}
		size, err := cursor.EstimateSize(ctx)
		if err := errors.Join(err, cursor.Close()); err != nil {
			return sample, err
		}
		sample.Size = sample.Plus(size)
	}
	return sample, nil
}
