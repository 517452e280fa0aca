package schedule

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"bulkhead/internal/cluster/placement"
)

// Fleet chooses the nodes that work on one job. A machine with more nodes than processors works through only as many
// as it has processors: more would each run cold, and every pair of them would need a connection.
// It is for one goroutine at a time.
type Fleet struct {
	Backoffs
	// Coordinator is kept from work where that would make every other node wait for it.
	Coordinator placement.NodeID

	layout  *placement.Map
	members []member
	active  map[placement.NodeID]bool
	// incarnations are the processes that each node has been during the job.
	incarnations map[placement.NodeID][]uint64
	// barred have kept an input that no other host could fetch, so they count as no shard's host any more.
	barred []placement.NodeID
	// used has the nodes that have been given a unit.
	used sync.Map
	// origin is the fleet that it was forked from, or nil.
	origin *Fleet
}

// HasUsed reports whether the node has been given a unit. Any goroutine may call it.
func (f *Fleet) HasUsed(node placement.NodeID) bool {
	_, used := f.used.Load(node)
	return used
}

func (f *Fleet) use(node placement.NodeID) {
	f.used.Store(node, true)
	if f.origin != nil {
		f.origin.use(node)
	}
}

// Fork returns a copy for another goroutine of the same job. The nodes that it uses count as used by f too.
func (f *Fleet) Fork() *Fleet {
	fork := &Fleet{
		Backoffs: Backoffs{maps.Clone(f.of), maps.Clone(f.balked)}, Coordinator: f.Coordinator, origin: f,
		layout: f.layout, members: slices.Clone(f.members), active: f.active, barred: slices.Clone(f.barred),
		incarnations: map[placement.NodeID][]uint64{},
	}
	for node, seen := range f.incarnations {
		fork.incarnations[node] = slices.Clone(seen)
	}
	return fork
}

func (f *Fleet) bar(node placement.NodeID, now time.Time) {
	f.barred = append(f.barred, node)
	f.Suspend(node, now)
}

type member struct {
	Worker
	cores int
}

// Update follows the cluster's layout. A node that was active stays so while it lives.
func (f *Fleet) Update(layout *placement.Map, now time.Time) {
	if layout == f.layout {
		return
	}
	f.layout, f.members = layout, f.members[:0]
	was, covered := f.active, map[placement.NodeID]bool{}
	f.active = map[placement.NodeID]bool{}
	group := groups(layout)
	machines := f.machines(now)
	for machine, nodes := range machines {
		// Nodes of different groups hold the most shards between them, and so send the fewest copies.
		rank := func(n placement.Node) int {
			switch {
			case was[n.ID]:
				return 0
			case n.ID == f.Coordinator:
				return 3
			case covered[group[n.ID]]:
				return 2
			}
			return 1
		}
		slices.SortStableFunc(nodes, func(a, b placement.Node) int { return rank(a) - rank(b) })
		working := min(len(nodes), cmp.Or(nodes[0].Processors, len(nodes)))
		for i, n := range nodes {
			active := i < working && !f.reserved(machines, nodes)
			f.active[n.ID], covered[group[n.ID]] = active, covered[group[n.ID]] || active
			f.members = append(f.members, member{Worker{ID: n.ID, Machine: machine, Active: active, Slow: n.Slow}, max(n.Cores/working, 1)})
		}
	}
}

// Enlist is for a job so small that its coordinator can work too. It reports whether that was kept from it.
func (f *Fleet) Enlist(layout *placement.Map, now time.Time) bool {
	if f.active[f.Coordinator] || f.Coordinator == 0 {
		return false
	}
	f.active, f.Coordinator, f.layout = map[placement.NodeID]bool{f.Coordinator: true}, 0, nil
	f.Update(layout, now)
	return true
}

// machines lists the live nodes by the processors that they share.
func (f *Fleet) machines(now time.Time) (machines [][]placement.Node) {
	if f.incarnations == nil {
		f.incarnations = map[placement.NodeID][]uint64{}
	}
	found := map[placement.CPUSet]int{}
	for _, n := range f.layout.SortedNodes() {
		if seen := f.incarnations[n.ID]; !slices.Contains(seen, n.Incarnation) {
			if f.incarnations[n.ID] = append(seen, n.Incarnation); len(seen) >= 2 { // each restart loses all of its outputs
				f.Suspend(n.ID, now)
			}
		}
		if !n.Live {
			continue
		}
		i, ok := found[n.CPUSet()]
		if !ok {
			i, machines = len(machines), append(machines, nil)
			found[n.CPUSet()] = i
		}
		machines[i] = append(machines[i], n)
	}
	return machines
}

