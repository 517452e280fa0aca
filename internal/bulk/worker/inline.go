package worker

import (
	"context"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
)

// BuildInline is Build and Stage for several shards of an inline load, each of which has too few rows to be worth a call.
const BuildInline = wire.Method[InlineRequest, []Built]("bulk.buildinline")

// InlineRequest stands for a BuildRequest for each of the Shards.
type InlineRequest struct {
	BuildRequest
	Shards []int
}

// buildInline stages no shard before it has built all, so that their entries share the log's syncs and packets.
func (s *session) buildInline(ctx context.Context, req InlineRequest) ([]Built, error) {
	all := make([]Built, len(req.Shards))
	forEach := func(atOnce int, step func(ctx context.Context, shard int, last Built) (Built, error)) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(atOnce)
		for i, shard := range req.Shards {
			group.Go(func() (err error) {
				all[i], err = step(yield.Fork(ctx), shard, all[i])
				return err
			})
		}
		return group.Wait()
	}
	layout, _ := s.Catalog.Map()
	err := forEach(layout.OwnCores(s.Node)+1, func(ctx context.Context, shard int, _ Built) (Built, error) {
		one := req.BuildRequest
		one.Shard = shard
		return s.build(ctx, one)
	})
	if err != nil {
		return nil, err
	}
	return all, forEach(len(all), func(ctx context.Context, shard int, built Built) (Built, error) {
		if built.Unstaged == 0 {
			return built, nil
		}
		return s.stage(ctx, StageRequest{Order: req.Order, Shard: shard, Unstaged: built.Unstaged})
	})
}
