package placement

import "fmt"

// Unsafe says why no node should be restarted now, or is empty. A restarted replica
// needs all the others of its shard, so every shard must be whole and at rest.
// caughtUp reports whether all of a node's replicas have caught up since it started.
func (m *Map) Unsafe(caughtUp func(NodeID) bool) string {
	if len(m.Shards) == 0 {
		return "the cluster is waiting for its first nodes"
	}
	for i, shard := range m.Shards {
		for _, id := range shard.Replicas {
			if node := m.Nodes[id]; !node.Live {
				return fmt.Sprintf("%s is down, and holds shard %d", node.Name, i)
			} else if !caughtUp(id) {
				return node.Name + " has not caught up"
			}
		}
		if shard.Moving() {
			return fmt.Sprintf("shard %d is being placed", i)
		}
	}
	wanted := max(min(len(m.Nodes), DefaultCopies), m.WantedCopies()) // giving a node up makes no restart safer
	for i, shard := range m.Shards {
		if len(shard.Replicas) < wanted {
			return fmt.Sprintf("shard %d has only %d of %d replicas: add a node on another machine, or bring back or give up those that are down", i, len(shard.Replicas), wanted)
		}
	}
	return ""
}

// WantedCopies is how many replicas a shard should have: Copies, unless fewer nodes remain.
func (m *Map) WantedCopies() (copies int) {
	for _, node := range m.Nodes {
		if !node.GivenUp {
			copies++
		}
	}
	return min(copies, m.Copies())
}
