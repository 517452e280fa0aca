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
// their share as added nodes do. At least one node must be Eligible.
//
// The result has a target for each shard, with its leader first. It depends only
// on the arguments, and Plan finds nothing to change in it.
func First(nodes map[NodeID]Node, shards int) [][]NodeID {
	p := newPlan(nodes, nil)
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

// Plan returns new targets, by shard, for those that should change. It reads only the
// map's nodes and targets, changes nothing, and gives the same answer for the same map.
//
// It first brings every shard to Copies replicas in different zones and machines, as far as
// Eligible nodes allow. A leaving node that nothing can replace keeps its place, unless it
// was given up. It then balances replicas, by at most movesPerPlan moves, and leaders.
// So the caller stores the targets and calls it again, until the result is empty.
func Plan(m *Map) map[int][]NodeID {
	p := newPlan(m.Nodes, m.Shards)
	for i := range p.targets {
		p.repair(i)
	}
	p.balanceReplicas()
	for p.balanceLeaders() {
	}
	changes := map[int][]NodeID{}
	for i, target := range p.targets {
		if !slices.Equal(target, m.Shards[i].Target) {
			changes[i] = target
		}
	}
	return changes
}

// SamePlan reports whether two maps agree in all that Plan reads.
func SamePlan(a, b *Map) bool {
	return maps.Equal(a.Nodes, b.Nodes) && slices.EqualFunc(a.Shards, b.Shards, func(a, b Shard) bool { return slices.Equal(a.Target, b.Target) })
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
	// eligible are the nodes that can take a replica now, by id.
	eligible []NodeID
	topology

	targets      [][]NodeID
	holds, leads map[NodeID]int
	shardsOf     map[group]int
}

func newPlan(nodes map[NodeID]Node, shards []Shard) *plan {
	p := &plan{
		nodes: nodes, targets: make([][]NodeID, len(shards)),
		holds: map[NodeID]int{}, leads: map[NodeID]int{}, shardsOf: map[group]int{},
	}
	for i, shard := range shards {
		p.set(i, shard.Target)
	}
	p.topology = newTopology(nodes, p.holds)
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		if nodes[id].Eligible() && p.has(id) {
			p.eligible = append(p.eligible, id)
		}
	}
	return p
}

// Eligible reports whether the node can be given replicas.
func (n Node) Eligible() bool { return n.Live && !n.leaving() }

func (n Node) leaving() bool { return n.Away || !n.stays() }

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

// groups forms each group from the zones and machines that have the most nodes left.
func (p *plan) groups() (groups [][]NodeID) {
	free := slices.Clone(p.eligible)
	inZone, onMachine := map[string]int{}, map[failureDomain]int{}
	tally := func(id NodeID, n int) {
		inZone[p.domains[id].zone] += n
		onMachine[p.domains[id]] += n
	}
	for _, id := range free {
		tally(id, 1)
	}
	for len(free) > 0 {
		slices.SortStableFunc(free, func(a, b NodeID) int {
			x, y := p.domains[a], p.domains[b]
			return cmp.Or(inZone[y.zone]-inZone[x.zone], onMachine[y]-onMachine[x])
		})
		var members []NodeID
		for len(members) < Copies {
			i := slices.IndexFunc(free, func(id NodeID) bool { return p.spread(append(members, id)) })
			if i < 0 {
				break
			}
			members = append(members, free[i])
			tally(free[i], -1)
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
		// A node that stays is replaced only for a gain. For one that leaves, it is enough to lose nothing.
		least := min(p.diversity(p.targets[shard]), p.greatestDiversity(len(p.targets[shard])))
		if !p.nodes[id].leaving() {
			if p.spread(p.targets[shard]) {
				continue
			}
			least++
		}
		if target := p.addLeastLoaded(rest, least); target != nil {
			p.set(shard, target)
		} else if p.nodes[id].GivenUp && len(rest) > 0 {
			p.set(shard, rest)
		}
	}
	for len(p.targets[shard]) < Copies {
		target := p.addLeastLoaded(p.targets[shard], p.greatestDiversity(len(p.targets[shard])+1))
		if target == nil {
			return
		}
		p.set(shard, target)
	}
}

// addLeastLoaded adds the least loaded of the nodes that are furthest from the rest, so that a lost node's shards
// are rebuilt on many nodes at once. It returns nil if no node gives the least diversity that is asked for.
func (p *plan) addLeastLoaded(rest []NodeID, least diversity) (best []NodeID) {
	greatest := p.greatestDiversity(len(rest) + 1)
	for _, id := range p.eligible {
		lighter := best == nil || p.holds[id] < p.holds[best[len(rest)]]
		if !lighter && least == greatest {
			continue
		}
		target := append(slices.Clone(rest), id)
		if got := min(p.diversity(target), greatest); got > least || got == least && lighter {
			best, least = target, got
		}
	}
	return best
}

// balanceReplicas fills the emptiest node, one replica at a time.
func (p *plan) balanceReplicas() {
	receivers := slices.Clone(p.eligible)
	for moves := 0; moves < movesPerPlan && len(receivers) > 0; {
		receiver := slices.MinFunc(receivers, func(a, b NodeID) int { return p.holds[a] - p.holds[b] })
		if !slices.ContainsFunc(p.eligible, func(id NodeID) bool { return p.holds[id] > p.holds[receiver]+1 }) {
			return
		}
		if p.moveOneTo(receiver) {
			moves++
		} else {
			// What stopped it was its zone or machine, which the others there share.
			receivers = slices.DeleteFunc(receivers, func(id NodeID) bool { return p.interchangeable(id, receiver) })
		}
	}
}

// moveOneTo takes a replica from the fullest node. Among equals it prefers the move
// that gives an existing group, and then the one that breaks up the rarest. So three
// new nodes end as a new group, and a node that returns gets its old group back.
func (p *plan) moveOneTo(receiver NodeID) bool {
	var best struct {
		shard  int
		target []NodeID
		score  [3]int
	}
	least := p.holds[receiver] + 2
	for shard, old := range p.targets {
		for i, donor := range old {
			holds := p.holds[donor]
			if holds < max(least, best.score[0]) || !p.nodes[donor].Live {
				continue
			}
			target := slices.Clone(old)
			target[i] = receiver
			score := [3]int{holds, p.shardsOf[groupOf(target)], -p.shardsOf[groupOf(old)]}
			if slices.Compare(score[:], best.score[:]) > 0 && p.spread(target) {
				best.shard, best.target, best.score = shard, target, score
			}
		}
	}
	if best.target != nil {
		p.set(best.shard, best.target)
	}
	return best.target != nil
}

// balanceLeaders makes one pass, and reports whether it changed anything.
func (p *plan) balanceLeaders() (changed bool) {
	for shard, old := range p.targets {
		able := slices.DeleteFunc(slices.Clone(old[1:]), func(id NodeID) bool { return !p.nodes[id].Eligible() })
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
