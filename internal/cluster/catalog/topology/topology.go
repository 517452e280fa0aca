// Package topology has the catalog's records of the cluster itself: its identity and version, its members, and
// the map of shards. Like those of package fence, a transition reads and writes a kv.Tx and nothing else.
package topology

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// Every member keeps a copy of the keys that begin with "w/".
const (
	NodePrefix    = "w/node/"
	ShardPrefix   = "w/shard/"
	shardCountKey = "w/shard-count"
	ClusterKey    = "cluster"
)

// NodeKey holds a placement.Node.
func NodeKey(id placement.NodeID) string { return NodePrefix + kv.Number(id) }

// shardKey holds a placement.Shard.
func shardKey(shard int) string { return ShardPrefix + kv.Number(shard) }
