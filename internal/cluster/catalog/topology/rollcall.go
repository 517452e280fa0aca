package topology

import (
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
)

const rollCallKey = "roll-call"

// Doubt is what the metas' marks say of the disk on which the catalog was founded.
type Doubt int

const (
	// Current has all that was confirmed, so no node is waited for.
	Current Doubt = iota
	// Unproven is any disk after a power cut. It needs the word of most replicas of every shard.
	Unproven
	// SetBack lacks something that was marked. It needs the word of every node.
	SetBack
)

// RollCall is what the nodes have said of the catalog. Only they can tell that it was founded on old disks.
type RollCall struct {
	// Accepted is the last era that most nodes have found to continue what they had seen.
	Accepted string `cbor:",omitempty"`
	// Deserted names the metas that were given up, and that no node can follow any more.
	Deserted []string `cbor:",omitempty"`
	// Forsaken says that most metas were left behind by a change of flags, and that nodes may still follow them.
	Forsaken bool `cbor:",omitempty"`
	// Doubt lasts from a founding until enough nodes have answered, or the operator has accepted the catalog.
	Doubt Doubt `cbor:",omitempty"`
	// Objections has, by node, a revision that it has seen and that the catalog lacks.
	Objections map[string]int64 `cbor:",omitempty"`
}

// ReadRollCall returns the record, which the caller may modify.
func ReadRollCall(tx *kv.Tx) RollCall {
	r := RollCall{Objections: map[string]int64{}}
	tx.Get(rollCallKey, &r)
	return r
}

// Store replaces the record.
func (r RollCall) Store(tx *kv.Tx) { tx.Put(rollCallKey, r) }

// Objection returns the revision by which a node that has seen so much stops the catalog, or 0. A node of an unknown
// era may itself have followed a wrong catalog, so it stops none that most nodes have accepted.
func (r RollCall) Objection(c Cluster, node string, seen Witness) int64 {
	ancestor := slices.ContainsFunc(c.Eras, func(era Era) bool { return era.ID == seen.Era })
	counts := ancestor || r.Objections[node] != 0 || !r.Accepts(c)
	if seen.Cluster != c.ID || c.Admit(seen) == nil || !counts {
		return 0
	}
	return seen.Revision
}

// Accepts reports whether most nodes have accepted the catalog's era. Nothing came before the first.
func (r RollCall) Accepts(c Cluster) bool { return len(c.Eras) == 1 || r.Accepted == c.Witness(0).Era }

// Check refuses a catalog to which a node objects.
func (r RollCall) Check() error {
	if len(r.Objections) == 0 {
		return nil
	}
	node := slices.Min(slices.Collect(maps.Keys(r.Objections)))
	return fault.New(fault.Corrupt, "the catalog is behind: it lacks revision %d, which %s has seen; "+
		"the metas were started from old copies of their disks", r.Objections[node], node)
}

// MayHaveRival reports whether those that were given up, of so many metas, could serve a catalog of their own.
func (r RollCall) MayHaveRival(metas int, givenUp []string) bool {
	unsure := len(slices.DeleteFunc(slices.Clone(givenUp), func(name string) bool { return slices.Contains(r.Deserted, name) }))
	return r.Forsaken || unsure > metas-len(givenUp)
}
