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
	return ""
}
