package membership

import (
	"slices"

	"bulkhead/internal/cluster/placement"
)

// ID names a replica in Raft: its node, and the Version of the Config that added it.
// A node that leaves a group and comes back is therefore a new member.
type ID uint64

// NewID names the replica that the given version adds on a node.
func NewID(node placement.NodeID, version uint64) ID { return ID(version<<32 | uint64(node)) }

// Node is where the replica lives.
func (id ID) Node() placement.NodeID { return placement.NodeID(id) }

// Added is the version that made the replica a member.
func (id ID) Added() uint64 { return uint64(id) >> 32 }

// Position is the end of a log.
type Position = placement.Position

// Birth is where every log starts. It is past index 0, so a replica with an
// empty disk never matches a leader's log, and is sent a snapshot.
var Birth = Position{Term: 1, Index: 1}

// Config is a group's members. It is never modified.
type Config struct {
	// Version rises with each change.
	Version  uint64
	Voters   []ID
	Learners []ID
	// Joining and Leaving are set while one voter takes another's place. Both are among the
	// Voters, and a majority is then needed both without the one and without the other.
	Joining ID `cbor:",omitempty"`
	Leaving ID `cbor:",omitempty"`
}

// Before and After are the voters on either side of a swap. They are the same if none is under way.
func (c Config) Before() []ID { return except(c.Voters, c.Joining) }
func (c Config) After() []ID  { return except(c.Voters, c.Leaving) }

func except(ids []ID, id ID) []ID {
	return slices.DeleteFunc(slices.Clone(ids), func(other ID) bool { return other == id })
}

// Members lists the voters, then the learners.
func (c Config) Members() []ID { return slices.Concat(c.Voters, c.Learners) }

// On returns the member on a node, or 0.
func (c Config) On(node placement.NodeID) ID {
	for _, id := range c.Members() {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// Majority reports whether most voters pass the test.
func (c Config) Majority(test func(ID) bool) bool {
	return c.mostBut(c.Joining, test) && (c.Leaving == 0 || c.mostBut(c.Leaving, test))
}

func (c Config) mostBut(absent ID, test func(ID) bool) bool {
	lead := 0
	for _, id := range c.Voters {
		switch {
		case id == absent:
		case test(id):
			lead++
		default:
			lead--
		}
	}
	return lead > 0
}

// Stranded reports whether so many voters were given up that the rest can never elect a leader.
func (c Config) Stranded(nodes map[placement.NodeID]placement.Node) bool {
	return len(c.Voters) > 0 && !c.Majority(func(id ID) bool { return !nodes[id.Node()].GivenUp })
}

// Nodes maps replicas to their nodes.
func Nodes(ids []ID) []placement.NodeID {
	nodes := make([]placement.NodeID, len(ids))
	for i, id := range ids {
		nodes[i] = id.Node()
	}
	return nodes
}

// without is the next version, less one member.
func (c Config) without(id ID) Config {
	return Config{Version: c.Version + 1, Voters: except(c.Voters, id), Learners: except(c.Learners, id)}
}
