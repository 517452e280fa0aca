package store

import "bulkhead/internal/storage/shard"

// rehearseIfAlone refuses a command that the shard's only replica could not apply. One of several is rebuilt instead.
func (s *Store) rehearseIfAlone(id int, command shard.Command) error {
	if layout, _ := s.catalog.Map(); id >= len(layout.Shards) || len(layout.Shards[id].Replicas) != 1 {
		return nil
	}
	return s.machine.Rehearse(id, command)
}
