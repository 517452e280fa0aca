package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/storage/shard"
)

// upkeepEvery is slow because a round is only a backstop: statements and jobs
// link what they meet. A round with nothing to do sends nothing and wakes no shard.
const upkeepEvery = 3 * time.Second

// upkeep links loads that nobody has met, and collects garbage, on the shards that this node leads.
func (s *Store) upkeep() {
	ticker := time.NewTicker(upkeepEvery)
	defer ticker.Stop()
	gc := collector{Store: s, done: map[int]bool{}}
	for ctx := s.life; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		err := gc.expectDrops(ctx)
		for _, id := range s.host.Shards() {
			if s.host.Leads(id) {
				err = errors.Join(err, s.linkEnded(ctx, id), gc.collect(ctx, id))
			}
		}
		s.idleTimes.forgetOld()
		if err != nil && ctx.Err() == nil {
			slog.Warn("the store's upkeep failed, and will be tried again", "error", err)
		}
	}
}

// reclaim has a goroutine of its own, so that space comes back while other shards are still being collected.
func (s *Store) reclaim() {
	for ctx := s.life; wait.Sleep(ctx, upkeepEvery); {
		if err := s.machine.Reclaim(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("disk space could not be given back, which will be tried again", "error", err)
		}
	}
}

// rewriteRuns has a goroutine of its own, since one round may take minutes.
func (s *Store) rewriteRuns() {
	for ctx := s.gate.Enter(s.life); wait.Sleep(ctx, upkeepEvery); {
		err := errors.Join(s.machine.RewriteRuns(ctx, shard.PickRewrites), s.machine.UniteFilters(ctx, shard.LeastUnitedEntries))
		if err != nil && ctx.Err() == nil {
			slog.Warn("old loads could not be merged, unpacked or given a filter, which will be tried again", "error", err)
			wait.Sleep(ctx, time.Minute)
		}
	}
}

// linkEnded goes by this node's copy of the jobs first, or every shard would keep asking meta while one runs.
func (s *Store) linkEnded(ctx context.Context, id int) error {
	testhook.Wait(ctx, "before-upkeep-link")
	jobs, _ := s.catalog.Unsettled()
	for _, load := range s.machine.Prepared(id) {
		if slices.ContainsFunc(jobs, func(j catalog.Job) bool { return j.ID == load.Job && j.Stages(load.Version) }) {
			continue
		}
		if err := s.Link(ctx, id, load.Table, load.Version); err != nil && !fault.Is(err, fault.Conflict) {
			return err
		}
	}
	return nil
}
