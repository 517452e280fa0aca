package imports

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// checkAttach keeps the label of a job that has succeeded from vouching for rows that the table never got, or has lost by an undo.
func (s *Service) checkAttach(ctx context.Context, statement Import, earlier catalog.Job) error {
	if earlier.State != catalog.Succeeded {
		return nil
	}
	testhook.Wait(ctx, "before-checking-label")
	// No claim keeps a rewrite from putting another table in the place of this one or its source, with its labels and its history.
	for {
		verdict := s.checkAttachIn(ctx, s.LedgerOf(statement.Table.ID), statement, earlier)
		if verdict == nil {
			return nil
		}
		_, view, err := s.Catalog.Now(ctx)
		if err != nil {
			return err
		}
		table, from := heirOf(view, statement.Table), heirOf(view, statement.From)
		if table == statement.Table && from == statement.From {
			return verdict
		}
		statement.Table, statement.From = table, from
	}
}

// heirOf returns the table that has taken another's name, or else that other, which may be nil.
func heirOf(view *catalog.View, t *schema.Table) *schema.Table {
	if t != nil {
		if heir, found := view.Table(t.Database, t.Name); found && heir.ID != t.ID {
			return heir
		}
	}
	return t
}

func (s *Service) checkAttachIn(ctx context.Context, ledger loaded.Ledger, statement Import, earlier catalog.Job) error {
	state, err := ledger.Open(ctx)
	if err != nil {
		return err
	}
	if err := state.CheckAttach(earlier); err != nil {
		return err
	}
	if statement.From != nil {
		return ledger.CheckCopyAttach(ctx, earlier, statement.From, s.pickerFor(statement))
	}
	listed, err := s.filesAtHand(ctx, statement)
	if err != nil || len(listed) == 0 {
		return err
	}
	// A file that was moved here later may have an old time too.
	sent := time.Unix(0, 0)
	if couldBeAllOf(earlier.Progress, listed) {
		sent = earlier.Created
	}
	listed = slices.DeleteFunc(listed, func(o source.Object) bool { return o.Size == 0 })
	files, err := ledger.NeverLoaded(ctx, state, earlier.ID, sent, listed)
	if err != nil {
		return err
	}
	var renamed []loaded.Read
	for _, file := range files { // each may only have been touched
		read, err := s.readAtHand(ctx, statement, state, file)
		if err != nil {
			return err
		}
		byName, byJob, err := ledger.HasHad(ctx, state, earlier, read)
		switch {
		case err != nil:
			return err
		case byName || read.Rows == 0:
		// If there are more files than before, it may be a twin that came late.
		case !byJob || int64(len(listed)) > earlier.Progress.Files+earlier.Progress.SkippedFiles:
			return notUnderLabel(earlier, file.URL)
		default:
			renamed = append(renamed, read)
		}
	}
	return s.checkRenamed(ctx, statement, earlier, renamed, listed)
}

// checkRenamed refuses a file that is known by its content alone, if another of the listed files has that too.
// The ledger does not say how often the job has read it.
func (s *Service) checkRenamed(ctx context.Context, statement Import, earlier catalog.Job, renamed []loaded.Read, listed []source.Object) error {
	sizes, identities, urls := map[int64]bool{}, map[string]loaded.Digest{}, map[loaded.Digest]string{}
	for _, read := range renamed {
		sizes[read.Object.Size], identities[read.Object.URL], urls[read.Identity()] = true, read.Identity(), read.Object.URL
	}
	for _, file := range listed {
		identity, known := identities[file.URL]
		if !known && sizes[file.Size] {
			read, err := s.readAtHand(ctx, statement, loaded.State{}, file)
			if err != nil {
				return err
			}
			identity = read.Identity()
		}
		if url, found := urls[identity]; found && url != file.URL {
			return notUnderLabel(earlier, url)
		}
	}
	return nil
}

// recipe is for a statement that has no job.
func (i Import) recipe() (plan.Spec, plan.Recipe, error) {
	_, spec, err := i.job()
	if err != nil {
		return spec, plan.Recipe{}, err
	}
	recipe, err := plan.NewRecipe(spec, i.Table, time.Now())
	return spec, recipe, err
}

