package remote

import (
	"context"
	"sync"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// SizeCall is served by every node.
const SizeCall = wire.Method[SizeRequest, Sample]("shard.size")

// sampledShards stand for all of a table's, since rows are placed by hash.
const sampledShards = 48

// SizeRequest asks about how large a table is on some shards.
type SizeRequest struct {
	Table    schema.TableID
	Snapshot mvcc.Snapshot
	Shards   []int
}

// Sample is the size of a table on so many shards. A node may look at fewer than it was asked about.
type Sample struct {
	shard.Size
	Shards int
}

// EstimateSize takes a time that does not grow with the number of shards, or with the rows that jobs have loaded.
func (c *Client) EstimateSize(ctx context.Context, table *schema.Table, snapshot mvcc.Snapshot) (shard.Size, error) {
	sampled := make([]int, min(table.Shards, sampledShards))
	for i := range sampled {
		sampled[i] = i
	}
	var mu sync.Mutex
	var total Sample
	err := c.OnShards(ctx, sampled, func(ctx context.Context, addr string, shards []int) error {
		sample, err := SizeCall.Call(ctx, c.wire, addr, SizeRequest{table.ID, snapshot, shards})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		total = Sample{total.Plus(sample.Size), total.Shards + sample.Shards}
		return nil
	})
	if err != nil {
		return shard.Size{}, err
	}
	return total.Scaled(table.Shards, total.Shards), nil
}
