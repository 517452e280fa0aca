package store

import (
	"context"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/store/remote"
)

// A command reaches a log through propose or logAll. What both must do before and after that is here.

// mayLog says why a command must stay out of its shard's log, if it must.
func (s *Store) mayLog(ctx context.Context, p remote.Proposal) error {
	if err := s.catalog.Permit(ctx, p.Command); err != nil || !p.Command.CarriesRows() {
		return err
	}
	return s.host.CheckRoom(p.Shard)
}

// Committed lies at or after every entry that this node's replica has applied. Whoever confirms a write must first
// have the catalog announce it, or a shard that came back on old disks would not know what it lacks.
func (s *Store) Committed(id int) placement.Position { return s.host.LastApplied(id) }
