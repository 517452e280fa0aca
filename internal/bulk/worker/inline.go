package worker

import (
	"context"
	"runtime"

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

func (s *session) buildInline(ctx context.Context, req InlineRequest) ([]Built, error) {
	all := make([]Built, len(req.Shards))
	layout, _ := s.Catalog.Map()
	building := make(chan struct{}, min(layout.OwnCores(s.Node)+1, runtime.GOMAXPROCS(0)))
	group, ctx := errgroup.WithContext(ctx)
	for i, shard := range req.Shards {
		one, ctx := req.BuildRequest, yield.Fork(ctx)
		one.Shard = shard
		building <- struct{}{}
		group.Go(func() (err error) {
			all[i], err = s.build(ctx, one)
			<-building
			if err == nil && all[i].Draft != 0 {
				all[i], err = s.stage(ctx, StageRequest{Order: one.Order, Shard: shard, Draft: all[i].Draft})
			}
			return err
		})
	}
	return all, group.Wait()
}
