package job

import (
	"context"
	"log/slog"
	"time"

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
	s.LogOutcome(ctx, job, job.StagedVersion(), func() error {
		testhook.Wait(ctx, "before-settling")
		return s.Catalog.Settle(ctx, id)
	})
}

// LogOutcome has every shard log that of one of a job's loads, and then finishes. It tries until all that is done, or reports that ctx has ended.
func (s *Service) LogOutcome(ctx context.Context, job catalog.Job, version mvcc.Timestamp, finish func() error) bool {
	layout, _ := s.Catalog.Map()
	var left []int
	for shard := range layout.Shards {
		if job.MayHaveStaged(shard) {
			left = append(left, shard)
		}
	}
	for pauses := (wait.Backoff{First: time.Second, Longest: time.Minute}); ; pauses.Sleep(ctx) {
		var err error
		left, err = s.linkOnce(ctx, left, job, version)
		if len(left) == 0 {
			err = finish()
		}
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		slog.Warn("some shards have not logged a job's outcome; trying again", "job", job.ID, "error", err)
	}
}

// unlinksAtOnce is for an outage's end, when each of the jobs that it has aborted has something to tell every shard.
const unlinksAtOnce = 2

func (s *Service) linkOnce(ctx context.Context, shards []int, job catalog.Job, version mvcc.Timestamp) (left []int, _ error) {
	if job.Ended() && job.State != catalog.Succeeded {
		select {
		case s.unlinking <- struct{}{}:
			defer func() { <-s.unlinking }()
		case <-ctx.Done():
			return shards, ctx.Err()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return s.Store.LinkAll(ctx, shards, job.Table, version)
}
