package pushdown

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/sql/table"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

type request struct {
	Query  Query
	Shards []int
}

var aggregateShards = wire.Method[request, []*Group]("pushdown.aggregate")

// Serve makes a node run filters and aggregates over the shards of its store.
func Serve(server *wire.Server, s *store.Store) {
	s.SetFilter(compileFilter)
	aggregateShards.Handle(server, func(ctx context.Context, req request) ([]*Group, error) {
		all := newCollector(req.Query)
		workers, ctx := errgroup.WithContext(ctx)
		workers.SetLimit(s.ScansAtOnce())
		for _, shard := range req.Shards {
			workers.Go(func() error { return all.add(aggregateShard(ctx, s, shard, req.Query)) })
		}
		err := workers.Wait()
		return all.list(), err
	})
}

func aggregateShard(ctx context.Context, s *store.Store, shard int, q Query) (_ []*Group, err error) {
	defer func() {
		if cause := recover(); cause != nil { // the engine's operators must not take the node down
			err = fault.New(fault.Unsupported, "expression panicked: %v", cause)
		}
	}()
	a, err := newAggregator(ctx, q)
	if err != nil {
		return nil, err
	}
	for _, span := range q.Spans {
		lo, hi := table.Bounds(a.codec, shard, q.Filter.Index, span)
		if err := s.ScanLocal(ctx, store.LocalScan{Snapshot: q.Snapshot, Lo: lo, Hi: hi, Fields: a.codec.Fields(q.Filter.Index, a.want)}, a.add); err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Values(a.groups)), nil
}

// Client sends queries to the nodes.
type Client struct {
	Txns *txn.Client
	Wire *wire.Client
}

// Aggregate runs q on every shard, and returns its groups in order.
// After fault.Unsupported, the caller has to read the rows and aggregate them itself.
func (c Client) Aggregate(ctx context.Context, q Query) ([]*Group, error) {
	all := newCollector(q)
	err := c.Txns.OnShards(ctx, nil, func(ctx context.Context, addr string, shards []int) error {
		return all.add(aggregateShards.Call(ctx, c.Wire, addr, request{Query: q, Shards: shards}))
	})
	return q.collate(all.list()), err
}

// collector merges the groups that several goroutines deliver.
type collector struct {
	query  Query
	mu     sync.Mutex
	groups groups
}

func newCollector(q Query) *collector {
	return &collector{query: q, groups: groups{}}
}

// add takes nothing of a failed try, so that shards which are asked again count once.
func (c *collector) add(delivered []*Group, err error) error {
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.groups.merge(c.query, delivered)
}

func (c *collector) list() []*Group { return slices.Collect(maps.Values(c.groups)) }
