package scrub

import (
	"context"
	"maps"
	"slices"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// IndexCheck says of each node that has all the given shards whether the table's indexes
// match its rows, if those shards are read there. It leaves out a node that it could not read.
type IndexCheck func(ctx context.Context, table schema.TableID, shards []int) (sound map[placement.NodeID]bool, _ error)

// soundness is what a check of the indexes has said.
type soundness = map[placement.NodeID]bool

// arbitrate returns the digest of the sound replicas, and the others that gave another. It finds none wrong
// unless each is unsound and has fewer entries: a replica that has lost rows together with their entries is sound too.
func arbitrate(digests map[placement.NodeID]digest, sound soundness) (right digest, wrong []placement.NodeID) {
	nodes := slices.Sorted(maps.Keys(digests))
	first := slices.IndexFunc(nodes, func(node placement.NodeID) bool { return sound[node] })
	if first < 0 {
		return digest{}, nil
	}
	right = digests[nodes[first]]
	for _, node := range nodes {
		switch isSound, judged := sound[node]; {
		case digests[node] == right:
		case isSound || !judged || digests[node].Entries >= right.Entries:
			return digest{}, nil
		default:
			wrong = append(wrong, node)
		}
	}
	return right, wrong
}
