package shard

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// MissingLoads returns the published loads that a shard has not prepared, and that none of the commands prepares.
// It answers also while a write waits for the disk, since a peer that has restarted needs that to rejoin.
func (m *Machine) MissingLoads(shard int, published []placement.Load, unapplied [][]byte) (missing []placement.Load) {
	h := m.shard(shard).lastHeader.Load()
	var logged []LoadID
	for _, p := range h.Prepared {
		logged = append(logged, p.Load.ID())
	}
	for _, encoded := range unapplied {
		var command Command
		if !OfTransaction(encoded) && wire.Unmarshal(encoded, &command) == nil && command.Prepare != nil {
			logged = append(logged, command.Prepare.ID())
		}
	}
	for _, load := range published {
		id := LoadID{Table: load.Table, Version: load.Version}
		ended, _ := m.hasEnded(shard, h, id, load.Shared) // a replica that cannot tell does not vouch for it
		if !ended && !slices.Contains(logged, id) {
			missing = append(missing, load)
		}
	}
	return missing
}

// Checkpoint gives dir a copy of the store, mostly of hard links, which Open takes as its Config.Dir.
func (m *Machine) Checkpoint(dir string) error {
	return m.db.Checkpoint(m.fs.PathJoin(dir, m.fs.PathBase(m.dataDir)), pebble.WithFlushedWAL())
}
