package placement

import (
	"cmp"
	"maps"
	"slices"
)

// movesPerPlan bounds one plan's balancing, which looks at every shard for each move.
const movesPerPlan = 256

// First returns the targets of a new cluster's shards. Nodes form fixed groups of
// three, so that few pairs of failures share a shard. Those left over then take
// their share as added nodes do.
func First(nodes map[NodeID]Node, shards int) [][]NodeID {
	p := newPlan(nodes)
	groups := p.groups()
	m := &Map{Nodes: nodes, Shards: make([]Shard, shards)}
	for i := range m.Shards {
		group, turn := groups[i%len(groups)], i/len(groups)
		m.Shards[i].Target = slices.Concat(group[turn%len(group):], group[:turn%len(group)])
	}
	for changes := Plan(m); len(changes) > 0; changes = Plan(m) {
		for shard, target := range changes {
			m.Shards[shard].Target = target
		}
	}
	targets := make([][]NodeID, shards)
	for i, shard := range m.Shards {
		targets[i] = shard.Target
	}
	return targets
}

// Plan returns new targets for the shards that should change. It replaces nodes
// that are leaving, and evens out replicas and leaders. Applied again and again,
// it ends with no change.
func Plan(m *Map) map[int][]NodeID {
	p := newPlan(m.Nodes)
	p.targets = make([][]NodeID, len(m.Shards))
	for i, shard := range m.Shards {
		p.set(i, shard.Target)
	}
	for i := range p.targets {
		p.repair(i)
	}
	p.evenReplicas()
	for p.evenLeaders() {
	}
	changes := map[int][]NodeID{}
	for i, target := range p.targets {
		if !slices.Equal(target, m.Shards[i].Target) {
			changes[i] = target
		}
	}
	return changes
}

// group is a shard's members in order of id.
type group [Copies]NodeID

func groupOf(target []NodeID) (g group) {
	copy(g[:], target)
	slices.Sort(g[:])
	return g
}

type plan struct {
	nodes map[NodeID]Node
	// open are the nodes that can take a replica now, by id.
	open []NodeID
	// machines counts those with a node that is to stay. One that is down still
	// counts: two copies on one machine would be a majority that fails together.
	machines int

	targets      [][]NodeID
	holds, leads map[NodeID]int
	shardsOf     map[group]int
}

func newPlan(nodes map[NodeID]Node) *plan {
	p := &plan{nodes: nodes, holds: map[NodeID]int{}, leads: map[NodeID]int{}, shardsOf: map[group]int{}}
	machines := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		node := nodes[id]
		if !node.Draining && !node.GivenUp {
			machines[node.Machine] = true
		}
		if node.Open() {
			p.open = append(p.open, id)
		}
	}
	p.machines = len(machines)
	return p
}

// Open reports whether the node can be given replicas.
func (n Node) Open() bool { return n.Live && !n.leaving() }

func (n Node) leaving() bool { return n.Away || n.Draining || n.GivenUp }

func (p *plan) set(shard int, target []NodeID) {
	p.count(p.targets[shard], -1)
	p.targets[shard] = target
	p.count(target, 1)
}

func (p *plan) count(target []NodeID, n int) {
	if len(target) == 0 {
		return
	}
	for _, id := range target {
		p.holds[id] += n
	}
	p.leads[target[0]] += n
	p.shardsOf[groupOf(target)] += n
}

// apart reports whether the nodes differ, and are on as many machines as they can be.
func (p *plan) apart(target []NodeID) bool {
	machines := 0
	for i, id := range target {
		if slices.Contains(target[:i], id) {
			return false
		}
		if !slices.ContainsFunc(target[:i], func(other NodeID) bool { return p.nodes[other].Machine == p.nodes[id].Machine }) {
			machines++
		}
	}
	return machines >= min(len(target), p.machines)
}

