// Package evidence has what the catalog knows of the data that the shards must hold: how far each node had reached,
// which shards have each table's last loads, and what is lost or in dispute. It does no I/O of its own.
package evidence

import (
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

const reachedPrefix = "reached/"

func reachedKey(id placement.NodeID) string { return reachedPrefix + kv.Number(id) }

func reachedTermsKey(id placement.NodeID) string { return reachedKey(id) + "/terms" }

// Reached returns, by shard, how far a node last said that it held the committed log. The first records had no terms.
func Reached(tx *kv.Tx, node placement.NodeID) map[int]placement.Position {
	var indexes, terms map[int]uint64
	tx.Get(reachedKey(node), &indexes)
	tx.Get(reachedTermsKey(node), &terms)
	positions := map[int]placement.Position{}
	for shard, index := range indexes {
		positions[shard] = placement.Position{Term: terms[shard], Index: index}
	}
	return positions
}

// RecordReached replaces those positions, unless a later process has taken the node's name.
func RecordReached(tx *kv.Tx, lease topology.Lease, positions map[int]placement.Position) {
	var node placement.Node
	if !tx.Get(topology.NodeKey(lease.Node), &node) || node.Incarnation != lease.Incarnation {
		return
	}
	indexes, terms := map[int]uint64{}, map[int]uint64{}
	for shard, position := range positions {
		indexes[shard], terms[shard] = position.Index, position.Term
	}
	tx.Put(reachedKey(lease.Node), indexes)
	tx.Put(reachedTermsKey(lease.Node), terms)
}

// RaiseReached adds what a node has found out at its start to its record, and returns the whole.
func RaiseReached(tx *kv.Tx, lease topology.Lease, found map[int]placement.Position) map[int]placement.Position {
	positions, raised := Reached(tx, lease.Node), false
	for shard, position := range found {
		if position != positions[shard] && position.Covers(positions[shard]) {
			positions[shard], raised = position, true
		}
	}
	if raised {
		RecordReached(tx, lease, positions)
	}
	return positions
}

// FurthestReached returns, by shard, a position that covers all that any node has recorded, or told a meta.
func FurthestReached(tx *kv.Tx, told placement.Positions) placement.Positions {
	furthest := placement.Positions{}
	furthest.RaiseAll(told)
	// The commit does not depend on these keys, or the other shards' records would keep it from ever succeeding.
	for _, entry := range tx.Peek(reachedPrefix) {
		var numbers map[int]uint64
		tx.Decode(entry, &numbers)
		for shard, n := range numbers {
			position := furthest[shard]
			if strings.HasSuffix(entry.Key, "/terms") {
				position.Term = max(position.Term, n)
			} else {
				position.Index = max(position.Index, n)
			}
			furthest[shard] = position
		}
	}
	return furthest
}

// stagedPrefix has each table's last published load, with the shards that have it. The positions above
// trail the logs by seconds, and these do not.
const stagedPrefix = "staged/"

func stagedKey(id schema.TableID) string { return stagedPrefix + kv.Number(id) }

// Staged returns those records, of all tables.
func Staged(tx *kv.Tx) []placement.StagedLoad { return kv.List[placement.StagedLoad](tx, stagedPrefix) }

// ForgetStaged deletes those of a table.
func ForgetStaged(tx *kv.Tx, id schema.TableID) { tx.DeletePrefix(stagedKey(id)) }

// NoteStagedSlice records the last slice that an index build has committed.
func NoteStagedSlice(tx *kv.Tx, slice placement.Load, shards placement.ShardSet) {
	noteStaged(tx, stagedKey(slice.Table)+"/slice", slice, shards)
}

// NoteStagedLoad keeps the records of the loads that were published beside a sharer, since a shard may have logged
// those after it.
func NoteStagedLoad(tx *kv.Tx, load placement.Load, shards placement.ShardSet) {
	if len(shards) == 0 {
		return
	}
	prefix := stagedKey(load.Table) + "/load/"
	kept := map[string]bool{}
	for _, earlier := range tx.Peek(prefix) {
		if kept[earlier.Key] = earlier.Revision >= load.Version.Revision(); !kept[earlier.Key] {
			tx.Delete(earlier.Key)
		}
	}
	// The keys are used again, since a read of the prefix steps over each one that was deleted in the last minutes.
	slot := 0
	for kept[prefix+kv.Number(slot)] {
		slot++
	}
	tx.Delete(stagedKey(load.Table)) // as 0.5.0 wrote it
	noteStaged(tx, prefix+kv.Number(slot), load, shards)
}

// noteStaged is part of a publication, and of a slice's commit.
func noteStaged(tx *kv.Tx, key string, load placement.Load, shards placement.ShardSet) {
	if len(shards) > 0 {
		tx.Put(key, placement.StagedLoad{Load: load, Shards: shards})
	}
}

// Read returns the evidence, with the positions of the given nodes.
func Read(tx *kv.Tx, givenUp []placement.NodeID) placement.Evidence {
	e := placement.Evidence{
		Published: Staged(tx), Accepted: ReadLosses(tx).Shards,
		GivenUp: map[placement.NodeID]placement.NodeRecord{},
	}
	for _, node := range givenUp {
		e.GivenUp[node] = placement.NodeRecord{Reached: Reached(tx, node), Cutoffs: topology.Cutoffs(tx, node)}
	}
	return e
}
