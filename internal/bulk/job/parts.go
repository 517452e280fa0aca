package job

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// CountRows counts those that a table has now.
func (c *Coordinator) CountRows(ctx context.Context, id schema.TableID) (int64, error) {
	at, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return 0, err
	}
	table, err := TableIn(view, id)
	if err != nil {
		return 0, err
	}
	return c.Txns.CountRows(ctx, id, table.Snapshot(at))
}

// FollowPart returns a part once it has ended, or after a moment. A part that stalls is aborted like any job,
// so its parent counts as moving for as long as it waits.
func (c *Coordinator) FollowPart(ctx context.Context, part catalog.Job) (catalog.Job, error) {
	moment, cancel := context.WithTimeout(ctx, 2*ReportEvery)
	defer cancel()
	if ended, err := c.Catalog.Await(moment, part.ID); err == nil {
		return ended, nil
	}
	latest, err := c.Catalog.Job(ctx, part.ID)
	if fault.Is(err, fault.Unavailable) && ctx.Err() == nil {
		return part, nil
	}
	return latest, err
}

// Fork returns a coordinator for one step that runs beside the next, and has the version of the job given.
// It deals out the shards anew,
// since nodes come and go during a long build, and a shard whose owner is away takes a pull from every worker.
func (c *Coordinator) Fork(job catalog.Job, fleet *schedule.Fleet) *Coordinator {
	layout, _ := c.Catalog.Map()
	fleet.Update(layout, time.Now())
	return &Coordinator{
		Service: c.Service, Job: job, Hold: c.Hold, Name: c.Name, Spec: c.Spec, Log: c.Log,
		Participants: c.participantsOf(fleet), Fleet: fleet, Progress: newProgress(catalog.Job{}, 0),
	}
}
