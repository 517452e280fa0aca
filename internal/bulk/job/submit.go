package job

import (
	"cmp"
	"context"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// Submit puts a job in the queue of a table, and coordinates it.
func (s *Service) Submit(ctx context.Context, job catalog.Job, t *schema.Table, spec plan.Spec) (catalog.Job, error) {
	record := func(job catalog.Job) (catalog.Job, bool, error) { return s.Catalog.Submit(ctx, job) }
	return s.Start(OnTable(job, t), spec, record)
}

// OnTable makes a job one of a table.
func OnTable(job catalog.Job, t *schema.Table) catalog.Job {
	job.Table, job.Database, job.TableName, job.Generation = t.ID, t.Database, t.Name, t.Generation
	return job
}

// Complete makes a job ready for the catalog, with this node as its coordinator.
func (s *Service) Complete(job catalog.Job, spec plan.Spec) (_ catalog.Job, err error) {
	job.User, job.Host, job.AccountID, job.Coordinator = job.Access.User, job.Access.Address, job.Access.AccountID, s.Node
	job.MostJobs = s.mostJobs()
	job.Spec, err = wire.MarshalStrict(spec)
	return job, cmp.Or(err, job.CheckSize())
}

// Start has record put a job in the catalog, and coordinates it unless record has attached to another.
func (s *Service) Start(job catalog.Job, spec plan.Spec, record func(catalog.Job) (catalog.Job, bool, error)) (_ catalog.Job, err error) {
	if job, err = s.Complete(job, spec); err != nil {
		return job, err
	}
	s.submitting.RLock()
	defer s.submitting.RUnlock()
	job, attached, err := record(job)
	if err == nil && !attached {
		s.drive(job, false)
	}
	return job, err
}

// Launch has record put any jobs in the catalog, and coordinates those that it returns.
func (s *Service) Launch(record func() []catalog.Job) {
	s.submitting.RLock()
	defer s.submitting.RUnlock()
	for _, job := range record() {
		s.drive(job, false)
	}
}

// StartJoint is start for jobs that are complete, and are to succeed or fail together.
func (s *Service) StartJoint(ctx context.Context, jobs []catalog.Job) ([]catalog.Job, error) {
	s.submitting.RLock()
	defer s.submitting.RUnlock()
	jobs, err := s.Catalog.SubmitJoint(ctx, jobs)
	if err != nil {
		return nil, err
	}
	for _, job := range jobs {
		if !job.Attached && job.Epoch == 1 {
			s.drive(job, false)
		}
	}
	return jobs, nil
}

// SubmitUnclaimed is Submit for a job that claims no table.
func (s *Service) SubmitUnclaimed(ctx context.Context, kind fence.Kind, name catalog.Name, access catalog.Access, spec plan.Spec) (catalog.Job, error) {
	return s.StartUnclaimed(ctx, catalog.Job{Kind: kind, Database: name.Database, TableName: name.Table, Access: access}, spec)
}

// StartUnclaimed is SubmitUnclaimed for a job that has more to say of itself.
func (s *Service) StartUnclaimed(ctx context.Context, job catalog.Job, spec plan.Spec) (catalog.Job, error) {
	job.Source = spec.URL
	return s.Start(job, spec, func(job catalog.Job) (catalog.Job, bool, error) { return s.Catalog.SubmitUnclaimed(ctx, job) })
}
