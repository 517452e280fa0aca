package store

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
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
