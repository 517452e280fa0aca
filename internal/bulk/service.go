// Package bulk puts a node's bulk work together: the runner of package job, and a family for each sort of statement.
// The families use the runner and the pipeline of package stage, and neither of those knows them.
package bulk

import (
	"context"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/change"
	"bulkhead/internal/bulk/check"
	"bulkhead/internal/bulk/feed"
	"bulkhead/internal/bulk/imports"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/migrate"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/snapshot"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/tasks"
)

// Service is one node's part in bulk work. Statements go to its families.
type Service struct {
	*job.Service
	Imports    *imports.Service
	Changes    *change.Service
	Migrations *migrate.Service
	Snapshots  *snapshot.Service
	Checks     *check.Service
	Tasks      *standing.Service
	Feeds      *feed.Service
}

// New registers the node's worker on its server.
func New(config job.Config) (*Service, error) {
	s := new(Service)
	runner, err := job.New(config, s)
	if err != nil {
		return nil, err
	}
	*s = Service{
		Service: runner, Imports: imports.New(runner), Changes: change.New(runner),
		Migrations: migrate.New(runner), Snapshots: snapshot.New(runner), Checks: check.New(runner),
		Tasks: standing.New(standing.Config{Node: config.Node, Catalog: config.Catalog, Server: config.Server, Client: config.Client}),
	}
	s.Feeds = feed.New(runner)
	s.Tasks.Register(tasks.Changefeed, s.Feeds)
	return s, nil
}

// Resume passes a job to its family.
func (s *Service) Resume(ctx context.Context, c *job.Coordinator) error {
	if c.Job.Kind != fence.Tick { // which no statement has asked for
		if err := c.ReadSpec(ctx); err != nil {
			return err
		}
	}
	return s.familyOf(c.Job.Kind, &c.Spec).Resume(ctx, c)
}

func (s *Service) familyOf(kind fence.Kind, spec *plan.Spec) job.Resumer {
	if spec.Restore != nil || spec.RestoreTable != nil { // their kinds may be those of a dry run and an import
		return s.Snapshots
	}
	switch kind {
	case fence.Backup, fence.Export:
		return s.Snapshots
	case fence.IndexBuild, fence.Rewrite, fence.RewritePass:
		return s.Migrations
	case fence.Delete, fence.Update, fence.Insert, fence.Create, fence.Undo:
		return s.Changes
	}
	return s.Imports
}

// Run is the runner's, beside the upkeep of labels.
func (s *Service) Run(ctx context.Context) {
	new(goroutines.Group).Go(func() error {
		s.Imports.MoveOldLabels(ctx)
		return nil
	})
	s.Service.Run(ctx)
}
