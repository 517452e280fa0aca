package topology

import (
	"cmp"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// VersionKey repeats the Cluster's version where every member watches it.
const VersionKey = "w/version"

// NextVersion returns the active version and the newest that any member knows. It is Conflict unless all of them do.
// metas has the newest of each, which is 0 for one that does not answer.
//
// A node that joins meanwhile changes a record that this reads. One that joins later finds the version, and ends.
func NextVersion(tx *kv.Tx, metas map[string]compat.Version) (from, to compat.Version, _ error) {
	var cluster Cluster
	tx.Get(ClusterKey, &cluster)
	m := &placement.Map{Version: cluster.Version, Nodes: map[placement.NodeID]placement.Node{}}
	for _, node := range kv.List[placement.Node](tx, NodePrefix) {
		m.Nodes[node.ID] = node
	}
	for _, entry := range tx.Peek(ShardPrefix) { // a node that is down is given no replica meanwhile
		m.Shards = append(m.Shards, placement.Shard{})
		tx.Decode(entry, &m.Shards[len(m.Shards)-1])
	}
	upgrade := m.Upgrade(metas)
	if waiting := upgrade.Waiting(); waiting != "" {
		return from, to, fault.New(fault.Conflict, "the upgrade cannot be finished until these run the new release: %s", waiting)
	}
	return cluster.Version, upgrade.Newest, nil
}

// SetVersion raises the active version to what NextVersion has returned in the same transition.
func SetVersion(tx *kv.Tx, version compat.Version) {
	var cluster Cluster
	tx.Get(ClusterKey, &cluster)
	cluster.Version = version
	putCluster(tx, cluster)
}

func putCluster(tx *kv.Tx, c Cluster) {
	tx.Put(ClusterKey, c)
	tx.Put(VersionKey, c.Version)
}

// CheckVersionIn refuses changes that bring a version which this binary does not know, before their other records
// fail to decode.
func CheckVersionIn(d kv.Delta) error {
	for _, entry := range d.Entries {
		if entry.Key == VersionKey {
			var version compat.Version
			if err := cmp.Or(kv.Decode(entry, &version), version.Check("the cluster")); err != nil {
				return err
			}
		}
	}
	return nil
}
