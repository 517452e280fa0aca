package fence

import (
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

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

// furthestReached returns, by shard, a position that covers all that any node has recorded, or told a meta.
func furthestReached(tx *kv.Tx, told placement.Positions) placement.Positions {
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

// stagedSliceKey has the same for the last slice that an index build has committed.
func stagedSliceKey(id schema.TableID) string { return stagedKey(id) + "/slice" }

// noteStagedLoad keeps the records of the loads that were published beside a sharer, since a shard may have logged
// those after it.
func noteStagedLoad(tx *kv.Tx, job Job, shards placement.ShardSet) {
	if len(shards) == 0 {
		return
	}
	prefix := stagedKey(job.Table) + "/load/"
	kept := map[string]bool{}
	for _, earlier := range tx.Peek(prefix) {
		if kept[earlier.Key] = earlier.Revision >= job.StagedVersion().Revision(); !kept[earlier.Key] {
			tx.Delete(earlier.Key)
		}
	}
	// The keys are used again, since a read of the prefix steps over each one that was deleted in the last minutes.
	slot := 0
	for kept[prefix+kv.Number(slot)] {
		slot++
	}
	tx.Delete(stagedKey(job.Table)) // as 0.5.0 wrote it
	noteStaged(tx, prefix+kv.Number(slot), job, shards)
}

// Load is the job's, as the shards know it.
func (j Job) Load() placement.Load {
	return placement.Load{Table: j.Table, Version: j.StagedVersion(), Shared: j.Shared}
}

// noteStaged is part of a publication, and of a slice's commit.
func noteStaged(tx *kv.Tx, key string, job Job, shards placement.ShardSet) {
	if len(shards) > 0 {
		tx.Put(key, placement.StagedLoad{Load: job.Load(), Shards: shards})
	}
}

// ReadEvidence returns the evidence, with the positions of the given nodes.
func ReadEvidence(tx *kv.Tx, givenUp []placement.NodeID) placement.Evidence {
	e := placement.Evidence{
		Published: kv.List[placement.StagedLoad](tx, stagedPrefix), Accepted: ReadLosses(tx).Shards,
		GivenUp: map[placement.NodeID]placement.NodeRecord{},
	}
	for _, node := range givenUp {
		e.GivenUp[node] = placement.NodeRecord{Reached: Reached(tx, node), Cutoffs: topology.Cutoffs(tx, node)}
	}
	return e
}
