package placement

import "slices"

// crowdedShare is the inverse of the share of the nodes that may be Crowded. If more are late, none stands out.
const crowdedShare = 12

// Leaders lists a shard's targets in the order of their claim to lead it. The caller must not change it.
// The shards of a crowded node go to its partners in turn.
func (m *Map) Leaders(shard int) []NodeID {
	target := m.Shards[shard].Target
	crowded := slices.IndexFunc(target, func(id NodeID) bool { return m.Nodes[id].Crowded })
	if crowded < 0 || len(target) == 1 {
		return target
	}
	others := slices.Delete(slices.Clone(target), crowded, crowded+1)
	if crowded == 0 {
		const golden = 0x9E3779B97F4A7C15 // a node's shards are evenly spaced, and this spreads any such series evenly
		first := int((uint64(shard) * golden >> 32) * uint64(len(others)) >> 32)
		others = slices.Concat(others[first:], others[:first])
	}
	return append(others, target[crowded])
}

// Spare returns those of some nodes that may be marked as Crowded, of which the first go first. No two share a shard,
// or a third would lead for both.
func (m *Map) Spare(late []NodeID) (spared []NodeID) {
	marked := map[NodeID]bool{}
	for id, node := range m.Nodes {
		if node.Crowded {
			marked[id] = true
		}
	}
	for _, id := range late {
		isNeeded := slices.ContainsFunc(m.Shards, func(s Shard) bool {
			return slices.Contains(s.Target, id) && slices.ContainsFunc(s.Target, func(other NodeID) bool { return marked[other] })
		})
		if len(marked) < len(m.Nodes)/crowdedShare && !isNeeded && !marked[id] {
			marked[id], spared = true, append(spared, id)
		}
	}
	return spared
}
