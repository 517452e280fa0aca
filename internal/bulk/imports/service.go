// Package imports has the jobs that bring files or another table's rows into a table: IMPORT INTO, LOAD DATA, their dry
// runs, and the groups in which small ones are loaded. It lists the input, cuts it into tasks and guards against
// reloads, and leaves the rows to package stage. Start reading at import.go.
package imports

import (
	"cmp"
	"context"
	"sync"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// Service is one node's part in imports.
type Service struct {
	*job.Service
	queues *groupQueues
	// groups has, by Hold, the channel that brings each *group to its coordinator.
	groups sync.Map
}

// New registers the node's queues of batches on its server.
func New(runner *job.Service) *Service {
	s := &Service{Service: runner, queues: newGroupQueues()}
	joinGroup.Handle(runner.Server, s.joinGroup)
	return s
}

// importing is an import, a dry run or a group under one coordinator.
type importing struct {
	*stage.Pipeline
	service *Service
	ahead   *readAhead
	// guard is set from the claim on.
	guard *reloadGuard
	// basis is that of the files that skip_loaded leaves out. It is unknown if another coordinator listed them.
	basis *loaded.Basis
}

// Resume makes Service a job.Resumer.
func (s *Service) Resume(ctx context.Context, runner *job.Coordinator) error {
	c := &importing{Pipeline: stage.New(runner), service: s}
	c.Early = func(p *plan.Plan) ([]plan.Result, error) { return c.ahead.finish(p) }
	switch c.Job.Kind {
	case fence.Group:
		return c.runGroup(ctx)
	case catalog.DryRun:
		return c.runDryRun(ctx)
	}
	err := c.RunOrBeginAgain(ctx, c.runImport)
	again, failure := c.outlastsRefusal(ctx, err)
	if again {
		return c.BeginAgain(ctx, "another job has changed what is in its way")
	}
	return cmp.Or(failure, err)
}
