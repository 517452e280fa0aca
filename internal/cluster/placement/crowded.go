package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// crowdedShare is the inverse of the share of the nodes that may be Crowded. If more are late, none stands out.
const crowdedShare = 12

// leastMark is how long a mark gives way to no other, so that two late partners do not keep trading their leads.
const leastMark = time.Minute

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

// Spare returns those of some nodes that may be marked as Crowded, of which the first go first, and the marked ones that
// give way to them. No two marks share a shard, or a third node would lead for both.
//
// A marked node cannot show whether it is still late, and beside a night many were only unlucky. So old marks give way.
func (m *Map) Spare(late []NodeID, most int, now time.Time) (spared, released []NodeID) {
	markedAt := map[NodeID]int64{}
	for id, node := range m.Nodes {
		if node.Crowded {
			markedAt[id] = node.CrowdedAt
		}
	}
	isYoung := func(id NodeID) bool { return now.Sub(time.Unix(markedAt[id], 0)) < leastMark }
	for _, id := range late {
		if _, marked := markedAt[id]; marked || m.Nodes[id].Crowded || len(spared) == most || len(m.Nodes) < crowdedShare {
			continue
		}
		byAge := slices.SortedFunc(maps.Keys(markedAt), func(a, b NodeID) int { return cmp.Or(cmp.Compare(markedAt[a], markedAt[b]), cmp.Compare(a, b)) })
		inTheWay := slices.DeleteFunc(slices.Clone(byAge), func(other NodeID) bool { return !m.shareAShard(id, other) })
		if len(inTheWay) == 0 && len(byAge) >= len(m.Nodes)/crowdedShare {
			inTheWay = byAge[:1]
		}
		if slices.ContainsFunc(inTheWay, isYoung) {
			continue
		}
		for _, other := range inTheWay {
			delete(markedAt, other)
		}
		markedAt[id], spared, released = now.Unix(), append(spared, id), append(released, inTheWay...)
	}
	return spared, released
}

func (m *Map) shareAShard(a, b NodeID) bool {
	return slices.ContainsFunc(m.Shards, func(s Shard) bool { return slices.Contains(s.Target, a) && slices.Contains(s.Target, b) })
}
