// Package health tells an operator how the cluster is, and whether the next member may be restarted.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// Report is the cluster at one moment. It is what `bulkhead status --json` prints.
type Report struct {
	// Serving says that every shard has a majority, and Healthy that nothing at all is wrong.
	Serving bool `json:"serving"`
	Healthy bool `json:"healthy"`
	// SafeToRestart says that no member is down, catching up or stalled, so one may go. Unsafe says why not.
	SafeToRestart bool         `json:"safe_to_restart"`
	Unsafe        string       `json:"unsafe,omitempty"`
	Problems      []string     `json:"problems"`
	Metas         []Meta       `json:"metas"`
	Nodes         []Node       `json:"nodes"`
	Shards        []ShardState `json:"shards"` // by shard number
	Fences        []Fence      `json:"fences"`
}

// Meta is one member of the catalog.
type Meta struct {
	Addr    string      `json:"addr"`
	Name    string      `json:"name"`
	State   MemberState `json:"state"`
	Elected bool        `json:"elected"`
}

// MemberState is a word for how a member is.
type MemberState string

const (
	Up         MemberState = "up"
	CatchingUp MemberState = "catching_up" // some of its replicas don't count yet
	Draining   MemberState = "draining"
	Drained    MemberState = "drained" // it holds nothing, and may be switched off
	Down       MemberState = "down"
	GivenUp    MemberState = "given_up"
)

// Node is one node.
type Node struct {
	Name     string      `json:"name"`
	Machine  string      `json:"machine"`
	SQLAddr  string      `json:"sql_addr"`
	State    MemberState `json:"state"`
	Replicas int         `json:"replicas"`
	Leads    int         `json:"leads"`
	DiskFree uint64      `json:"disk_free_bytes"`
	Version  string      `json:"version"`
}

// ShardState is a word for how a shard is.
type ShardState string

const (
	Whole       ShardState = "whole"
	Moving      ShardState = "moving"   // whole, and on its way to other nodes
	Degraded    ShardState = "degraded" // a replica is missing or catching up
	Unavailable ShardState = "unavailable"
)

// Fence is a table that is held or waited for.
type Fence struct {
	Table   string   `json:"table"`
	Holder  uint64   `json:"holder_job,omitempty"`
	Waiters []Waiter `json:"waiters"` // in the order that they will be served
}

// Waiter is a job or a schema change in a table's queue.
type Waiter struct {
	Job   uint64    `json:"job,omitempty"`
	What  string    `json:"what"`
	Since time.Time `json:"since"`
}

func (w Waiter) String() string {
	if w.Job != 0 {
		return fmt.Sprintf("job %d", w.Job)
	}
	return w.What
}

// Answer is what a node says of itself.
type Answer struct {
	Version  string
	DiskFree uint64
	Replicas []Replica
}

// Replica is a node's copy of a shard.
type Replica struct {
	Shard int
	// Counts says that it votes, and has caught up since its node started.
	Counts, Leads bool
	// Stalled says that it takes no new writes, for the reason in Problem.
	Stalled bool
	Problem string
}

const maxProblems = 20

// Assess compares what the shard map expects with what the nodes answered.
func Assess(m *placement.Map, metas []metarpc.Status, answers map[placement.NodeID]Answer) Report {
	r := Report{Metas: []Meta{}, Problems: []string{}, Fences: []Fence{}}
	r.assessMetas(metas)
	expected, counting := r.assessShards(m, answers)
	var details []string
	var stalled string
	for _, member := range m.SortedNodes() {
		answer, answered := answers[member.ID]
		node := Node{
			Name: member.Name, Machine: member.Machine, SQLAddr: member.SQLAddr,
			Replicas: expected[member.ID], DiskFree: answer.DiskFree, Version: answer.Version,
		}
		for _, replica := range answer.Replicas {
			if replica.Leads {
				node.Leads++
			}
			if replica.Problem != "" {
				detail := fmt.Sprintf("%s, shard %d: %s", node.Name, replica.Shard, replica.Problem)
				if details = append(details, detail); replica.Stalled {
					stalled = cmp.Or(stalled, detail)
				}
			}
		}
		switch {
		case member.GivenUp:
			node.State = GivenUp
		case member.Draining && node.Replicas == 0:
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
	if extra := len(r.Problems) - maxProblems; extra > 0 {
		r.Problems = append(r.Problems[:maxProblems], fmt.Sprintf("and %d more", extra))
	}
	r.Serving = len(r.Shards) > 0 && r.Count(Unavailable) == 0
	r.Unsafe = cmp.Or(metarpc.Unsafe(metas), m.Unsafe(func(id placement.NodeID) bool { return counting[id] == expected[id] }), stalled)
	r.SafeToRestart = r.Unsafe == ""
	r.Healthy = len(r.Problems) == 0
	return r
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
		meta := Meta{Name: status.Name, Addr: status.Addr, Elected: status.Elected, State: Up}
		switch {
		case status.Quorate:
		case status.Full:
			meta.State = Down
			r.Problems = append(r.Problems, "the disk of "+title("meta", meta.Name)+" is full")
		case status.Live:
			meta.State = CatchingUp
			r.Problems = append(r.Problems, title("meta", meta.Name)+" is waiting for the other metas, or catching up with them")
		case slices.ContainsFunc(metas, func(other metarpc.Status) bool { return slices.Contains(other.GivenUp, meta.Name) }):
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
	good := make([]int, len(m.Shards))
	for id, answer := range answers {
		for _, replica := range answer.Replicas {
			if replica.Counts && replica.Shard < len(m.Shards) && slices.Contains(m.Shards[replica.Shard].Replicas, id) {
				good[replica.Shard]++
				counting[id]++
			}
		}
	}
	for i, shard := range m.Shards {
		for _, id := range shard.Replicas {
			expected[id]++
		}
		// While a shard moves it may list an extra member, which is not yet part of its majority.
		copies := min(len(shard.Replicas), max(len(shard.Target), placement.Copies))
		state := Whole
		switch {
		case good[i] <= copies/2:
			state = Unavailable
		case good[i] < len(shard.Replicas) || good[i] < len(shard.Target):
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

// Count is the number of shards in a state.
func (r *Report) Count(state ShardState) (n int) {
	for _, s := range r.Shards {
		if s == state {
			n++
		}
	}
	return n
}
