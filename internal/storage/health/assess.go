package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

const maxProblems = 20

// Assess compares what the shard map expects with what the nodes answered.
func Assess(m *placement.Map, metas []metarpc.Status, answers map[placement.NodeID]Answer) Report {
	r := Report{Metas: []Meta{}, Problems: []string{}, Fences: []Fence{}, Upgrade: m.Upgrade(metarpc.NewestVersions(metas))}
	r.assessLosses(m, answers)
	r.assessAwaited(m, answers)
	r.assessMetas(metas)
	full := r.assessCatalog(metas)
	expected, counting := r.assessShards(m, answers)
	r.assessRoom(m, answers)
	stalled := r.assessNodes(m, metas, answers, expected, counting)
	if extra := len(r.Problems) - maxProblems; extra > 0 {
		r.Problems = append(r.Problems[:maxProblems], fmt.Sprintf("and %d more", extra))
	}
	r.Serving = len(r.Shards) > 0 && r.Count(Unavailable) == 0
	r.Unsafe = cmp.Or(metarpc.Unsafe(metas), m.Unsafe(func(id placement.NodeID) bool { return counting[id] == expected[id] }), stalled, full)
	r.SafeToRestart = r.Unsafe == ""
	r.Healthy = len(r.Problems) == 0
	return r
}

// assessCatalog returns the problem of one that is full.
func (r *Report) assessCatalog(metas []metarpc.Status) (full string) {
	for _, meta := range metas {
		if meta.Elected {
			r.CatalogBytes, r.CatalogQuota = meta.CatalogBytes, meta.CatalogQuota
		}
		if meta.Crowding == nil {
			continue
		}
		if r.Problems = append(r.Problems, meta.Crowding.Problem); meta.Crowding.Full {
			full = meta.Crowding.Problem
		}
	}
	return full
}

func (r *Report) assessRoom(m *placement.Map, answers map[placement.NodeID]Answer) {
	for _, shard := range m.Shards {
		full := slices.DeleteFunc(slices.Clone(shard.Replicas), func(id placement.NodeID) bool { return !answers[id].NoRoomForJobs })
		if len(full) > 0 && 2*len(full) >= len(shard.Replicas) {
			r.Problems = append(r.Problems, "large imports fail for lack of room, as on the disk of "+title("node", m.Nodes[full[0]].Name))
			return
		}
	}
}

// assessNodes returns the problem of the first store, processor, link or replica that a restart could not rely on, if there is one.
func (r *Report) assessNodes(m *placement.Map, metas []metarpc.Status, answers map[placement.NodeID]Answer, expected, counting map[placement.NodeID]int) (stalled string) {
	var details []string
	if names := placement.WithoutZone(m.Nodes); len(names) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d of the nodes, such as %s, have no --zone though others do", len(names), names[0]))
	}
	for _, member := range m.SortedNodes() {
		answer, answered := answers[member.ID]
		node := Node{
			Name: member.Name, Zone: member.Zone, Machine: member.Machine, SQLAddr: member.SQLAddr,
			Replicas: expected[member.ID], DiskFree: answer.DiskFree, Version: answer.Version, RebuiltAt: answer.RebuiltAt,
			Scrub: answer.Scrub, Draining: member.Draining, SetAside: answer.SetAside,
		}
		if answer.Damage != "" {
			problem := title("node", node.Name) + " has " + answer.Damage
			r.Problems, stalled = append(r.Problems, problem), cmp.Or(stalled, problem)
		}
		if answer.Starved && node.Replicas > 0 {
			problem := title("node", node.Name) + " " + metarpc.Starved
			r.Problems, stalled = append(r.Problems, problem), cmp.Or(stalled, problem)
		}
		if member.Overtaxed && !member.Draining && !member.GivenUp { // the mark lasts for as long as the node is off
			r.Problems = append(r.Problems, title("node", node.Name)+" has not kept up with its replicas, so others take them if they can")
		}
		for _, id := range answer.Unreached {
			if _, up := answers[id]; up {
				problem := fmt.Sprintf("%s cannot reach %s", title("node", node.Name), title("node", m.Nodes[id].Name))
				r.Problems, stalled = append(r.Problems, problem), cmp.Or(stalled, problem)
			}
		}
		for _, meta := range metas {
			if answer.MissesMetas && meta.Quorate && !slices.Contains(answer.ReachedMetas, meta.Name) {
				problem := fmt.Sprintf("%s cannot reach %s", title("node", node.Name), title("meta", meta.Name))
				r.Problems, stalled = append(r.Problems, problem), cmp.Or(stalled, problem)
			}
		}
		if answered && !member.Live && !member.GivenUp {
			r.Problems = append(r.Problems, title("node", node.Name)+" has no lease")
		}
		for _, replica := range answer.Replicas {
			if replica.Leads {
				node.Leads++
			}
			if replica.Problem != "" && !replica.Lost {
				detail := fmt.Sprintf("%s, shard %d: %s", node.Name, replica.Shard, replica.Problem)
				if details = append(details, detail); replica.Stalled || replica.Counts {
					stalled = cmp.Or(stalled, detail)
				}
			}
			for _, id := range replica.Behind {
				if _, up := answers[id]; up {
					detail := fmt.Sprintf("%s, shard %d: it does not keep up with its leader", m.Nodes[id].Name, replica.Shard)
					details, stalled = append(details, detail), cmp.Or(stalled, detail)
				}
			}
		}
		switch {
		case member.GivenUp:
			node.State = GivenUp
		case member.Draining && node.Replicas == 0 && !receives(m, member.ID, answer) && !answer.HoldsFiles && (answered || !member.Live):
			node.State = Drained
		case !answered:
			node.State = Down
			r.Problems = append(r.Problems, title("node", node.Name)+" is down")
		case counting[member.ID] < node.Replicas:
			node.State = CatchingUp
			r.Problems = append(r.Problems, fmt.Sprintf("%s has %d replicas that are catching up", title("node", node.Name), node.Replicas-counting[member.ID]))
		case member.Draining:
			node.State = Draining
		default:
			node.State = Up
		}
		r.Nodes = append(r.Nodes, node)
	}
	// Shorter names first, so that node-2 comes before node-10.
	slices.SortFunc(r.Nodes, func(a, b Node) int { return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name)) })
	r.Problems = append(r.Problems, details...)
	return stalled
}

