package placement

import (
	"cmp"
	"slices"
)

const (
	// DefaultCopies and MostCopies are the numbers of replicas that a shard can be asked to have.
	DefaultCopies, MostCopies = 3, 5
	// MostShards leaves the top of the shard id's two bytes to the store.
	MostShards = 0xFF00
)

// Scale is how many replicas and shards a cluster has been asked for since it was made.
type Scale struct {
	Copies int `cbor:",omitempty"`
	// Sizes are the shard counts that it has had, in order. Each table lies on the first so many shards, for one of them.
	// Shards beyond the last are being added, until there are Wanted.
	Sizes  []int `cbor:",omitempty"`
	Wanted int   `cbor:",omitempty"`
}

// Copies is how many replicas a shard has, where there are that many nodes.
func (m *Map) Copies() int { return cmp.Or(m.Scale.Copies, DefaultCopies) }

// OpenShards is how many shards a new table gets.
func (m *Map) OpenShards() int {
	if n := len(m.Scale.Sizes); n > 0 {
		return m.Scale.Sizes[n-1]
	}
	return len(m.Shards)
}

// sizes ends with the present number of shards.
func (m *Map) sizes() []int {
	return slices.Compact(append(slices.Clone(m.Scale.Sizes), len(m.Shards)))
}

// Outgrown returns the shard count that a cluster should be raised to, or 0. That is once it has more than doubled,
// and some nodes would build twice as much as others. It gets a new cluster's count, if that is half as many again.
func (m *Map) Outgrown(firstNodes int) int {
	nodes := slices.DeleteFunc(m.SortedNodes(), func(n Node) bool { return !n.Eligible() })
	shards := max(len(m.Shards), m.Scale.Wanted)
	wanted := min(DefaultShards(nodes), MostShards)
	if len(nodes) > 2*firstNodes && shards < 2*len(nodes) && 2*wanted >= 3*shards {
		return wanted
	}
	return 0
}
