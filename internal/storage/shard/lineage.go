package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// Lineage says whose damage a replica may share. A snapshot copies what is wrong along with the rest.
type Lineage struct {
	// Nodes are those whose snapshots the data has passed through since it was last found right.
	Nodes []placement.NodeID
	// installs tells this copy from a later one.
	installs int
}

const (
	// firstWithLineages is the first format that recorded them. Any replica of an earlier one may be a copy of any other.
	firstWithLineages = 3
	// UnknownNode is in the lineages of all such replicas.
	UnknownNode placement.NodeID = 0
)

func (m *Machine) doubtLineage(shard int) error {
	return m.db.Set(mvcc.Bare(lineageKey(shard)), Lineage{}.through(UnknownNode), pebble.NoSync)
}

func lineageKey(shard int) []byte { return stateKey(shard, kindLineage) }

// Lineage has no nodes for a replica that was built from the log, or has been confirmed.
func (m *Machine) Lineage(shard int) (Lineage, error) {
	s := m.shard(shard)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return m.lineage(s)
}

// lineage needs s.mu.
func (m *Machine) lineage(s *state) (Lineage, error) {
	o := Lineage{installs: s.installs}
	stored, err := m.get(lineageKey(s.id))
	if stored != nil {
		err = wire.Unmarshal(stored, &o.Nodes)
	}
	return o, err
}

// through is the stored lineage of a copy that a node makes of this replica.
func (o Lineage) through(node placement.NodeID) []byte {
	return encode(slices.Compact(slices.Sorted(slices.Values(append(o.Nodes, node)))))
}

// Confirm forgets the lineage of a copy that has been found equal to all other replicas, unless another copy has replaced it.
func (m *Machine) Confirm(shard int, compared Lineage) error {
	s := m.shard(shard)
	s.erasing.Lock()
	defer s.erasing.Unlock()
	if s.installs != compared.installs {
		return nil
	}
	return m.db.Delete(mvcc.Bare(lineageKey(shard)), pebble.Sync)
}
