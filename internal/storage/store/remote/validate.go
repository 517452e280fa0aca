package remote

import (
	"context"
	"maps"
	"slices"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
)

// ValidateCall is served by every node.
const ValidateCall = wire.Method[Validation, struct{}]("shard.validate")

// Validation asks whether a committing transaction's locking reads still hold.
type Validation struct {
	// Owner is the transaction's start.
	Owner  mvcc.Timestamp
	Shards []int
	Reads  []Reread
}

// Reread is a range that was read in one snapshot, and must be the same in another.
type Reread struct {
	Range    Range
	Was, Now mvcc.Snapshot
}

// On returns the part of v that concerns the given shards.
func (v Validation) On(shards []int) Validation {
	part := Validation{Owner: v.Owner, Shards: shards}
	for _, read := range v.Reads {
		if read.Range.Shards == nil {
			read.Range.Shards = shards
		} else {
			read.Range.Shards = slices.DeleteFunc(slices.Clone(read.Range.Shards), func(id int) bool { return !slices.Contains(shards, id) })
		}
		if len(read.Range.Shards) > 0 {
			part.Reads = append(part.Reads, read)
		}
	}
	return part
}

// Validate returns fault.Conflict if any of the reads has changed.
func (c *Client) Validate(ctx context.Context, v Validation) error {
	if len(v.Reads) == 0 {
		return nil
	}
	return c.OnShards(ctx, v.shards(), func(ctx context.Context, addr string, shards []int) error {
		_, err := ValidateCall.Call(ctx, c.wire, addr, v.On(shards))
		return err
	})
}

// shards returns nil for all of them.
func (v Validation) shards() []int {
	ids := map[int]bool{}
	for _, read := range v.Reads {
		if read.Range.Shards == nil {
			return nil
		}
		for _, id := range read.Range.Shards {
			ids[id] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}
