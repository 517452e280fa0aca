package job

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
)

// link is step 8. Readers and writers link a load themselves when they meet it,
// so nobody waits for this: it gets there first, and lets the catalog forget the job.
func (s *Service) link(ctx context.Context, id uint64) {
	job, err := s.Catalog.Job(ctx, id)
	if err != nil || !job.Ended() || !job.Claimed {
		return
	}
	testhook.Wait(ctx, "before-link")
	s.logOutcome(ctx, job, job.StagedVersion(), func() error { return s.Catalog.Settle(ctx, id) })
}

// logOutcome has every shard log that of one of a job's loads, and then finishes. It tries until all that is done, or reports that ctx has ended.
func (s *Service) logOutcome(ctx context.Context, job catalog.Job, version mvcc.Timestamp, finish func() error) bool {
	layout, _ := s.Catalog.Map()
	linked := make([]bool, len(layout.Shards))
	// The shards of one group of nodes go together, and so share their syncs.
	order := make([]int, len(linked))
	for shard := range order {
		order[shard], linked[shard] = shard, !job.MayHaveStaged(shard)
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Compare(slices.Min(layout.Shards[a].Target), slices.Min(layout.Shards[b].Target))
	})
	for pause := time.Second; ; pause = min(2*pause, time.Minute) {
		var group errgroup.Group
		group.SetLimit(min(callsAtOnce, 4*len(layout.Nodes)))
		for _, shard := range order {
			if linked[shard] {
				continue
			}
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
				defer cancel()
				err := s.Store.Link(ctx, shard, job.Table, version)
				linked[shard] = err == nil
				return err
			})
		}
		err := group.Wait()
		if !slices.Contains(linked, false) {
			err = finish()
		}
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		slog.Warn("some shards have not logged a job's outcome; trying again", "job", job.ID, "error", err)
		wait.Sleep(ctx, pause)
	}
}
