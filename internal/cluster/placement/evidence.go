package placement

import (
	"slices"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Evidence is what the catalog knows that the shards once held. Replicas that restart together compare their disks
// with it, since nothing else can tell them that all of those are old.
type Evidence struct {
	// Published has each table's last load that brought files.
	Published []StagedLoad
	// GivenUp has the last records of the nodes that were given up.
	GivenUp map[NodeID]NodeRecord
	// Told is what the metas have heard of the last commits.
	Told Positions
	// Accepted has the last loss that the operator accepted on each shard.
	Accepted map[int]Acceptance
}

// NodeRecord is what a node has told the catalog of its replicas.
type NodeRecord struct {
	// Reached is how far it held each shard's committed log.
	Reached map[int]Position
	Cutoffs Cutoffs
}

// Load names an import or an index build, as the shards know it.
type Load struct {
	Table   schema.TableID
	Version mvcc.Timestamp
	// Shared marks a load that may have been prepared and linked in any order with others.
	Shared bool `cbor:",omitempty"`
}

// StagedLoad is a load, and the shards that had logged files of it before it was published.
type StagedLoad struct {
	Load   Load
	Shards ShardSet
}

// LoadsOn lists the published loads that a shard must have.
func (e Evidence) LoadsOn(shard int) (loads []Load) {
	for _, staged := range e.Published {
		if staged.Shards.Has(shard) {
			loads = append(loads, staged.Load)
		}
	}
	return loads
}

// ShardSet has a bit for each shard.
type ShardSet []byte

// Add puts a shard into the set.
func (s *ShardSet) Add(shard int) {
	for len(*s) <= shard/8 {
		*s = append(*s, 0)
	}
	(*s)[shard/8] |= 1 << (shard % 8)
}

// AddAll puts another set's shards into the set.
func (s *ShardSet) AddAll(other ShardSet) {
	*s = append(*s, make(ShardSet, max(len(other)-len(*s), 0))...)
	for i, bits := range other {
		(*s)[i] |= bits
	}
}

// Has reports whether a shard is in the set.
func (s ShardSet) Has(shard int) bool { return shard/8 < len(s) && s[shard/8]&(1<<(shard%8)) != 0 }

// Acceptance lets a shard go on without data that it had confirmed. It describes the shard at that moment,
// so that it excuses no later loss. The zero Acceptance excuses nothing.
type Acceptance struct {
	// At is later than the version of every load that had been published.
	At mvcc.Timestamp
	// Reached is at or past every position that a node had recorded.
	Reached Position
	// ConfIndex is that of the shard's members.
	ConfIndex uint64
}

// Abandoned reports whether all of the shard's replicas were given up.
func (s Shard) Abandoned(nodes map[NodeID]Node) bool {
	return len(s.Replicas) > 0 && !slices.ContainsFunc(s.Replicas, func(id NodeID) bool { return !nodes[id].GivenUp })
}
