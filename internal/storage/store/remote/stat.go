package remote

import (
	"context"
	"sync"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// StatCall is served by every node.
const StatCall = wire.Method[StatRequest, Stat]("shard.stat")

// StatRequest asks about a table's rows on some shards, or on all of them if Shards is nil.
type StatRequest struct {
	Table    schema.TableID
	Snapshot mvcc.Snapshot
	Shards   []int
	// Count asks for Rows, which takes a pass over the table's pages.
	Count bool
	// Since, unless 0, asks for Written.
	Since mvcc.Timestamp `cbor:",omitempty"`
}

// Stat is the answer to a StatRequest.
type Stat struct {
	// LastCommit is when a transaction last changed a row, or 0. It may be later than the snapshot.
	LastCommit mvcc.Timestamp
	Rows       int64
	// Written are the shards whose own LastCommit is after Since.
	Written placement.ShardSet `cbor:",omitempty"`
}

// Merge adds the answer of other shards.
func (s *Stat) Merge(other Stat) {
	s.LastCommit = max(s.LastCommit, other.LastCommit)
	s.Rows += other.Rows
	s.Written.AddAll(other.Written)
}

// Stat asks one replica of each shard. Like a read, it waits for the commits that the snapshot may see.
func (c *Client) Stat(ctx context.Context, req StatRequest) (total Stat, err error) {
	var mu sync.Mutex
	err = c.OnShards(ctx, req.Shards, func(ctx context.Context, addr string, shards []int) error {
		part := req
		part.Shards = shards
		stat, err := StatCall.Call(ctx, c.wire, addr, part)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		total.Merge(stat)
		return nil
	})
	return total, err
}
