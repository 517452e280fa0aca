package scrub

import (
	"context"
	"errors"
	"maps"
	"slices"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// alikeCall has another node run storedAlike on each index of an extent. That takes a score of calls, too many for one
// node to make for thousands of shards. It gives a verdict, by the span's position, only where every replica answered.
const alikeCall = wire.Method[alikeRequest, map[int]bool]("scrub.alike")

type alikeRequest struct {
	Extent   extent
	Replicas []placement.NodeID
}

func (s *Scrubber) answerAlike(ctx context.Context, req alikeRequest) (map[int]bool, error) {
	c, verdicts := s.newComparison(nil), map[int]bool{}
	id := req.Extent.shard()
	if id >= len(c.layout.Shards) || !slices.Equal(c.layout.Shards[id].Replicas, req.Replicas) {
		return nil, nil
	}
	for i := range req.Extent.Spans {
		alike, silent := c.storedAlike(ctx, req.Extent.only(i))
		if len(silent) > 0 || !c.mayAllAnswer(req.Replicas) {
			break
		}
		verdicts[i] = alike
	}
	return verdicts, nil
}

// askAlike returns what alikeCall gives on one of the shard's replicas.
func (c *comparison) askAlike(ctx context.Context, e extent) (verdicts map[int]bool) {
	replicas := c.layout.Shards[e.shard()].Replicas
	if len(replicas) == 0 || !c.mayAllAnswer(replicas) {
		return nil
	}
	asked := c.layout.Nodes[replicas[e.shard()%len(replicas)]]
	ctx, cancel := c.whileLive(ctx, asked.ID)
	defer cancel()
	verdicts, err := alikeCall.Call(ctx, c.Client, asked.Addr, alikeRequest{e, replicas})
	if err != nil { // the caller then asks each replica itself
		return nil
	}
	return verdicts
}

func (c *comparison) mayAllAnswer(nodes []placement.NodeID) bool {
	return !slices.ContainsFunc(nodes, c.isSilent)
}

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
