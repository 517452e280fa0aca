package scrub

import (
	"context"
	"errors"
	"maps"
	"slices"

	"bulkhead/internal/cluster/placement"
)

// storedAlike reports whether the replicas are seen to read an index alike, without decoding the runs that all have.
// Each merges at its own moments, so it first asks which those are. It leaves out a minority whose nodes are silent,
// and returns those.
func (c *comparison) storedAlike(ctx context.Context, index extent) (alike bool, silent map[placement.NodeID]error) {
	index.Ask = askShapes
	lists, _ := c.gatherMost(ctx, index)
	if len(lists) < 2 { // a shard's only replica has none to differ from
		return len(lists) == 1, nil
	}
	index.Ask, index.Common = askStored, commonShapes(lists)
	hashes, silent := c.gatherMost(ctx, index)
	return len(slices.Compact(hashes)) == 1, silent
}

// gatherMost returns nothing unless all replicas answer, or most do and the others are silent.
func (c *comparison) gatherMost(ctx context.Context, e extent) (_ []digest, silent map[placement.NodeID]error) {
	digests := map[placement.NodeID]digest{}
	failures := c.gather(ctx, e, c.layout.Shards[e.shard()].Replicas, digests)
	for _, err := range failures {
		if !errors.Is(err, errSilent) || len(failures) >= len(digests) {
			return nil, nil
		}
	}
	return slices.Collect(maps.Values(digests)), failures
}

// commonShapes returns those that are in every replica's list.
func commonShapes(lists []digest) (common []uint64) {
	holders := map[uint64]int{}
	for _, list := range lists {
		if list.Shapes == nil {
			return nil
		}
		for _, shape := range *list.Shapes {
			holders[shape]++
			if holders[shape] == len(lists) {
				common = append(common, shape)
			}
		}
	}
	return common
}