// reserved reports whether these are the nodes of the coordinator's machine, and it is only a sliver of the fleet.
func (f *Fleet) reserved(machines [][]placement.Node, nodes []placement.Node) bool {
	const sliver = 64
	if len(machines) <= placement.DefaultCopies || !slices.ContainsFunc(nodes, func(n placement.Node) bool { return n.ID == f.Coordinator }) {
		return false
	}
	total := 0
	for _, others := range machines {
		total += others[0].Cores
	}
	return sliver*nodes[0].Cores <= total
}

// groups names each node's usual fellow replicas by the least of them.
func groups(layout *placement.Map) map[placement.NodeID]placement.NodeID {
	group := map[placement.NodeID]placement.NodeID{}
	for _, shard := range layout.Shards {
		for _, id := range shard.Target {
			group[id] = slices.Min(shard.Target)
		}
	}
	return group
}

// Workers returns the live nodes, each with as many slots as its share of its machine's cores calls for.
func (f *Fleet) Workers(slots func(cores int) int) []Worker {
	workers := make([]Worker, len(f.members))
	for i, m := range f.members {
		workers[i] = m.Worker
		workers[i].Slots = slots(m.cores)
	}
	return workers
}

// Restarted lists the nodes that have restarted during the job.
func (f *Fleet) Restarted() (ids []placement.NodeID) {
	for id, seen := range f.incarnations {
		if len(seen) > 1 {
			ids = append(ids, id)
		}
	}
	return ids
}

// Active lists the nodes that take any kind of unit.
func (f *Fleet) Active() (ids []placement.NodeID) {
	for _, m := range f.working() {
		ids = append(ids, m.ID)
	}
	return ids
}

// working are the active members, without the slow ones unless that is all.
func (f *Fleet) working() []member {
	active := slices.DeleteFunc(slices.Clone(f.members), func(m member) bool { return !m.Active })
	if prompt := slices.DeleteFunc(slices.Clone(active), func(m member) bool { return m.Slow }); len(prompt) > 0 {
		return prompt
	}
	return active
}

// Owners deals the shards to the active nodes by their cores: to one that holds the shard as
// far as that goes, and the rest by groups of holders, so that a node sends its copies to few others.
func (f *Fleet) Owners() []placement.NodeID {
	owners, room, total := make([]placement.NodeID, len(f.layout.Shards)), map[placement.NodeID]int{}, 0
	active := f.working()
	for _, m := range active {
		total += m.cores
	}
	dealt, cores := 0, 0
	for _, m := range active {
		cores += m.cores
		room[m.ID] = (len(owners)*cores+total-1)/total - dealt
		dealt += room[m.ID]
	}
	for choice := range f.layout.Copies() {
		for id, shard := range f.layout.Shards {
			if hosts := shard.Holders(); owners[id] == 0 && choice < len(hosts) && room[hosts[choice]] > 0 {
				owners[id] = hosts[choice]
				room[hosts[choice]]--
			}
		}
	}
	var rest []int
	for id, owner := range owners {
		if owner == 0 && len(active) > 0 {
			rest = append(rest, id)
		}
	}
	slices.SortStableFunc(rest, func(a, b int) int {
		return cmp.Compare(slices.Min(f.layout.Shards[a].Target), slices.Min(f.layout.Shards[b].Target))
	})
	for _, id := range rest {
		for room[active[0].ID] == 0 {
			active = active[1:]
		}
		owners[id] = active[0].ID
		room[active[0].ID]--
	}
	return owners
}

// Hosted returns the unit of work that needs a shard's rows. An active holder owns it, if there is one.
func (f *Fleet) Hosted(shard int) Unit {
	u := Unit{shard: &shard, barred: f.barred}
	u.Hosts = u.hostsIn(f.layout.Shards)
	if i := slices.IndexFunc(u.Hosts, func(id placement.NodeID) bool { return f.active[id] && !f.layout.Nodes[id].Slow }); i >= 0 {
		u.Owner = u.Hosts[i]
	}
	return u
}

// LikelyLeader returns the first active holder of a shard, in the order in which they take its lead, or 0.
func (f *Fleet) LikelyLeader(shard int) placement.NodeID {
	place := f.layout.Shards[shard]
	for _, id := range place.Target {
		if f.active[id] && !f.layout.Nodes[id].Slow && slices.Contains(place.Holders(), id) {
			return id
		}
	}
	return 0
}
