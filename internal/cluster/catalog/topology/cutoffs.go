package topology

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

func cutoffsKey(node placement.NodeID) string { return "cutoffs/" + kv.Number(node) }

// Cutoffs returns the peers that a node has undertaken to ignore. They bind its later processes too.
func Cutoffs(tx *kv.Tx, node placement.NodeID) (cutoffs placement.Cutoffs) {
	tx.Get(cutoffsKey(node), &cutoffs)
	return cutoffs
}

// RecordCutoffs replaces them with what next returns. It is Fenced if a later process has taken the node's name.
func RecordCutoffs(tx *kv.Tx, lease Lease, next func() placement.Cutoffs) error {
	// Reading the key makes an earlier write fail if that arrives after this one.
	tx.Get(cutoffsKey(lease.Node), nil)
	var node placement.Node
	if !tx.Get(NodeKey(lease.Node), &node) || node.Incarnation != lease.Incarnation {
		return fault.New(fault.Fenced, "a later process has joined as node %d", lease.Node)
	}
	tx.Put(cutoffsKey(lease.Node), next())
	return nil
}
