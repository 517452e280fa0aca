package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/storage/shard"
)

// roomPatience is how long a command waits before full disks are suspected.
const roomPatience = 2 * time.Second

// unlessFull gives up a proposal that full disks hold up. It may still be applied once they have room.
func (s *Store) unlessFull(ctx context.Context, id int, propose func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(roomPatience, func() {
		for ; ctx.Err() == nil; wait.Sleep(ctx, roomPatience) {
			if err := s.host.CheckRoom(id); err != nil {
				cancel(err)
			}
		}
	}).Stop()
	err := propose(ctx)
	if cause := context.Cause(ctx); err != nil && fault.Is(cause, fault.NoSpace) {
		return cause
	}
	return err
}

// expectDrops tells a Host that is short of room which replicas hold an index that nobody can read any more.
func (s *collector) expectDrops(ctx context.Context) error {
	if headroom.ForFiles().Check(s.dir) == nil && !s.host.Full() {
		s.host.ExpectDrops(nil)
		return nil
	}
	if err := s.refresh(ctx); err != nil || s.safe.Highest() == 0 {
		return err
	}
	var dropping []int
	var failures error
	for _, id := range s.host.Shards() {
		garbage, err := s.machine.Garbage(id, s.safe.SafePoints)
		if slices.ContainsFunc(garbage.Indexes, func(i shard.Index) bool { return s.safe.Dead(i.Table, i.Index) }) {
			dropping = append(dropping, id)
		}
		failures = errors.Join(failures, err)
	}
	s.host.ExpectDrops(dropping)
	return failures
}
