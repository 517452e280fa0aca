package placement

import (
	"maps"
	"slices"

	"bulkhead/internal/base/compat"
)

// NodeID names a node for good. Ids start at 1, and a node keeps its id across restarts.
type NodeID uint32

// Node is a member that holds replicas.
type Node struct {
	ID      NodeID
	Name    string
	Addr    string // for other members
	SQLAddr string
	// Zone and Machine are the operator's labels for what fails together. Zone may be empty.
	Zone    string `cbor:",omitempty"`
	Machine string
	// BootID and Affinity say which kernel and which of its processors the node runs on: see Host and CPUSet.
	BootID   string `cbor:",omitempty"`
	Affinity string `cbor:",omitempty"`
	Cores    int
	Memory   int64
	// Processors are its whole computer's, of which it uses Cores. It is 0 if unknown, as before 0.3.0.
	Processors int

	// Newest is the latest cluster version that its binary knows. It is 0 before 0.6.0.
	Newest compat.Version `cbor:",omitempty"`

	// Incarnation is drawn anew each time that the node's process starts.
	Incarnation uint64
	// Starts counts the processes that have had the name, and so says which of two has replaced the other.
	Starts uint64
	// Live says that the node holds its lease. It is a hint, and never makes anything safe.
	Live bool
	// Slow says that it answers far later than the others, so they do what they can in its place. It is a hint too.
	Slow bool `cbor:",omitempty"`
	// Crowded says that ticks keep waiting for it, so others lead its shards. It works on, and this too is only a hint.
	Crowded bool `cbor:",omitempty" since:"8"`
	// CrowdedAt is the Unix time of that mark, by its loader's clock.
	CrowdedAt int64 `cbor:",omitempty" since:"8"`
	// Overtaxed marks a node that has been far behind for so long that its replicas move to others.
	Overtaxed bool `cbor:",omitempty" since:"8"`
	// Away marks a node that has had no lease for so long that its replicas are rebuilt elsewhere.
	Away bool
	// Share limits its replicas once its disk fills.
	Share Share `cbor:",omitempty"`
	// Intake is the lower limit up to which it is given more.
	Intake Share `cbor:",omitempty"`
	// Draining and GivenUp are the operator's words. Nobody waits for a node that was given up.
	Draining bool
	GivenUp  bool
}

// Prompt reports whether the node is live and not slow.
func (n Node) Prompt() bool { return n.Live && !n.Slow }

// Shard is one Raft group's place.
type Shard struct {
	_ struct{} `cbor:",toarray"`
	// Replicas are the members as the group's leader last recorded them.
	Replicas []NodeID
	// Target are the members that meta wants. The first should lead.
	Target []NodeID
	// Born is set once the group has been bootstrapped, and never cleared.
	Born bool
	// ConfIndex is the Raft index at which Replicas took effect, so that a late record is ignored.
	ConfIndex uint64
}

// Map is the cluster's layout at one revision. It is never modified.
type Map struct {
	Revision int64
	// Version is the active cluster version.
	Version compat.Version
	Nodes   map[NodeID]Node
	// Shards is empty until the expected nodes have joined. After that it only grows.
	Shards []Shard
	Scale  Scale
}

// SortedNodes lists the nodes by id.
func (m *Map) SortedNodes() []Node {
	nodes := make([]Node, 0, len(m.Nodes))
	for _, id := range slices.Sorted(maps.Keys(m.Nodes)) {
		nodes = append(nodes, m.Nodes[id])
	}
	return nodes
}

// Named returns the node of that name, or the zero Node.
func (m *Map) Named(name string) Node {
	for _, node := range m.Nodes {
		if node.Name == name {
			return node
		}
	}
	return Node{}
}

// Addrs returns the addresses of the nodes that pass the test.
func (m *Map) Addrs(test func(Node) bool) map[NodeID]string {
	addrs := map[NodeID]string{}
	for id, node := range m.Nodes {
		if test(node) {
			addrs[id] = node.Addr
		}
	}
	return addrs
}

// Moving reports whether the shard's members are not yet the wanted ones.
func (s Shard) Moving() bool {
	return len(s.Replicas) != len(s.Target) ||
		slices.ContainsFunc(s.Target, func(id NodeID) bool { return !slices.Contains(s.Replicas, id) })
}

// Holders lists the nodes that have the shard, with the one that should lead it first.
func (s Shard) Holders() []NodeID {
	if len(s.Replicas) == 0 {
		return s.Target
	}
	nodes := slices.Sorted(slices.Values(s.Replicas))
	if i := slices.Index(nodes, s.Target[0]); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return nodes
}
