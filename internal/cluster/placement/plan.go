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
// their share: see seatLeftOver. At least one node must be Eligible.
//
// The result has a target for each shard, with its leader first. It depends only
// on the arguments, and Plan finds nothing to change in it.
func First(nodes map[NodeID]Node, shards int) [][]NodeID { return place(&Map{Nodes: nodes}, shards, 1) }

// Added is First for the shards that a map lacks of so many. It is nil until each can get all its replicas, since a
// smaller group would confirm writes on fewer disks than the others do.
func Added(old *Map, shards int) [][]NodeID { return place(old, shards, old.WantedCopies()) }

func place(old *Map, shards, leastCopies int) (targets [][]NodeID) {
	p := newPlan(old)
	groups := p.groups()
	if len(groups) == 0 || len(groups[0]) < leastCopies {
		return nil
	}
	for i := range shards - len(old.Shards) {
		group, turn := groups[i%len(groups)], i/len(groups)
		p.targets = append(p.targets, nil)
		p.set(i, slices.Concat(group[turn%len(group):], group[:turn%len(group)]))
	}
	p.seatLeftOver(groups)
	m := &Map{Nodes: old.Nodes, Shards: slices.Clone(old.Shards), Scale: old.Scale}
	for _, target := range p.targets {
		m.Shards = append(m.Shards, Shard{Target: target})
	}
	for changes := Plan(m); len(changes) > 0; changes = Plan(m) {
		for shard, target := range changes {
			m.Shards[shard].Target = target
		}
	}
	for _, shard := range m.Shards[len(old.Shards):] {
		targets = append(targets, shard.Target)
	}
	return targets
}

// Plan returns new targets, by shard, for those that should change. It changes nothing, and
// gives the same answer for the same map.
//
// It first brings every shard to Copies replicas in different zones and machines, as far as
// Eligible nodes allow. A leaving node that nothing can replace keeps its place, unless it
// was given up. It then balances replicas, by at most movesPerPlan moves, and leaders.
// So the caller stores the targets and calls it again, until the result is empty.
//
// It does all that for each size that the cluster has had, so that tables of every age are spread evenly.
func Plan(m *Map) map[int][]NodeID {
	p := newPlan(m)
	for _, size := range m.sizes() {
		p.fixed = len(p.targets)
		for i := p.fixed; i < size; i++ {
			p.targets = append(p.targets, nil)
			p.set(i, m.Shards[i].Target)
		}
		for i := p.fixed; i < size; i++ {
			p.recall(i, m.Shards[i].Replicas)
		}
		for i := p.fixed; i < size; i++ {
			p.repair(i)
		}
		p.balanceReplicas()
		for p.balanceLeaders() {
		}
	}
	changes := map[int][]NodeID{}
	for i, target := range p.targets {
		if !slices.Equal(target, m.Shards[i].Target) {
			changes[i] = target
		}
	}
	return changes
}

// SamePlan reports whether two maps agree in all that can give Plan more to do.
func SamePlan(a, b *Map) bool {
	return maps.Equal(a.Nodes, b.Nodes) && a.Copies() == b.Copies() &&
		slices.EqualFunc(a.Shards, b.Shards, func(a, b Shard) bool { return slices.Equal(a.Target, b.Target) })
}

// group is a shard's members in order of id.
type group [MostCopies]NodeID

func groupOf(target []NodeID) (g group) {
	copy(g[:], target)
	slices.Sort(g[:])
	return g
}

type plan struct {
	nodes          map[NodeID]Node
	copies, shards int
	// eligible are the nodes that can take a replica now, by id.
	eligible []NodeID
	topology

	// targets are those of the shards so far. The first so many are fixed, being those of an earlier size.
	targets      [][]NodeID
	fixed        int
	holds, leads map[NodeID]int
	shardsOf     map[group]int
}

func newPlan(m *Map) *plan {
	p := &plan{
		nodes: m.Nodes, copies: m.Copies(), shards: len(m.Shards), topology: newTopology(m),
		holds: map[NodeID]int{}, leads: map[NodeID]int{}, shardsOf: map[group]int{},
	}
	for _, id := range slices.Sorted(maps.Keys(m.Nodes)) {
		if m.Nodes[id].Eligible() && p.has(id) {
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
		for len(members) < p.copies {
			i := slices.IndexFunc(free, func(id NodeID) bool { return p.spread(append(members, id)) })
			if i < 0 {
				break
			}
			members = append(members, free[i])
			tally(free[i], -1)
			free = slices.Delete(free, i, i+1)
		}
		if len(members) < p.copies && len(groups) > 0 {
			break
		}
		groups = append(groups, members)
	}
	return groups
}

// repair gives a shard its count of replicas, apart and on nodes that stay.
// A leaving node that nothing can replace keeps its place, unless it was given up.
func (p *plan) repair(shard int) {
	for len(p.targets[shard]) > p.copies {
		p.set(shard, p.trim(p.targets[shard]))
	}
	for _, id := range p.targets[shard] {
		// A node that stays is replaced only for a gain. For one that leaves, it is enough to lose nothing.
		least := min(p.diversity(p.targets[shard]), p.greatest[len(p.targets[shard])])
		if !p.nodes[id].leaving() {
			if p.spread(p.targets[shard]) {
				continue
			}
			least++
		}
		rest := without(p.targets[shard], id)
		if target := p.addLeastLoaded(rest, least, !p.nodes[id].stays()); target != nil {
			p.set(shard, target)
		} else if p.nodes[id].GivenUp && len(rest) > 0 {
			p.set(shard, rest)
		}
	}
	for len(p.targets[shard]) < p.copies {
		target := p.addLeastLoaded(p.targets[shard], p.greatest[len(p.targets[shard])+1], true)
		if target == nil {
			return
		}
		p.set(shard, target)
	}
}

func without(target []NodeID, id NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(target), func(other NodeID) bool { return other == id })
}

