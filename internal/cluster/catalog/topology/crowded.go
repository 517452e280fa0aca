package topology

import (
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// MarkCrowded sets the mark of some nodes, and clears that of others.
func MarkCrowded(tx *kv.Tx, marked, cleared []placement.NodeID, now time.Time) {
	for i, id := range slices.Concat(marked, cleared) {
		var node placement.Node
		if isCrowded := i < len(marked); tx.Get(NodeKey(id), &node) && node.Crowded != isCrowded {
			if node.Crowded, node.CrowdedAt = isCrowded, 0; isCrowded {
				node.CrowdedAt = now.Unix()
			}
			tx.Put(NodeKey(id), node)
		}
	}
}
