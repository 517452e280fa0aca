package evidence

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// FindHeir gives a shard whose replicas were all given up to one other node, which will start it empty.
func FindHeir(tx *kv.Tx, shard int) (place placement.Shard, err error) {
	remains := func(id placement.NodeID) bool {
		var node placement.Node
		return tx.Get(topology.NodeKey(id), &node) && !node.GivenUp
	}
	err = topology.ChangeShard(tx, shard, func(s *placement.Shard) (bool, error) {
		place = *s
		if slices.ContainsFunc(s.Replicas, remains) {
			return false, nil
		}
		heir := slices.IndexFunc(s.Target, remains)
		if heir < 0 {
			return false, fault.New(fault.Conflict, "shard %d has not been given to a running node yet: try again", shard)
		}
		s.Replicas = []placement.NodeID{s.Target[heir]}
		return true, nil
	})
	return place, err
}

// TakeBack undoes a give-up, so that a node which has the only current copy of a shard can join again. It is
// refused once every shard has gone on without the node.
func TakeBack(tx *kv.Tx, name string) error {
	nodes := kv.List[placement.Node](tx, topology.NodePrefix)
	i := slices.IndexFunc(nodes, func(n placement.Node) bool { return n.Name == name })
	if i < 0 {
		return fault.New(fault.NotFound, "there is no node named '%s'", name)
	}
	node := nodes[i]
	if !node.GivenUp {
		return nil
	}
	lists := func(s placement.Shard) bool { return slices.Contains(s.Replicas, node.ID) }
	if !slices.ContainsFunc(kv.List[placement.Shard](tx, topology.ShardPrefix), lists) {
		return fault.New(fault.BadInput, "every shard has gone on without '%s': start a node under a new name", name)
	}
	// A process that still runs ends when its incarnation does, so the node's disk is compared with the others' first.
	node.GivenUp, node.Incarnation = false, 0
	tx.Put(topology.NodeKey(node.ID), node)
	return nil
}
