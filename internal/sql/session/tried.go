package session

import (
	"context"
	"time"

	"bulkhead/internal/cluster/catalog"
)

// NoteJob takes a job of the running write, as it was last seen.
func (s *Session) NoteJob(job catalog.Job) {
	if job.State == catalog.Failed && !job.Attached {
		s.failedJobs = append(s.failedJobs, job.ID)
	} else if job.State == catalog.Succeeded { // which shows in the list that the others were only tries
		s.failedJobs = nil
	}
}

// BeginJobs comes before the first try of a write that may run as jobs and as transactions.
func (s *Session) BeginJobs() { s.failedJobs = nil }

// EndJobs takes its outcome. If it has succeeded as a transaction, the jobs that it has tried on the way are no failures.
func (s *Session) EndJobs(ctx context.Context, outcome error) {
	const patience = 2 * time.Second
	if outcome != nil || len(s.failedJobs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	_ = s.catalog.Supersede(ctx, s.failedJobs) // the write has succeeded all the same
}
