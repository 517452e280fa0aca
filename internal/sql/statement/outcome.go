package statement

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog"
)

// Decide makes a write to the catalog that KILL cannot interrupt, since the write could land all the same.
func Decide(ctx context.Context, write func(context.Context) error) error {
	testhook.Wait(ctx, "before-catalog-write")
	err := write(context.WithoutCancel(ctx))
	if fault.Is(err, fault.Unavailable) {
		return fault.Undecided(err)
	}
	return err
}

// Await returns a job that has succeeded, or else why not. If ctx ends first,
// the job is left to run, unless it is to be cancelled then.
func Await(ctx context.Context, jobs *catalog.Catalog, id uint64, cancels func() bool) (catalog.Job, error) {
	job, err := jobs.Await(ctx, id)
	if err != nil && ctx.Err() != nil {
		lasting := context.WithoutCancel(ctx)
		if cancels() {
			_ = jobs.Cancel(lasting, id) // it may have been published first; its record tells
		}
		job, err = jobs.Job(lasting, id)
	}
	switch {
	case err != nil || !job.Ended():
		return job, fault.New(fault.Unavailable, "stopped waiting for job %d, which goes on: see SHOW IMPORT JOB %[1]d", id).WithCode(fault.CodeUnknownOutcome)
	case job.State == catalog.Succeeded:
		return job, nil
	case job.State == catalog.Cancelled || job.Error == nil:
		return job, fault.New(fault.Cancelled, "job %d was %s", id, job.State)
	default:
		return job, fault.New(job.Error.Kind, "%s (job %d)", job.Error.Message, id).WithCode(job.Error.Code)
	}
}
