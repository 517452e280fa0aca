package store

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// upkeepEvery is slow because a round is only a backstop: statements and jobs
// link what they meet. A round with nothing to do sends nothing and wakes no shard.
const upkeepEvery = 3 * time.Second

// mergeSmallEvery lets a few batches come in between.
const mergeSmallEvery = time.Second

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
		err := errors.Join(gc.giveUpHistory(ctx), gc.expectDrops(ctx))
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
		if err := s.machine.ReclaimUnlessBusy(s.gate.EnterUpkeep(ctx)); err != nil && ctx.Err() == nil {
			slog.Warn("disk space could not be given back, which will be tried again", "error", err)
		}
	}
}

// startRewriting merges on several goroutines, since one merge may take an hour. Filters have one of their own, so
// that no merge holds up a filter that the next import needs.
func (s *Store) startRewriting() {
	const coresPerMerge, memoryPerMerge = 2, 64 << 20
	for range max(min(s.cores/coresPerMerge, int(s.memory/memoryPerMerge), maxMerges), 1) {
		s.users.Go(func() {
			s.repeat(upkeepEvery, "old loads could not be merged or unpacked", func(ctx context.Context) error {
				return s.machine.RewriteRuns(ctx, shard.PickRewrites)
			})
		})
	}
	s.users.Go(func() {
		s.repeat(mergeSmallEvery, "small loads could not be merged", s.machine.MergeSmallRuns)
	})
	s.users.Go(func() {
		s.repeat(upkeepEvery, "old loads could not be given a filter", func(ctx context.Context) error {
			return s.machine.UniteFilters(ctx, shard.LeastUnitedEntries, s.tablesUnderBuild()...)
		})
	})
}

func (s *Store) tablesUnderBuild() (tables []schema.TableID) {
	jobs, _ := s.catalog.Unsettled()
	for _, job := range jobs {
		if job.Build != nil && !job.Ended() {
			tables = append(tables, job.Table)
		}
	}
	return tables
}

// maxMerges keeps an idle node quiet: each goroutine looks at every index in each round.
const maxMerges = 4

// repeat runs rounds of bulk work until the store closes.
func (s *Store) repeat(every time.Duration, failure string, round func(context.Context) error) {
	// A round that lacks room is repeated sooner than after another failure, since the next may be able to free some.
	const afterFailure, afterShortage = time.Minute, 5 * time.Second
	var warned time.Time
	for ctx := s.life; wait.Sleep(ctx, every); {
		err := round(s.gate.EnterUpkeep(ctx))
		if err == nil || ctx.Err() != nil {
			continue
		}
		if time.Since(warned) >= afterFailure {
			slog.Warn(failure+", which will be tried again", "error", err)
			warned = time.Now()
		}
		if fault.Is(err, fault.NoSpace) {
			wait.Sleep(ctx, afterShortage)
		} else {
			wait.Sleep(ctx, afterFailure)
		}
	}
}

// linkEnded goes by this node's copy of the jobs first, or every shard would keep asking meta while one runs.
func (s *Store) linkEnded(ctx context.Context, id int) error {
	testhook.Wait(ctx, "before-upkeep-link")
	for _, load := range s.machine.Prepared(id) {
		if s.catalog.MayStage(load.Job, load.Version) {
			continue
		}
		// A load whose files are damaged must not stop the upkeep of other tables. Status names it.
		if err := s.Link(ctx, id, load.Table, load.Version); err != nil && !fault.Is(err, fault.Conflict, fault.Corrupt) {
			return err
		}
	}
	return nil
}
