package topology

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// MarkCrowded sets or clears the mark of some nodes.
func MarkCrowded(tx *kv.Tx, nodes []placement.NodeID, isCrowded bool) {
	for _, id := range nodes {
		var node placement.Node
		if tx.Get(NodeKey(id), &node) && node.Crowded != isCrowded {
			node.Crowded = isCrowded
			tx.Put(NodeKey(id), node)
		}
	}
}