// readAtHand is inspect for a statement that has no job, and so no workers.
func (s *Service) readAtHand(ctx context.Context, statement Import, state loaded.State, file source.Object) (none loaded.Read, _ error) {
	spec, recipe, err := statement.recipe()
	if err == nil {
		err = recipe.FitExport([]source.Object{file})
	}
	if err == nil && state.Former {
		file, err = s.withSum(ctx, file)
	}
	if err != nil {
		return none, err
	}
	found, err := job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (content.File, error) {
		return encode.Inspect(ctx, s.Sources, &recipe, file, func(int) error {
			step(func() {})
			return nil
		})
	})
	if err != nil {
		return none, err
	}
	reads, err := recipe.Reads(slices.Values([]plan.FileContent{{Object: file, File: found}}), spec.Original)
	if err != nil {
		return none, err
	}
	return slices.Collect(reads)[0], nil
}

func notUnderLabel(earlier catalog.Job, url string) error {
	return fault.New(fault.BadInput, "job %d loaded label '%s', but the table has not had %s as it is now: "+
		"load that under another label, with replace_where if it is a correction or skip_loaded if it came late",
		earlier.ID, earlier.Label, url)
}

// couldBeAllOf reports whether some files have the number and the size of those that a job listed.
func couldBeAllOf(p catalog.Progress, files []source.Object) bool {
	var size int64
	for _, file := range files {
		size += file.Size
	}
	return int64(len(files)) == p.Files+p.SkippedFiles && (size == p.Bytes || p.SkippedFiles > 0)
}

// filesAtHand lists a statement's files on the server. Loaded files are often cleared away, so none need be left.
func (s *Service) filesAtHand(ctx context.Context, statement Import) (files []source.Object, _ error) {
	_, spec, err := statement.job()
	if err != nil || source.AreLocal(statement.URLs) {
		return nil, err
	}
	seen := map[string]bool{}
	for _, pattern := range spec.Patterns() {
		matched, err := job.AskSourceForStatement(ctx, pattern, func(ctx context.Context, step func(func())) ([]source.Object, error) {
			found := func(source.Batch) { step(func() {}) }
			if spec.Options.Dialect.Kind.IsLake() {
				table, err := s.readLake(ctx, plan.Options{Dialect: spec.Options.Dialect, Profile: spec.Options.Profile}, pattern, found)
				return table.Files, err
			} else if spec.Options.Manifest {
				return s.Sources.Under(spec.Options.Profile).ListManifests(ctx, []string{pattern}, found)
			}
			return s.Sources.Under(spec.Options.Profile).ListAll(ctx, []string{pattern}, found)
		})
		if err != nil && !fault.Is(err, fault.FilesMissing) {
			return nil, err
		}
		for _, file := range matched {
			if !seen[file.URL] {
				files, seen[file.URL] = append(files, file), true
			}
		}
	}
	return files, nil
}

// withSum is withSums for a statement that has no job, and so no workers.
func (s *Service) withSum(ctx context.Context, file source.Object) (source.Object, error) {
	return job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (source.Object, error) {
		summed, opener := file, s.Sources.NewOpener()
		defer opener.Close()
		for start := int64(0); file.NeedsSum() && start < file.Size; start += source.SumBlock {
			hash, err := opener.Hash(ctx, source.Block{Object: file, Start: start}, func(int) error { return ctx.Err() })
			if err != nil {
				return file, err
			}
			step(func() { summed.Sum += hash })
		}
		return summed, nil
	})
}

// attachToFormer is for sent files under a label of 0.6, which does not stand for their bytes. The history has those.
func (s *Service) attachToFormer(ctx context.Context, parts []Import) (jobs []catalog.Job, attached bool) {
	parts = slices.Clone(parts)
	for i, part := range parts {
		if part.Former != nil {
			parts[i] = *part.Former
		}
		record, _, err := parts[i].job()
		if err != nil || record.Label == "" {
			return nil, false
		}
		record.Fingerprint = fence.WithoutBytes(record.Fingerprint)
		jobs = append(jobs, job.OnTable(record, part.Table))
	}
	if len(jobs) > 1 {
		joinFingerprints(jobs)
	}
	for i, job := range jobs {
		earlier, attached, err := s.Catalog.Attach(ctx, job)
		if err != nil || !attached || earlier.Fingerprint != job.Fingerprint {
			return nil, false
		}
		ledger := s.LedgerOf(job.Table)
		state, err := ledger.Open(ctx)
		if err != nil {
			return nil, false
		}
		if never, err := ledger.NeverLoaded(ctx, state, earlier.ID, earlier.Created, parts[i].Sent); err != nil || len(never) > 0 {
			return nil, false
		}
		jobs[i] = earlier
	}
	return jobs, true
}
