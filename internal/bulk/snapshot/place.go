package snapshot

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// This file has what a statement must know of the other jobs that use its place, or have used it.

// placeName tells one profile's folder from that of the same URL in another store.
func placeName(place source.Place, profile string) string {
	if profile != "" {
		return profile + " " + place.URL("")
	}
	return place.URL("")
}

// ListBackups is backup.List, without those that have failed.
func (s *Service) ListBackups(ctx context.Context, place source.Place, profile string) ([]backup.Manifest, error) {
	s.tidy(ctx, place, profile)
	return backup.List(ctx, place)
}

// DropBackups is backup.Drop. It spares the backups that this cluster is restoring.
func (s *Service) DropBackups(
	ctx context.Context, place source.Place, profile string, before time.Time, dropLast bool, decide func() error,
) ([]backup.Manifest, error) {
	s.tidy(ctx, place, profile)
	jobs, err := s.Catalog.Jobs(ctx)
	if err != nil {
		return nil, err
	}
	expiry := backup.Expiry{Before: before, DropLast: dropLast, Decide: decide}
	for _, spec := range runningSpecs(jobs, fence.Restore, fence.DryRun) {
		if spec.Restore != nil {
			expiry.InUse = append(expiry.InUse, spec.Restore.Backup.Token())
		}
	}
	return backup.Drop(ctx, place, expiry)
}

func runningSpecs(jobs []catalog.Job, kinds ...fence.Kind) (specs []plan.Spec) {
	for _, job := range jobs {
		var spec plan.Spec
		if !job.Ended() && slices.Contains(kinds, job.Kind) && wire.Unmarshal(job.Spec, &spec) == nil {
			specs = append(specs, spec)
		}
	}
	return specs
}

// tidy does for the failed backups of a place what their coordinators could not. If it fails too, the next statement tries.
func (s *Service) tidy(ctx context.Context, place source.Place, profile string) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	name := placeName(place, profile)
	ended, err := s.Catalog.EndedLeftovers(ctx, name)
	for i := 0; i < len(ended) && err == nil; i++ {
		if err = backup.Abandon(ctx, place, backup.Token(ended[i].Token), ended[i].ID); err == nil {
			err = s.Catalog.ForgetLeftover(ctx, name, ended[i].Token)
		}
	}
	if err != nil {
		slog.Warn("cannot yet remove what a failed backup has left", "error", err)
	}
}

// clearFailedExport frees a folder in which the last export has left its marker, as when it ended with its node or by an upgrade.
func (s *Service) clearFailedExport(ctx context.Context, place source.Place, url string) error {
	left, found, err := export.Unfinished(ctx, place)
	if !found || err != nil {
		return err
	}
	// An export is recorded before it marks its folder, so a later list has it.
	jobs, err := s.Catalog.Jobs(ctx)
	if err != nil {
		return err
	}
	var last catalog.Job
	for _, job := range jobs {
		if job.Kind == fence.Export && job.Source == url {
			last = job
		}
	}
	isItsOwner := func(spec plan.Spec) bool { return spec.Export.Token == left.Token }
	if last.State != fence.Failed && last.State != fence.Cancelled || last.Committing || slices.ContainsFunc(runningSpecs(jobs, fence.Export), isItsOwner) {
		return nil
	}
	if still, found, err := export.Unfinished(ctx, place); !found || still.Token != left.Token || err != nil { // it may just have succeeded
		return err
	}
	return left.Discard(ctx, place)
}
