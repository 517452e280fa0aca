package change

import (
	"context"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// Service is one node's part in the jobs of statements.
type Service struct{ *job.Service }

// New returns the Service for a node's runner.
func New(runner *job.Service) *Service { return &Service{runner} }

// changing is a statement's job under one coordinator.
type changing struct {
	*stage.Pipeline
	service *Service
}

// Resume makes Service a job.Resumer.
func (s *Service) Resume(ctx context.Context, runner *job.Coordinator) error {
	c := &changing{Pipeline: stage.New(runner), service: s}
	switch {
	case c.Spec.Creates != nil:
		return c.runCreate(ctx)
	case c.Spec.Changes != nil:
		return c.RunOrBeginAgain(ctx, c.runChanges)
	case c.Job.Kind == catalog.Delete:
		return c.RunOrBeginAgain(ctx, c.runDelete)
	case c.Job.Kind == fence.Undo:
		return c.RunOrBeginAgain(ctx, c.runUndo)
	}
	return c.RunOrBeginAgain(ctx, c.runSelection)
}
