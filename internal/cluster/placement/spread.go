package placement

import "slices"

// failureDomain is what a node fails together with, by the operator's labels.
// A machine lies within its zone, so two zones may use the same rack names.
type failureDomain struct{ zone, machine string }

// SameZone reports whether the loss of one zone would take both nodes.
func (n Node) SameZone(other Node) bool { return n.Zone == other.Zone }

// SameMachine reports whether the loss of one machine would take both nodes.
func (n Node) SameMachine(other Node) bool { return n.SameZone(other) && n.Machine == other.Machine }

// stays reports whether the operator means the node to hold replicas, even if it is down now.
func (n Node) stays() bool { return !n.Draining && !n.GivenUp }

// WithoutZone names the nodes that have no zone, in a cluster where others have one.
func WithoutZone(nodes map[NodeID]Node) (names []string) {
	zoned := false
	for _, node := range nodes {
		zoned = zoned || node.stays() && node.Zone != ""
		if node.stays() && node.Zone == "" {
			names = append(names, node.Name)
		}
	}
	if !zoned {
		return nil
	}
	slices.Sort(names)
	return names
}

// diversity ranks how far apart a shard's replicas are: by the pairs of them in different zones, and then by those on
// different machines. Counting the zones would let three of five replicas share one.
type diversity int

// zonesApart outweighs all the pairs that a shard has.
const zonesApart = MostCopies * MostCopies

// topology has the failure domains of a cluster's nodes.
type topology struct {
	domains map[NodeID]failureDomain
	// zones counts those that stand.
	zones int
	// greatest is the most diversity that so many replicas can have on the machines that stand.
	greatest [MostCopies + 1]diversity
}

// newTopology leaves out the nodes that have no zone while others have one, since nobody knows what they fail with.
// But if such a node has replicas already, or too few others remain, it ignores the zones instead. Otherwise the
// first node of a cluster to be restarted with a zone would get a replica of every shard.
func newTopology(m *Map) topology {
	useZones, zoned := true, 0
	for _, node := range m.Nodes {
		if node.stays() && node.Zone != "" {
			zoned++
		}
	}
	for _, shard := range m.Shards {
		for _, id := range shard.Target {
			useZones = useZones && (m.Nodes[id].Zone != "" || !m.Nodes[id].stays())
		}
	}
	useZones = useZones && zoned >= DefaultCopies

	t := topology{domains: map[NodeID]failureDomain{}}
	for id, node := range m.Nodes {
		if !useZones {
			t.domains[id] = failureDomain{machine: node.Machine}
		} else if node.Zone != "" {
			t.domains[id] = failureDomain{node.Zone, node.Machine}
		}
	}
	standing, zones := t.standing(m), map[string]bool{}
	for _, id := range standing {
		zones[t.domains[id].zone] = true
	}
	t.zones = len(zones)
	var widest []NodeID
	for n := 1; n <= MostCopies; n++ {
		t.greatest[n] = t.greatest[n-1]
		if len(widest) < len(standing) {
			with := func(id NodeID) diversity { return t.diversity(append(widest, id)) }
			widest = append(widest, slices.MaxFunc(standing, func(a, b NodeID) int { return int(with(a) - with(b)) }))
			t.greatest[n] = t.diversity(widest)
		}
	}
	return t
}

// standing lists the nodes that stay, less the zones and machines that are lost: most of their nodes are Away.
// One that is only down still stands, because two replicas in another would be a majority that fails together.
func (t topology) standing(m *Map) (ids []NodeID) {
	presentInZone, presentOnMachine := map[string]int{}, map[failureDomain]int{}
	for _, node := range m.SortedNodes() {
		if domain, known := t.domains[node.ID]; known && node.stays() {
			vote := 1
			if node.Away {
				vote = -1
			} else {
				ids = append(ids, node.ID)
			}
			presentInZone[domain.zone] += vote
			presentOnMachine[domain] += vote
		}
	}
	return slices.DeleteFunc(ids, func(id NodeID) bool {
		domain := t.domains[id]
		return domain.zone != "" && presentInZone[domain.zone] < 0 || presentOnMachine[domain] < 0
	})
}

// has reports whether the node has a place in the topology, and so may be given replicas.
func (t topology) has(id NodeID) bool {
	_, known := t.domains[id]
	return known
}

// diversity is -1 if a node is in the target twice.
func (t topology) diversity(target []NodeID) (d diversity) {
	for i, id := range target {
		own := t.domains[id]
		for _, earlier := range target[:i] {
			switch other := t.domains[earlier]; {
			case id == earlier:
				return -1
			case own.zone != other.zone:
				d += zonesApart + 1
			case own != other:
				d++
			}
		}
	}
	return d
}

// spread reports whether the nodes differ, and are in as many zones and machines as they can be.
func (t topology) spread(target []NodeID) bool {
	return t.diversity(target) >= t.greatest[len(target)]
}

// interchangeable reports whether two nodes lie in one failure domain that may hold only one replica of a shard.
func (t topology) interchangeable(a, b NodeID, copies int) bool {
	return t.domains[a] == t.domains[b] || t.zones >= copies && t.domains[a].zone == t.domains[b].zone
}
