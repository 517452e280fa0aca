package placement

import (
	"cmp"
	"slices"
)

// recall gives a shard back to a node that still has its replica, in the place of one that is getting a copy. A node
// that returns during its rebuild is then sent only what it missed. Members are in the order in which they joined.
func (p *plan) recall(shard int, members []NodeID) {
	for i, id := range members {
		old := p.targets[shard]
		if slices.Contains(old, id) || !p.nodes[id].Eligible() || !p.has(id) || p.room(id) <= 0 {
			continue
		}
		rank := func(id NodeID) uint { return uint(slices.Index(members, id)) } // one that has yet to join comes last
		byAge := slices.SortedStableFunc(slices.Values(old), func(a, b NodeID) int { return cmp.Compare(rank(b), rank(a)) })
		for _, junior := range byAge {
			target := slices.Clone(old)
			target[slices.Index(old, junior)] = id
			gain := p.diversity(target) - p.diversity(old)
			// A move that was made for balance has left its donor with no less than its receiver, so it stands.
			if rank(junior) > uint(i) && (gain > 0 && !p.spread(old) || gain >= 0 && p.holds[junior] > p.holds[id]) {
				p.set(shard, target)
				break
			}
		}
	}
}
