package topology

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// Shards are never split. A cluster grows by empty ones, which are first added to the map, and then opened to new
// tables.

const ScaleKey = "w/scale"

func readScale(tx *kv.Tx) (scale placement.Scale) {
	tx.Get(ScaleKey, &scale)
	return scale
}

// ShardsForNewTables is how many a new table gets.
func ShardsForNewTables(tx *kv.Tx) int {
	if sizes := readScale(tx).Sizes; len(sizes) > 0 {
		return sizes[len(sizes)-1]
	}
	return FirstShards(tx)
}

// SetCopies asks for so many replicas of every shard.
func SetCopies(tx *kv.Tx, copies int) error {
	nodes := kv.List[placement.Node](tx, NodePrefix)
	staying := len(slices.DeleteFunc(nodes, func(n placement.Node) bool { return n.Draining || n.GivenUp }))
	switch {
	case copies != placement.DefaultCopies && copies != placement.MostCopies:
		return fault.New(fault.BadInput, "a shard has %d or %d replicas, not %d",
			placement.DefaultCopies, placement.MostCopies, copies)
	case copies > max(staying, placement.DefaultCopies):
		return fault.New(fault.BadInput, "%d replicas need as many nodes, and the cluster has %d: add nodes first",
			copies, staying)
	}
	scale := readScale(tx)
	scale.Copies = copies
	tx.Put(ScaleKey, scale)
	return nil
}

// WantShards asks for so many shards in all.
func WantShards(tx *kv.Tx, shards int) error {
	scale, open := readScale(tx), ShardsForNewTables(tx)
	if has := max(open, scale.Wanted); shards < has {
		return fault.New(fault.BadInput, "the cluster has %d shards, and their number can only rise", has)
	}
	if scale.Wanted = shards; len(scale.Sizes) == 0 {
		scale.Sizes = []int{open}
	}
	tx.Put(ScaleKey, scale)
	return nil
}

// AddShards appends shards from a number on, unless the map has gone past it.
func AddShards(tx *kv.Tx, first int, targets [][]placement.NodeID) {
	if tx.Get(shardKey(first), nil) {
		return
	}
	for i, target := range targets {
		tx.Put(shardKey(first+i), placement.Shard{Target: target})
	}
}

// OpenShards gives new tables so many shards. Those must have been born.
func OpenShards(tx *kv.Tx, shards int) {
	if scale := readScale(tx); shards > ShardsForNewTables(tx) {
		scale.Sizes = append(scale.Sizes, shards)
		tx.Put(ScaleKey, scale)
	}
}

// FirstShards is the number of shards that the cluster began with, or 0 until it has its nodes.
// A table whose record names no number, as none did until 0.5.0, lies on these.
func FirstShards(tx *kv.Tx) (shards int) {
	tx.Get(shardCountKey, &shards)
	return shards
}
