package job

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

// checkAttach keeps the label of a job that has succeeded from vouching for rows that the table never got, or has lost by an undo.
func (s *Service) checkAttach(ctx context.Context, statement Import, earlier catalog.Job) error {
	if earlier.State != catalog.Succeeded {
		return nil
	}
	testhook.Wait(ctx, "before-checking-label")
	// No claim keeps a rewrite from putting another table in this one's place, with its labels and its history.
	for table := statement.Table; ; {
		verdict := s.checkAttachIn(ctx, s.historyOf(table.ID), statement, earlier)
		if verdict == nil {
			return nil
		}
		_, view, err := s.Catalog.Now(ctx)
		if err != nil {
			return err
		}
		heir, err := view.Find(fence.NameOf(table))
		if err != nil || heir.ID == table.ID {
			return verdict
		}
		table = heir
	}
}

func (s *Service) checkAttachIn(ctx context.Context, history loaded.History, statement Import, earlier catalog.Job) error {
	if err := history.CheckAttach(ctx, earlier); err != nil {
		return err
	}
	files, err := s.filesAtHand(ctx, statement)
	if err != nil || len(files) == 0 {
		return err
	}
	if files, err = history.NeverLoaded(ctx, earlier.ID, earlier.Created, files); err != nil {
		return err
	}
	for _, file := range files {
		if file, err = s.withSum(ctx, file); err != nil { // it may only have been touched
			return err
		}
		if other, err := history.NeverLoaded(ctx, earlier.ID, earlier.Created, []source.Object{file}); err != nil {
			return err
		} else if len(other) > 0 {
			return fault.New(fault.BadInput, "job %d loaded label '%s', but the table has not had %s as it is now: "+
				"load that under another label, with replace_where if it is a correction or skip_loaded if it came late",
				earlier.ID, earlier.Label, file.URL)
		}
	}
	return nil
}

// filesAtHand lists a statement's files on the server. Loaded files are often cleared away, so none need be left.
// The label of a table, here or in a lake, stands for that table as it was.
func (s *Service) filesAtHand(ctx context.Context, statement Import) (files []source.Object, _ error) {
	_, spec, err := statement.job()
	if err != nil || spec.From != nil || spec.Options.Dialect.Kind.IsLake() || source.AreLocal(statement.URLs) {
		return nil, err
	}
	list := s.Sources.ListAll
	if spec.Options.Manifest {
		list = s.Sources.ListManifests
	}
	for _, pattern := range spec.Patterns() {
		matched, err := list(ctx, []string{pattern}, func(source.Batch) {})
		if err != nil && !fault.Is(err, fault.FilesMissing) {
			return nil, err
		}
		files = append(files, matched...)
	}
	return slices.DeleteFunc(files, func(o source.Object) bool { return o.Size == 0 }), nil
}

// withSum is withSums for a statement that has no job, and so no workers.
func (s *Service) withSum(ctx context.Context, file source.Object) (source.Object, error) {
	summed, opener := file, s.Sources.NewOpener()
	defer opener.Close()
	for start := int64(0); file.NeedsSum() && start < file.Size; start += source.SumBlock {
		hash, err := opener.Hash(ctx, source.Block{Object: file, Start: start}, func(int) error { return ctx.Err() })
		if err != nil {
			return file, err
		}
		summed.Sum += hash
	}
	return summed, nil
}
