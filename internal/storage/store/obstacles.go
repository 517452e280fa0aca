package store

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

// Obstacles are the keys that forbid publishing an inline load.
type Obstacles struct {
	// Taken are another row's, or a running job's. Outdated are of rows that have changed since the load read them.
	Taken, Outdated [][]byte `cbor:",omitempty"`
	// Rivals are those jobs.
	Rivals []uint64 `cbor:",omitempty"`
}

// ErrRivalLeft is for a load whose keys must be checked again.
var ErrRivalLeft = fault.New(fault.Conflict, "a rival has ended during the check of keys")

// ObstaclesOf checks a prepared inline load, on a replica that has caught up. It lists up to limit keys of stored rows.
// readOf gives the snapshot at which the load has read each that it replaces or skips.
func (s *Store) ObstaclesOf(ctx context.Context, id int, load *Load, readOf func(key []byte) mvcc.Snapshot, limit int) (found Obstacles, _ error) {
	err := s.use(ctx, func(ctx context.Context) error {
		rivals, err := s.replica(id).Rivals(ctx, load.ID())
		if err != nil {
			return err
		} else if len(rivals) > 0 {
			found.Rivals = rivals
			return s.addContested(&found, id, load, rivals)
		}
		found.Taken, err = s.replica(id).Conflicts(ctx, load.ID(), limit)
		if load.ReadAt == 0 || err != nil && fault.From(err).Code != shard.CodeRowChanged {
			return err
		}
		outdated, failure := s.machine.Outdated(id, load.ID(), readOf)
		if found.Outdated = outdated; len(outdated) > 0 || failure != nil {
			return failure
		}
		return err
	})
	return found, err
}

func (s *Store) addContested(to *Obstacles, id int, load *Load, rivals []uint64) error {
	for _, job := range rivals {
		keys, err := s.machine.Contested(id, load, job)
		if err != nil || len(keys) == 0 {
			return ErrRivalLeft
		}
		to.Taken = append(to.Taken, keys...)
	}
	return nil
}

// OnLeaders calls visit for all nodes at once that lead some of the shards, as in remote.Client.OnShards.
func (s *Store) OnLeaders(ctx context.Context, shards []int, visit func(ctx context.Context, addr string, shards []int) error) error {
	return s.remote.OnShardsAtOnce(ctx, shards, visit)
}
