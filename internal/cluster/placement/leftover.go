package placement

import "slices"

// With up to fewGroups, a node that takes a little from each still has few partners.
const fewGroups = 4

// seatLeftOver gives the nodes that are in no group their share of shards that have no data yet. Balancing would take one
// replica from each of many groups, and a node's packets and calls grow with its partners. So the node takes all its share
// from one donor, which makes most of that up from a second, and so on down a chain. Each is then in two groups.
func (p *plan) seatLeftOver(groups [][]NodeID) {
	if len(groups) <= fewGroups {
		return
	}
	// unspent has the group of each node that is in no chain.
	unspent := map[NodeID][]NodeID{}
	for _, group := range groups {
		for _, id := range group {
			unspent[id] = group
		}
	}
	fits := func(id, donor NodeID) bool { return p.spread(replaced(unspent[donor], donor, id)) }
	leftOver := slices.DeleteFunc(slices.Clone(p.eligible), func(id NodeID) bool { return unspent[id] != nil })
	for i, receiver := range leftOver {
		donors := slices.DeleteFunc(slices.Clone(p.eligible), func(id NodeID) bool { return unspent[id] == nil || !fits(receiver, id) })
		if len(donors) == 0 {
			continue
		}
		slices.SortStableFunc(donors, func(a, b NodeID) int { return p.holds[b] - p.holds[a] })
		replicas, sharers := 0, len(donors)
		for _, donor := range donors {
			replicas += p.holds[donor]
		}
		for _, id := range leftOver[i:] {
			if p.domains[id].zone == p.domains[receiver].zone || fits(id, donors[0]) {
				sharers++
			}
		}
		share := replicas / sharers
		for p.holds[receiver] < share {
			next := slices.IndexFunc(donors, func(id NodeID) bool {
				return unspent[id] != nil && p.holds[id] > share && len(p.movable(id, receiver)) >= share-p.holds[receiver]
			})
			if next < 0 {
				break
			}
			donor := donors[next]
			for _, shard := range p.movable(donor, receiver)[:share-p.holds[receiver]] {
				p.set(shard, replaced(p.targets[shard], donor, receiver))
			}
			delete(unspent, donor)
			receiver = donor
		}
	}
}

// movable lists the shards in which the receiver can take the donor's place.
func (p *plan) movable(donor, receiver NodeID) (shards []int) {
	for shard, target := range p.targets {
		if slices.Contains(target, donor) && p.spread(replaced(target, donor, receiver)) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func replaced(target []NodeID, old, id NodeID) []NodeID {
	target = slices.Clone(target)
	target[slices.Index(target, old)] = id
	return target
}
