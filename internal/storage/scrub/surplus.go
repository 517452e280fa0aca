package scrub

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// A repair empties a whole node, whatever table it was found wanting in. Damage mostly takes entries away,
// so a node is kept if, over all tables, it has more than replicas that may be copies of each other.

var errSurplus = errors.New("it has more entries than the other replicas, which may be copies of one")

// CheckDispensable returns an error if this node may have the only right replica of a shard.
func (s *Scrubber) CheckDispensable(ctx context.Context) error {
	return s.newComparison(nil).checkDispensable(ctx, s.Node)
}

// PeersIndependent reports whether each of the node's shards has two other replicas that are no copies of each other.
// It needs no Store or Server, so a node whose store does not open can ask too.
func (c Config) PeersIndependent(ctx context.Context) bool {
	doubted, err := (&Scrubber{Config: c}).newComparison(nil).doubtedBeside(ctx, c.Node)
	return err == nil && len(doubted) == 0
}

// checkDispensable reads each node's replicas once in a comparison.
func (c *comparison) checkDispensable(ctx context.Context, node placement.NodeID) error {
	check, _ := c.dispensable.LoadOrStore(node, sync.OnceValue(func() error {
		surplus, err := c.surplus(ctx, node)
		if surplus > 0 {
			return errSurplus
		}
		return err
	}))
	return check.(func() error)()
}

// surplus sums, over the shards whose other replicas are in doubt, the node's entries less those
// of the fullest other. It leaves out what the node cannot read, and is 0 after an error.
func (c *comparison) surplus(ctx context.Context, node placement.NodeID) (int64, error) {
	shards, err := c.doubtedBeside(ctx, node)
	if err != nil || len(shards) == 0 {
		return 0, err
	}
	tables, err := c.tables(ctx)
	if err != nil {
		return 0, err
	}
	var sum atomic.Int64
	count := func(ctx context.Context, _ *schema.Table, e extent) (f Findings, _ error) {
		digests := map[placement.NodeID]digest{}
		c.gather(ctx, e, c.layout.Shards[e.shard()].Replicas, digests)
		own, read := digests[node]
		if delete(digests, node); read && len(digests) == 0 {
			return f, fmt.Errorf("no other replica of shard %d could be compared with it", e.shard())
		} else if read {
			var most int64
			for other := range maps.Values(digests) {
				most = max(most, other.Entries)
			}
			sum.Add(own.Entries - most)
		}
		return f, nil
	}
	for _, table := range tables {
		if _, err := c.judgeAtOnce(ctx, table.ID, shards, c.unlessAlike(count)); err != nil && !fault.Is(err, fault.NotFound) {
			return 0, err
		}
	}
	return sum.Load(), nil
}

// doubtedBeside lists the node's shards of which no two other replicas are known to be independent.
func (c *comparison) doubtedBeside(ctx context.Context, node placement.NodeID) (shards []int, _ error) {
	for id, place := range c.layout.Shards {
		others := slices.DeleteFunc(slices.Clone(place.Replicas), func(other placement.NodeID) bool {
			return other == node || !c.layout.Nodes[other].Live
		})
		if len(others) == 0 || !slices.Contains(place.Replicas, node) {
			continue
		}
		if independent, err := c.independent(ctx, id, others, true); err != nil {
			return nil, err
		} else if independent < 2 {
			shards = append(shards, id)
		}
	}
	return shards, nil
}
