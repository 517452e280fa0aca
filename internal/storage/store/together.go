package store

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/store/remote"
)

// logAll logs commands of several shards, which may be repeated and need neither files nor a rehearsal. Those of the
// shards that this node leads share their packets and syncs. It reports which ones this node's replicas have applied.
func (s *Store) logAll(ctx context.Context, proposals []remote.Proposal) (applied []bool, _ error) {
	commands := make([]replica.Command, len(proposals))
	for i, p := range proposals {
		if err := s.mayLog(ctx, p); err != nil {
			return nil, err
		}
		commands[i] = replica.Command{Shard: p.Shard, Data: p.Command.Encode()}
	}
	var others goroutines.Group
	route := func(p remote.Proposal) {
		others.Go(func() error { return s.remote.ProposeFor(ctx, s.node, p) })
	}
	pending := s.host.ProposeAll(commands)
	for i, p := range proposals {
		if pending[i] == nil {
			route(p)
		}
	}
	applied = make([]bool, len(proposals))
	for i, p := range proposals {
		if pending[i] == nil {
			continue
		}
		err := s.unlessFull(ctx, p.Shard, func(ctx context.Context) error {
			_, err := resultOf(pending[i].Await(ctx))
			return err
		})
		applied[i] = err == nil
		if fault.Is(err, fault.NoSpace, fault.Fenced) {
			return nil, err
		} else if err != nil { // the usual route finds a new leader, and settles what is in the way
			route(p)
		}
	}
	return applied, others.Wait()
}
