package slowlink

import (
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

// pair is two replicas that can serve a shard without this node.
type pair [2]placement.NodeID

// standIns has a pair for each of the node's shards, and is nil if one of them cannot do without it.
func standIns(layout *placement.Map, self placement.NodeID) (pairs []pair) {
	for _, shard := range layout.Shards {
		if !slices.Contains(shard.Replicas, self) {
			continue
		}
		others := slices.DeleteFunc(slices.Sorted(slices.Values(shard.Replicas)), func(id placement.NodeID) bool {
			return id == self || !layout.Nodes[id].Live
		})
		if len(others) < 2 {
			return nil
		}
		if p := pair(others); !slices.Contains(pairs, p) {
			pairs = append(pairs, p)
		}
	}
	return pairs
}

// timings are of echoes that ran side by side.
type timings struct {
	own      []time.Duration // from this node to each peer
	others   []time.Duration // within each pair
	loopback time.Duration   // from this node to itself, which takes its processor but not its link
}

// slow blames the link only if nothing else explains the times. A crowded machine
// slows the loopback too, a crowded network the others, and a slow peer only its own echo.
func (t timings) slow() bool {
	return slices.Min(t.own) >= slowEcho && slices.Max(t.others) <= quickEcho && t.loopback <= quickEcho
}
