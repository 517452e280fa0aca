package topology

import (
	"cmp"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// Join records the nodes as live, and returns their ids. A name keeps its id and
// the operator's marks. A node that was given up gets id 0, as does a process that another has overtaken.
func Join(tx *kv.Tx, joining []placement.Node) []placement.NodeID {
	byName := map[string]placement.Node{}
	for _, node := range kv.List[placement.Node](tx, NodePrefix) {
		byName[node.Name] = node
	}
	ids := make([]placement.NodeID, len(joining))
	for i, node := range joining {
		old, known := byName[node.Name]
		if old.GivenUp || old.Starts != 0 && node.Starts <= old.Starts && node.Incarnation != old.Incarnation {
			continue
		}
		if !known {
			old.ID = placement.NodeID(len(byName) + 1) // no record is ever deleted
		}
		node.ID, node.Live, node.Away, node.Draining, node.GivenUp = old.ID, true, false, old.Draining, false
		node.Share, node.Intake = old.Share, old.Intake
		byName[node.Name], ids[i] = node, node.ID
		if node != old {
			tx.Put(NodeKey(node.ID), node)
		}
	}
	return ids
}

// ChangeNodes edits every node's record, and stores and returns those that differ afterwards.
func ChangeNodes(tx *kv.Tx, edit func(*placement.Node)) (changed []placement.Node) {
	for _, old := range kv.List[placement.Node](tx, NodePrefix) {
		node := old
		if edit(&node); node != old {
			tx.Put(NodeKey(node.ID), node)
			changed = append(changed, node)
		}
	}
	return changed
}

// Retire marks a node by name as draining or given up. It refuses to leave a cluster
// with fewer nodes than replicas by draining, or with none at all.
func Retire(tx *kv.Tx, name string, mark func(*placement.Node)) error {
	nodes := kv.List[placement.Node](tx, NodePrefix)
	i := slices.IndexFunc(nodes, func(n placement.Node) bool { return n.Name == name })
	if i < 0 {
		return fault.New(fault.NotFound, "there is no node named '%s'", name)
	}
	old := nodes[i]
	mark(&nodes[i])
	node := nodes[i]
	members := slices.DeleteFunc(nodes, func(n placement.Node) bool { return n.GivenUp })
	needed := min(cmp.Or(readScale(tx).Copies, placement.DefaultCopies), len(members))
	switch staying := len(slices.DeleteFunc(members, func(n placement.Node) bool { return n.Draining })); {
	case node.GivenUp && node.Live:
		return fault.New(fault.Conflict, "node '%s' still holds its lease, which lapses within 10 s of the process stopping", name)
	case node.GivenUp && staying == 0:
		return fault.New(fault.BadInput, "node '%s' is the last one: add another first", name)
	case node.Draining && !node.GivenUp && staying < needed:
		return fault.New(fault.BadInput, "draining '%s' would leave %d nodes for %d replicas: add a node first", name, staying, needed)
	case node != old:
		tx.Put(NodeKey(node.ID), node)
	}
	return nil
}

// CreateShards stores the first shard map, unless there is one.
func CreateShards(tx *kv.Tx, targets [][]placement.NodeID) {
	if tx.Get(shardCountKey, nil) {
		return
	}
	tx.Put(shardCountKey, len(targets))
	AddShards(tx, 0, targets)
}

// SetTarget records where meta wants a shard. It drops a target that adds a node
// which has been drained since the plan was made, and may be switched off already.
func SetTarget(tx *kv.Tx, shard int, target []placement.NodeID) error {
	return ChangeShard(tx, shard, func(s *placement.Shard) (bool, error) {
		for _, id := range target {
			var node placement.Node
			if !slices.Contains(s.Target, id) && tx.Get(NodeKey(id), &node) && node.Draining {
				return false, nil
			}
		}
		news := !slices.Equal(s.Target, target)
		s.Target = target
		return news, nil
	})
}

// MarkBorn notes that the shards have been bootstrapped on their targets. It leaves alone those that are born.
func MarkBorn(tx *kv.Tx, shards []int) {
	named := map[string]bool{}
	for _, shard := range shards {
		named[shardKey(shard)] = true
	}
	for _, entry := range tx.Scan(ShardPrefix) {
		if !named[entry.Key] {
			continue
		}
		var s placement.Shard
		if tx.Decode(entry, &s); !s.Born {
			s.Born, s.Replicas = true, s.Target
			tx.Put(entry.Key, s)
		}
	}
}

// RecordReplicas stores a shard's members, unless later ones are stored.
func RecordReplicas(tx *kv.Tx, shard int, replicas []placement.NodeID, confIndex uint64) error {
	return ChangeShard(tx, shard, func(s *placement.Shard) (bool, error) {
		news := confIndex > s.ConfIndex || confIndex == s.ConfIndex && !slices.Equal(replicas, s.Replicas)
		s.Replicas, s.ConfIndex = replicas, confIndex
		return news, nil
	})
}

func ChangeShard(tx *kv.Tx, shard int, edit func(*placement.Shard) (store bool, err error)) error {
	var s placement.Shard
	if !tx.Get(shardKey(shard), &s) {
		return fault.New(fault.NotFound, "there is no shard %d", shard)
	}
	store, err := edit(&s)
	if store {
		tx.Put(shardKey(shard), s)
	}
	return err
}
