package statement

import (
	"context"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/sql/session"
)

// Await returns a job that has succeeded, or else why not. If the call ends first,
// the job is left to run, unless it is to be cancelled then, as a standing task's is.
func Await(call *Call, jobs *catalog.Catalog, id uint64, cancels func() bool) (catalog.Job, error) {
	job, err := jobs.Await(call, id)
	if err != nil && call.Err() != nil {
		lasting := context.WithoutCancel(call)
		forTask := session.Of(call.Context).Task.Locks != nil
		if cancels() || forTask {
			_ = jobs.Cancel(lasting, id) // it may have been published first; its record tells
		}
		if forTask { // one that has begun to commit is soon over
			briefly, cancel := context.WithTimeout(lasting, deadline.Probe)
			defer cancel()
			_, _ = jobs.Await(briefly, id) // its record tells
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
		job = call.Caller().RedactJob(job)
		return job, fault.New(job.Error.Kind, "%s (job %d)", job.Error.Message, id).WithCode(job.Error.Code)
	}
}
