package migrate

import (
	"context"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// Service is one node's part in migrations.
type Service struct{ *job.Service }

// New returns the Service for a node's runner.
func New(runner *job.Service) *Service { return &Service{runner} }

// migrating is a build, a rewrite or one of its passes under one coordinator.
type migrating struct{ *stage.Pipeline }

// Resume makes Service a job.Resumer.
func (s *Service) Resume(ctx context.Context, runner *job.Coordinator) error {
	c := &migrating{stage.New(runner)}
	switch c.Job.Kind {
	case catalog.IndexBuild:
		return c.runIndexBuild(ctx)
	case fence.Rewrite:
		return c.runRewrite(ctx)
	}
	return c.runRewritePass(ctx)
}
