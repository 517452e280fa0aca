package meta

import (
	"encoding/json"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// Terms and indexes order the copies of one history only. Metas that start without their disks,
// or from old ones, begin another. So a copy gives way only to a catalog that continues it.

// continues reports whether a catalog holds all that is worth keeping of a copy. Within one era, the logs must tell.
func continues(catalog, old metarpc.Copy) bool {
	switch {
	case old.Origin == 0:
		return true
	case old.Origin != catalog.Origin:
		return old.Unused && catalog.Origin != 0
	}
	return old.Unused || catalog.Cluster.Admit(old.Seen) == nil
}

// readDescent fills in which history a whole copy belongs to.
func readDescent(tx backend.UnsafeReader, log storedLog, found *metarpc.Copy) error {
	var revision int64
	found.Unused = true
	note := func(key, value []byte) error {
		if topology.IsNodeKey(string(key)) {
			if found.Unused {
				found.Nodes = map[string]string{}
			}
			var node placement.Node
			err := wire.Unmarshal(value, &node)
			found.Unused, found.Nodes[node.Name] = false, node.Addr
			if node.GivenUp {
				delete(found.Nodes, node.Name)
			}
			return err
		}
		if !topology.IsClusterKey(string(key)) {
			return nil
		}
		found.Cluster = topology.Cluster{}
		return wire.Unmarshal(value, &found.Cluster)
	}
	err := tx.UnsafeForEach(schema.Key, func(key, value []byte) error {
		pair, err := viewPair(value)
		if err != nil {
			return err
		}
		revision = mvcc.BytesToRev(key).Main
		return note(pair.Key, pair.Value)
	})
	if err != nil {
		return err
	}
	found.Seen = lastWrite(found.Cluster, revision)

	applied, _ := schema.UnsafeReadConsistentIndex(tx)
	found.Members = readMembers(tx, log.between(applied, log.end.LastIndex))
	for _, entry := range log.between(applied, log.end.LastIndex) {
		if !isRequest(entry) {
			continue
		}
		var request etcdserverpb.InternalRaftRequest
		if err := proto.Unmarshal(entry.Data, &request); err != nil {
			return err
		}
		for _, op := range request.GetTxn().GetSuccess() {
			if err := note(op.GetRequestPut().GetKey(), op.GetRequestPut().GetValue()); err != nil {
				return err
			}
		}
	}
	return nil
}

// readMembers returns the last member that each URL has had. It leaves out a record that it cannot read.
func readMembers(tx backend.UnsafeReader, unapplied []*raftpb.Entry) map[string]uint64 {
	ids := map[string]uint64{}
	note := func(_, record []byte) error {
		var member membership.Member
		if json.Unmarshal(record, &member) == nil && len(member.PeerURLs) > 0 {
			ids[member.PeerURLs[0]] = uint64(member.ID)
		}
		return nil
	}
	_ = tx.UnsafeForEach(schema.Members, note) // it fails only if note does
	for _, entry := range unapplied {
		var change raftpb.ConfChange
		if entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil {
			_ = note(nil, change.GetContext())
		}
	}
	return ids
}

// lastWrite leaves out the foundings after which nothing was written, of which the other metas may never have heard.
func lastWrite(c topology.Cluster, revision int64) topology.Witness {
	for n := len(c.Eras); n > 0; n-- {
		if c.Eras = c.Eras[:n]; revision > c.Eras[n-1].From+1 {
			return c.Witness(revision)
		}
		revision = c.Eras[n-1].From
	}
	return topology.Witness{}
}