// trim drops a replica that cannot stay, or else the fullest node's of those that leave the rest furthest apart.
func (p *plan) trim(target []NodeID) []NodeID {
	dispensable := func(id NodeID) []int {
		if !p.nodes[id].Eligible() {
			return []int{1}
		}
		return []int{0, int(p.diversity(without(target, id))), p.holds[id]}
	}
	return without(target, slices.MaxFunc(target, func(a, b NodeID) int {
		return slices.Compare(dispensable(a), dispensable(b))
	}))
}

// addLeastLoaded adds the least loaded of the nodes that are furthest from the rest, so that a lost node's shards
// are rebuilt on many nodes at once. It returns nil if no node gives the least diversity that is asked for.
// An Overtaxed node is taken only if no other will do, since a slow replica is better than none. For a node without
// room the replica must also be needed for good.
func (p *plan) addLeastLoaded(rest []NodeID, least diversity, needed bool) []NodeID {
	if best := p.addAmong(rest, least, p.takesCopy); best != nil {
		return best
	}
	if best := p.addAmong(rest, least, p.fitsCopy); best != nil || !needed {
		return best
	}
	return p.addAmong(rest, least, func(NodeID) bool { return true })
}

func (p *plan) addAmong(rest []NodeID, least diversity, able func(NodeID) bool) (best []NodeID) {
	greatest := p.greatest[len(rest)+1]
	for _, id := range p.eligible {
		lighter := best == nil || p.holds[id] < p.holds[best[len(rest)]]
		if !lighter && least == greatest || !able(id) {
			continue
		}
		target := append(slices.Clone(rest), id)
		if got := min(p.diversity(target), greatest); got > least || got == least && lighter {
			best, least = target, got
		}
	}
	return best
}

// load is a node's replicas. One that has too many for its disk counts as fuller than any other.
func (p *plan) load(id NodeID) int {
	if p.room(id) < 0 {
		return p.holds[id] + p.shards + 1
	}
	return p.holds[id]
}

// balanceReplicas fills the emptiest node that has room, one replica at a time.
func (p *plan) balanceReplicas() {
	receivers := slices.Clone(p.eligible)
	for moves := 0; moves < movesPerPlan; {
		if receivers = slices.DeleteFunc(receivers, func(id NodeID) bool { return !p.takesCopy(id) }); len(receivers) == 0 {
			return
		}
		receiver := slices.MinFunc(receivers, func(a, b NodeID) int { return p.holds[a] - p.holds[b] })
		loads := map[NodeID]int{}
		for id, node := range p.nodes {
			if node.Live && p.load(id) > p.holds[receiver]+1 {
				loads[id] = p.load(id)
			}
		}
		if len(loads) == 0 {
			return
		}
		if p.moveOneTo(receiver, loads) {
			moves++
		} else {
			// What stopped it was its zone or machine, which the others there share.
			receivers = slices.DeleteFunc(receivers, func(id NodeID) bool { return p.interchangeable(id, receiver, p.copies) })
		}
	}
}

// moveOneTo takes a replica from the fullest donor. Among equals it prefers the move
// that gives an existing group, and then the one that breaks up the rarest. So three
// new nodes end as a new group, and a node that returns gets its old group back.
func (p *plan) moveOneTo(receiver NodeID, donors map[NodeID]int) bool {
	var best struct {
		shard  int
		target []NodeID
		score  [3]int
	}
	for shard := p.fixed; shard < len(p.targets); shard++ {
		old := p.targets[shard]
		for i, donor := range old {
			load := donors[donor]
			if load < max(1, best.score[0]) {
				continue
			}
			target := slices.Clone(old)
			target[i] = receiver
			score := [3]int{load, p.shardsOf[groupOf(target)], -p.shardsOf[groupOf(old)]}
			if slices.Compare(score[:], best.score[:]) > 0 && p.spread(target) && p.allLive(old) {
				best.shard, best.target, best.score = shard, target, score
			}
		}
	}
	if best.target != nil {
		p.set(best.shard, best.target)
	}
	return best.target != nil
}

// allLive is false for a shard that is a replica short already, which is not moved for balance.
func (p *plan) allLive(target []NodeID) bool {
	return !slices.ContainsFunc(target, func(id NodeID) bool { return !p.nodes[id].Live })
}

// balanceLeaders makes one pass, and reports whether it changed anything.
func (p *plan) balanceLeaders() (changed bool) {
	for shard := p.fixed; shard < len(p.targets); shard++ {
		old := p.targets[shard]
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
