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

// diversity ranks how far apart a shard's replicas are: by their zones first, and then by their machines.
type diversity int

func diversityOf(zones, machines int) diversity { return diversity(zones*(Copies+1) + machines) }

// topology has the failure domains of a cluster's nodes.
type topology struct {
	domains map[NodeID]failureDomain
	// zones and machines count those with a node that stays. One that is down still counts,
	// because two replicas in another would be a majority that fails together.
	zones, machines int
}

// newTopology leaves out the nodes that have no zone while others have one, since nobody knows what they fail with.
// But if such a node has replicas already, or too few others remain, it ignores the zones instead. Otherwise the
// first node of a cluster to be restarted with a zone would get a replica of every shard.
func newTopology(nodes map[NodeID]Node, holds map[NodeID]int) topology {
	zoned, unzonedHolds := 0, 0
	for id, node := range nodes {
		if node.stays() && node.Zone == "" {
			unzonedHolds += holds[id]
		} else if node.stays() {
			zoned++
		}
	}
	useZones := zoned >= Copies && unzonedHolds == 0

	domains, zones, machines := map[NodeID]failureDomain{}, map[string]bool{}, map[failureDomain]bool{}
	for id, node := range nodes {
		domain := failureDomain{machine: node.Machine}
		if useZones {
			domain.zone = node.Zone
		}
		if useZones && node.Zone == "" {
			continue
		}
		domains[id] = domain
		if node.stays() {
			zones[domain.zone], machines[domain] = true, true
		}
	}
	return topology{domains, len(zones), len(machines)}
}

// has reports whether the node has a place in the topology, and so may be given replicas.
func (t topology) has(id NodeID) bool {
	_, known := t.domains[id]
	return known
}

// diversity is -1 if a node is in the target twice.
func (t topology) diversity(target []NodeID) diversity {
	zones, machines := 0, 0
	for i, id := range target {
		newZone, newMachine := 1, 1
		for _, earlier := range target[:i] {
			switch own, other := t.domains[id], t.domains[earlier]; {
			case id == earlier:
				return -1
			case own == other:
				newZone, newMachine = 0, 0
			case own.zone == other.zone:
				newZone = 0
			}
		}
		zones, machines = zones+newZone, machines+newMachine
	}
	return diversityOf(zones, machines)
}

// greatestDiversity is the most that so many replicas can have in this cluster.
func (t topology) greatestDiversity(replicas int) diversity {
	return diversityOf(min(replicas, t.zones), min(replicas, t.machines))
}

// spread reports whether the nodes differ, and are in as many zones and machines as they can be.
func (t topology) spread(target []NodeID) bool {
	return t.diversity(target) >= t.greatestDiversity(len(target))
}

// interchangeable reports whether two nodes lie in one failure domain that may hold only one replica of a shard.
func (t topology) interchangeable(a, b NodeID) bool {
	return t.domains[a] == t.domains[b] || t.zones >= Copies && t.domains[a].zone == t.domains[b].zone
}
