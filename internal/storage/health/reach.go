package health

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// outOfReach returns a shard of the node's of which most replicas are not reached, or -1.
// A node that has none goes by the first, on which every table lies.
func outOfReach(layout *placement.Map, self placement.NodeID, reached func(placement.NodeID) bool) int {
	holds := func(shard placement.Shard) bool { return slices.Contains(shard.Replicas, self) }
	holdsAny := slices.ContainsFunc(layout.Shards, holds)
	for id, shard := range layout.Shards {
		if !holds(shard) && (holdsAny || id > 0) {
			continue
		}
		missed := len(slices.DeleteFunc(slices.Clone(shard.Replicas), reached))
		// While a shard moves it lists extra members, which are not yet part of its majority.
		if missed > 0 && 2*(len(shard.Replicas)-missed) <= min(len(shard.Replicas), layout.Copies()) {
			return id
		}
	}
	return -1
}

// reachesMajorities returns as soon as enough peers have answered, so that one which hangs delays no probe.
func (r *Reporter) reachesMajorities(ctx context.Context, layout *placement.Map) error {
	var greeting sync.WaitGroup
	defer greeting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	self, answers := r.config.Node, make(chan placement.NodeID, len(layout.Nodes))
	asked, reached := map[placement.NodeID]bool{self: true}, map[placement.NodeID]bool{self: true}
	for awaited := 0; ; awaited-- {
		shard := outOfReach(layout, self, func(id placement.NodeID) bool { return reached[id] })
		if shard < 0 {
			return nil
		}
		for _, id := range layout.Shards[shard].Replicas {
			if !asked[id] {
				asked[id], awaited = true, awaited+1
				greeting.Go(func() {
					answer, _ := greet.Call(ctx, r.config.Client, layout.Nodes[id].Addr, struct{}{}) // or 0, which is no node
					answers <- answer
				})
			}
		}
		if awaited == 0 {
			return fmt.Errorf("this node does not reach most replicas of shard %d", shard)
		}
		reached[<-answers] = true
	}
}

// askThroughMeta adds the answers of the nodes that hold their leases, if this one may be what is cut off.
func (r *Reporter) askThroughMeta(ctx context.Context, layout *placement.Map, metas []metarpc.Status, answers map[placement.NodeID]Answer) {
	answered := func(id placement.NodeID) bool { return answers[id].Node == id }
	var names []string
	for id, node := range layout.Nodes {
		if node.Live && !answered(id) {
			names = append(names, node.Name)
		}
	}
	elected := slices.IndexFunc(metas, func(m metarpc.Status) bool { return m.Elected })
	if len(names) == 0 || elected < 0 || Assess(layout, metas, answers).Serving {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, answerLimit+greetLimit)
	defer cancel()
	relayed, _ := metarpc.RelayHealth.Call(ctx, r.config.Client, metas[elected].Addr, names) // or they count as down
	for name, encoded := range relayed {
		var answer Answer
		if wire.Unmarshal(encoded, &answer) == nil && layout.Nodes[answer.Node].Name == name {
			answers[answer.Node] = answer
		}
	}
}
