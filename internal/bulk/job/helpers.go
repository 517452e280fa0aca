package job

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
)

const enterShare = wire.Method[loaded.Share, []loaded.Met]("bulk.entershare")

const (
	// With fewer than leastHelpers the nodes have too little else to do at once. The coordinator keeps each one's share in memory.
	leastHelpers, mostHelpers = 4, 20
	// A helper is given up once it has taken so many times as long as any that has finished, and at least leastPatience.
	helperLag, leastPatience = 3, 3 * time.Second
)

func (s *Service) enterShare(ctx context.Context, share loaded.Share) ([]loaded.Met, error) {
	if err := s.Catalog.CheckUpgraded(ctx); err != nil {
		return nil, err
	}
	return s.LedgerOf(share.Table).EnterShare(ctx, share)
}

// HelpersAmong picks those for the ledger from the half of a job's nodes that have run the most tasks, and so are quick.
func (c *Coordinator) HelpersAmong(sources []plan.Source) loaded.Helpers {
	slices.SortStableFunc(sources, func(a, b plan.Source) int { return cmp.Compare(len(b.Outputs), len(a.Outputs)) })
	sources = sources[:min((len(sources)+1)/2, mostHelpers)]
	if len(sources) < leastHelpers && !testhook.On("small-ledger-shares") {
		return loaded.Helpers{}
	}
	var turn, longest atomic.Int64
	return loaded.Helpers{AtOnce: len(sources), Enter: func(ctx context.Context, share loaded.Share) ([]loaded.Met, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		began := time.Now()
		go func() {
			for wait.Sleep(ctx, ReportEvery) {
				if usual := time.Duration(longest.Load()); usual > 0 && time.Since(began) > max(helperLag*usual, leastPatience) {
					cancel()
				}
			}
		}()
		layout, _ := c.Catalog.Map()
		node := sources[turn.Add(1)%int64(len(sources))].Producer.Node
		found, err := enterShare.Call(ctx, c.Client, layout.Nodes[node].Addr, share)
		if err == nil {
			longest.Store(max(longest.Load(), int64(time.Since(began))))
		}
		return found, err
	}}
}
