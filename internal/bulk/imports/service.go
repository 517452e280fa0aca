// Package imports has the jobs that bring files or another table's rows into a table: IMPORT INTO, LOAD DATA, their dry
// runs. It lists the input, cuts it into tasks and guards against reloads, and leaves the rows to package stage,
// or those of a batch to package loader. Start reading at import.go.
package imports

import (
	"cmp"
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// Service is one node's part in imports.
type Service struct {
	*job.Service
	// Vouch is set before the node serves. It refuses a content that a job's pipeline has loaded, into whatever table.
	Vouch  func(context.Context, catalog.Job, Contents) error
	loader *loader.Service
	// These have the batches that this node reads for a loader.
	unrecorded, recorded *loader.Memory
	delivering           deliveries
}

// New registers the node's loader on its server.
func New(runner *job.Service) *Service {
	const unrecordedShare, recordedShare = 4, 8
	l := loader.New(runner)
	s := &Service{Service: runner, loader: l, unrecorded: l.NewMemory(unrecordedShare), recorded: l.NewMemory(recordedShare)}
	s.delivering.counts = map[schema.TableID]int{}
	return s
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
