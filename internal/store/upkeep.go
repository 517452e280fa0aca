package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/catalog"
	"bulkhead/internal/fault"
	"bulkhead/internal/mvcc"
	"bulkhead/internal/shard"
	"bulkhead/internal/store/remote"
)

// upkeepEvery is slow because a round is only a backstop: statements and jobs
// link what they meet. A round with nothing to do sends nothing and wakes no shard.
const upkeepEvery = 3 * time.Second

// upkeep links loads that nobody has met, and collects garbage, on the shards that this node leads.
func (s *Store) upkeep() {
	ticker := time.NewTicker(upkeepEvery)
	defer ticker.Stop()
	gc := collector{Store: s, done: map[int]mvcc.Timestamp{}}
	for ctx := s.life; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		var err error
		for _, id := range s.host.Shards() {
			if s.host.Leads(id) {
				err = errors.Join(err, s.linkEnded(ctx, id), gc.collect(ctx, id))
			}
		}
		s.silences.forgetOld()
		if err = errors.Join(err, s.machine.Reclaim(ctx)); err != nil && ctx.Err() == nil {
			slog.Warn("the store's upkeep failed, and will be tried again", "error", err)
		}
	}
}

func (s *Store) linkEnded(ctx context.Context, id int) error {
	for _, load := range s.machine.Prepared(id) {
		if err := s.Link(ctx, id, load.Table, load.Version); err != nil && !fault.Is(err, fault.Conflict) {
			return err
		}
	}
	return nil
}

// collector follows the cluster's safe point.
type collector struct {
	*Store
	safe mvcc.Timestamp
	view *catalog.View
	// done is the safe point at which each shard was last found clean.
	done map[int]mvcc.Timestamp
}

// collect removes all that a shard holds below the safe point.
func (s *collector) collect(ctx context.Context, id int) error {
	if s.safe < s.catalog.SafePoint() {
		safe, view, err := s.catalog.SafeView(ctx)
		if err != nil {
			return err
		}
		s.safe, s.view = safe, view
	}
	for safe := s.safe; s.done[id] < safe; {
		holders, err := s.machine.Holders(id, safe)
		if err != nil {
			return err
		}
		if err := s.awaitLocks(ctx, waiter{shard: id}, holders); err != nil {
			return err
		}
		garbage, err := s.machine.Garbage(id, safe)
		if err != nil {
			return err
		}
		command := shard.Collect{Safe: garbage.Safe}
		if garbage.Safe >= safe {
			command.Drop = slices.DeleteFunc(garbage.Indexes, func(i shard.Index) bool { return !s.view.Dead(i.Table, i.Index) })
		}
		// A lock whose primary has forgotten its commit would be rolled back.
		var secondaries []int
		for _, record := range garbage.Records {
			command.Forget, secondaries = append(command.Forget, record.Start), append(secondaries, record.Secondaries...)
		}
		if !garbage.Versions && len(command.Forget) == 0 && len(command.Drop) == 0 {
			s.done[id] = garbage.Safe
			break
		}
		slices.Sort(secondaries)
		if err := s.remote.Sweep(ctx, remote.Sweep{Shards: slices.Compact(secondaries), Before: garbage.Safe}); err != nil {
			return err
		}
		if _, err := s.propose(ctx, remote.Proposal{Shard: id, Command: shard.Command{Collect: &command}}); err != nil {
			return err
		}
	}
	return nil
}
