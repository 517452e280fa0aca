package slowlink

import (
	"slices"
	"time"

	"bulkhead/internal/cluster/placement"
)

// pair is two replicas that can serve a shard without this node.
type pair [2]placement.NodeID

// standIns has a pair for each of the node's shards, and is nil if one of them cannot do
// without it, or has another replica on this machine and so behind the same link.
func standIns(layout *placement.Map, self placement.NodeID) (pairs []pair) {
	for _, shard := range layout.Shards {
		if !slices.Contains(shard.Replicas, self) {
			continue
		}
		others := slices.DeleteFunc(slices.Sorted(slices.Values(shard.Replicas)), func(id placement.NodeID) bool {
			return id == self || !layout.Nodes[id].Live
		})
		if len(others) < 2 || slices.ContainsFunc(others, func(id placement.NodeID) bool { return layout.Nodes[id].Host() == layout.Nodes[self].Host() }) {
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
	own      time.Duration // the best from this node to any peer
	others   time.Duration // within the slowest pair
	loopback time.Duration // from this node to itself, which takes its processor but not its link
	carried  float64       // bytes a second that the machine's link moved meanwhile, in its busier direction
}

// slow blames the link only if nothing else explains the times. A crowded machine slows the
// loopback too, a crowded network the others, and a slow peer only its own echo. A fast link
// that is full, as when all pull from one node, carries about as much as the others could.
func (t timings) slow() bool {
	const narrower = 4
	rest := max(t.others, t.loopback)
	least := contrast * rest
	if t.own >= lostEcho {
		least = lostContrast * rest
	}
	return t.own >= max(slowEcho, least) && narrower*t.carried*t.others.Seconds() < 2*echoSize
}

// outdatedBy asks more during a job: a link is less full once its node has stepped aside, but no faster.
func (t timings) outdatedBy(echo time.Duration, inJob bool) bool {
	return echo < max(quickEcho, 2*t.others) || echo < slowEcho && !inJob
}
