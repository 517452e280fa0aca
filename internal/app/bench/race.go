package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/shipments"
	"bulkhead/internal/app/sqlclient"
)

// raceIndex sends the import, and adds the tracking index as soon as its job
// exists, which is while it lists its files. It returns when both are done.
func (r *run) raceIndex(ctx context.Context, load func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return load(ctx) })
	group.Go(func() error {
		for ; ; time.Sleep(2 * time.Millisecond) {
			job, err := r.lastJob(ctx, "import")
			if err != nil {
				return err
			}
			if job.ID != 0 {
				return sqlclient.Exec(ctx, r.db, shipments.CreateTrackingIndex)
			}
		}
	})
	return group.Wait()
}