// receives reports whether a node is to get a replica, or has a vote that the map may not show yet.
func receives(m *placement.Map, id placement.NodeID, answer Answer) bool {
	return slices.ContainsFunc(m.Shards, func(s placement.Shard) bool { return slices.Contains(s.Target, id) }) ||
		slices.ContainsFunc(answer.Replicas, func(r Replica) bool { return r.Counts })
}

// title tells a meta from a node, which are both named after their host unless told otherwise.
func title(role, name string) string {
	if strings.Contains(name, role) {
		return name
	}
	return role + " " + name
}

func (r *Report) assessMetas(metas []metarpc.Status) {
	for _, status := range metas {
		meta := Meta{Name: status.Name, Addr: status.Addr, Elected: status.Elected, Version: status.Version, State: Up}
		switch {
		case status.Quorate:
			if status.Starved {
				r.Problems = append(r.Problems, title("meta", meta.Name)+" "+metarpc.Starved)
			}
			for _, other := range status.Unreached {
				r.Problems = append(r.Problems, title("meta", meta.Name)+" cannot reach "+title("meta", other))
			}
		case status.Full:
			meta.State = Down
			r.Problems = append(r.Problems, "the disk of "+title("meta", meta.Name)+" is full")
		case status.Foreign:
			meta.State = Down
			r.Problems = append(r.Problems, title("meta", meta.Name)+" "+metarpc.ForeignCopy)
		case status.Live:
			meta.State = CatchingUp
			r.Problems = append(r.Problems, title("meta", meta.Name)+" is waiting for the other metas, or catching up with them")
		case slices.Contains(metarpc.NewestRoster(metas).Added, meta.Name):
			meta.State = Added
			r.Problems = append(r.Problems, title("meta", meta.Name)+" was added, and does not run yet")
		case slices.Contains(metarpc.GivenUp(metas), meta.Name):
			meta.State = GivenUp
		default:
			meta.State = Down
			r.Problems = append(r.Problems, title("meta", meta.Name)+" is down")
		}
		r.Metas = append(r.Metas, meta)
	}
}

// assessShards returns how many replicas each node should have, and how many of those count.
func (r *Report) assessShards(m *placement.Map, answers map[placement.NodeID]Answer) (expected, counting map[placement.NodeID]int) {
	expected, counting = map[placement.NodeID]int{}, map[placement.NodeID]int{}
	good, voters := make([]int, len(m.Shards)), make([]int, len(m.Shards))
	for id, answer := range answers {
		for _, replica := range answer.Replicas {
			if replica.Counts && replica.Shard < len(m.Shards) && slices.Contains(m.Shards[replica.Shard].Replicas, id) {
				good[replica.Shard]++
				counting[id]++
				voters[replica.Shard] = max(voters[replica.Shard], replica.Voters)
			}
		}
	}
	wanted := m.WantedCopies()
	for i, shard := range m.Shards {
		for _, id := range shard.Replicas {
			expected[id]++
		}
		// While a shard moves it may list extra members, which are not yet part of its majority.
		copies := min(cmp.Or(voters[i], len(shard.Replicas)), max(len(shard.Target), placement.DefaultCopies))
		state := Whole
		switch {
		case good[i] <= copies/2 && i >= m.OpenShards(): // no table has it yet
			state = Moving
		case good[i] <= copies/2:
			state = Unavailable
		case good[i] < max(len(shard.Replicas), len(shard.Target), wanted):
			state = Degraded
		case shard.Moving():
			state = Moving
		}
		r.Shards = append(r.Shards, state)
	}
	if len(m.Shards) == 0 {
		r.Problems = append(r.Problems, "the shards will be placed once the expected nodes have joined")
	}
	if n := r.Count(Unavailable); n > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d shards have no majority", n))
	}
	if n := r.Count(Degraded); n > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%d shards lack a replica", n))
	}
	return expected, counting
}
