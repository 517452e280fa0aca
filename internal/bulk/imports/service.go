// Package imports has the jobs that bring files or another table's rows into a table: IMPORT INTO, LOAD DATA, their dry
// runs. It lists the input, cuts it into tasks and guards against reloads, and leaves the rows to package stage,
// or those of a batch to package loader. Start reading at import.go.
package imports

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// Service is one node's part in imports.
type Service struct {
	*job.Service
	// Vouch is set before the node serves. It refuses a content that a job's pipeline has loaded, into whatever table.
	Vouch  func(context.Context, catalog.Job, Contents) error
	loader *loader.Service
	// batches counts the bytes of those that this node has read for a loader.
	batches *semaphore.Weighted
	// alone has a token for each that the loaders have failed, and that stages its own rows.
	alone chan struct{}
}

const batchMemoryShare = 4

// New registers the node's loader on its server.
func New(runner *job.Service) *Service {
	return &Service{
		Service: runner, loader: loader.New(runner), batches: semaphore.NewWeighted(runner.Memory / batchMemoryShare),
		alone: make(chan struct{}, aloneAtOnce),
	}
}

// importing is an import or a dry run under one coordinator.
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
	case fence.Tick: // only its first coordinator has its rows
		return fault.New(fault.Unavailable, "the tick has lost its loader")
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
