package snapshot

import (
	"context"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog/fence"
)

// Service is one node's part in backups, restores and exports.
type Service struct {
	*job.Service
	// MergeAccounts adds a backup's accounts to the cluster's. The node sets it before it runs jobs.
	MergeAccounts func(current, restored []byte) ([]byte, error)
}

// New returns the Service for a node's runner.
func New(runner *job.Service) *Service { return &Service{Service: runner} }

// unclaimed is a backup, a restore or an export under one coordinator.
type unclaimed struct {
	*job.Coordinator
	service *Service
}

// Resume makes Service a job.Resumer.
func (s *Service) Resume(ctx context.Context, runner *job.Coordinator) error {
	c := &unclaimed{Coordinator: runner, service: s}
	switch {
	case c.Spec.Restore != nil: // or its dry run
		return c.runRestore(ctx)
	case c.Spec.RestoreTable != nil:
		return filling{stage.New(runner)}.runRestorePart(ctx)
	case c.Job.Kind == fence.Backup:
		return c.runBackup(ctx)
	}
	return c.runExport(ctx)
}