// groups forms each group from the machines that have the most nodes left.
func (p *plan) groups() (groups [][]NodeID) {
	free := slices.Clone(p.open)
	left := map[string]int{}
	for _, id := range free {
		left[p.nodes[id].Machine]++
	}
	for len(free) > 0 {
		slices.SortStableFunc(free, func(a, b NodeID) int { return left[p.nodes[b].Machine] - left[p.nodes[a].Machine] })
		var members []NodeID
		for len(members) < Copies {
			i := slices.IndexFunc(free, func(id NodeID) bool { return p.apart(append(members, id)) })
			if i < 0 {
				break
			}
			members = append(members, free[i])
			left[p.nodes[free[i]].Machine]--
			free = slices.Delete(free, i, i+1)
		}
		if len(members) < Copies && len(groups) > 0 {
			break
		}
		groups = append(groups, members)
	}
	return groups
}

// repair gives a shard its full count of replicas, apart and on nodes that stay.
// A leaving node that nothing can replace keeps its place, unless it was given up.
func (p *plan) repair(shard int) {
	for _, id := range p.targets[shard] {
		rest := slices.DeleteFunc(slices.Clone(p.targets[shard]), func(other NodeID) bool { return other == id })
		if !p.nodes[id].leaving() && p.apart(p.targets[shard]) {
			continue
		}
		if target := p.withBest(rest); target != nil {
			p.set(shard, target)
		} else if p.nodes[id].GivenUp && len(rest) > 0 {
			p.set(shard, rest)
		}
	}
	for len(p.targets[shard]) < Copies {
		target := p.withBest(p.targets[shard])
		if target == nil {
			return
		}
		p.set(shard, target)
	}
}

// withBest adds the least loaded node that fits, so that a lost node's shards are
// rebuilt on many nodes at once. It returns nil if none fits.
func (p *plan) withBest(rest []NodeID) (best []NodeID) {
	for _, id := range p.open {
		if best != nil && p.holds[id] >= p.holds[best[len(rest)]] {
			continue
		}
		if target := append(slices.Clone(rest), id); p.apart(target) {
			best = target
		}
	}
	return best
}

// evenReplicas fills the emptiest node, one replica at a time.
func (p *plan) evenReplicas() {
	takers := slices.Clone(p.open)
	for moves := 0; moves < movesPerPlan && len(takers) > 0; {
		taker := slices.MinFunc(takers, func(a, b NodeID) int { return p.holds[a] - p.holds[b] })
		if !slices.ContainsFunc(p.open, func(id NodeID) bool { return p.holds[id] > p.holds[taker]+1 }) {
			return
		}
		if p.moveOneTo(taker) {
			moves++
		} else {
			// What stopped it was its machine, which the others there share.
			takers = slices.DeleteFunc(takers, func(id NodeID) bool { return p.nodes[id].Machine == p.nodes[taker].Machine })
		}
	}
}

// moveOneTo takes a replica from the fullest node. Among equals it prefers the move
// that gives an existing group, and then the one that breaks up the rarest. So three
// new nodes end as a new group, and a node that returns gets its old group back.
func (p *plan) moveOneTo(taker NodeID) bool {
	var best struct {
		shard  int
		target []NodeID
		score  [3]int
	}
	least := p.holds[taker] + 2
	for shard, old := range p.targets {
		for i, giver := range old {
			holds := p.holds[giver]
			if holds < max(least, best.score[0]) || !p.nodes[giver].Live {
				continue
			}
			target := slices.Clone(old)
			target[i] = taker
			score := [3]int{holds, p.shardsOf[groupOf(target)], -p.shardsOf[groupOf(old)]}
			if slices.Compare(score[:], best.score[:]) > 0 && p.apart(target) {
				best.shard, best.target, best.score = shard, target, score
			}
		}
	}
	if best.target != nil {
		p.set(best.shard, best.target)
	}
	return best.target != nil
}

// evenLeaders makes one pass, and reports whether it changed anything.
func (p *plan) evenLeaders() (changed bool) {
	for shard, old := range p.targets {
		able := slices.DeleteFunc(slices.Clone(old[1:]), func(id NodeID) bool { return !p.nodes[id].Open() })
		if len(able) == 0 {
			continue
		}
		next := slices.MinFunc(able, func(a, b NodeID) int { return cmp.Compare(p.leads[a], p.leads[b]) })
		if p.nodes[old[0]].leaving() || p.leads[old[0]] > p.leads[next]+1 {
			target := slices.Clone(old)
			target[0], target[slices.Index(old, next)] = next, old[0]
			p.set(shard, target)
			changed = true
		}
	}
	return changed
}
