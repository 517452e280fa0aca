package imports

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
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
		verdict := s.checkAttachIn(ctx, s.HistoryOf(statement.Table.ID), statement, earlier)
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

func (s *Service) checkAttachIn(ctx context.Context, history loaded.History, statement Import, earlier catalog.Job) error {
	if err := history.CheckAttach(ctx, earlier); err != nil {
		return err
	}
	if statement.From != nil {
		return history.CheckCopyAttach(ctx, earlier, statement.From)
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
	files, err := history.NeverLoaded(ctx, earlier.ID, sent, listed)
	if err != nil {
		return err
	}
	var renamed []source.Object
	for _, file := range files {
		if file, err = s.withSum(ctx, file); err != nil { // it may only have been touched
			return err
		}
		other, err := history.NeverLoaded(ctx, earlier.ID, sent, []source.Object{file})
		known := len(other) == 0
		// Or it was renamed. If there are more files than before, it may be a twin that came late.
		if err == nil && !known && int64(len(listed)) <= earlier.Progress.Files+earlier.Progress.SkippedFiles {
			known, err = history.HasRead(ctx, earlier, file)
			renamed = append(renamed, file)
		}
		if err != nil {
			return err
		} else if !known {
			return notUnderLabel(earlier, file.URL)
		}
	}
	return s.checkRenamed(ctx, statement, earlier, renamed, listed)
}

// checkRenamed refuses a file with rows that is known by its bytes alone, if another of the listed files has those too.
// The history does not say how often the job has read them.
func (s *Service) checkRenamed(ctx context.Context, statement Import, earlier catalog.Job, renamed, listed []source.Object) (err error) {
	sizes, sums, urls := map[int64]bool{}, map[string]uint64{}, map[loaded.Digest]string{}
	for _, file := range renamed {
		sizes[file.Size], sums[file.URL], urls[loaded.UnderAnyName(file)] = true, file.Sum, file.URL
	}
	for _, file := range listed {
		if !sizes[file.Size] {
			continue
		}
		if file.Sum = sums[file.URL]; !file.IsSummed() {
			if file, err = s.withSum(ctx, file); err != nil {
				return err
			}
		}
		if url, found := urls[loaded.UnderAnyName(file)]; found && url != file.URL {
			if hasRows, err := s.mayHaveRows(ctx, statement, file); hasRows || err != nil {
				return cmp.Or(err, notUnderLabel(earlier, url))
			}
			delete(urls, loaded.UnderAnyName(file))
		}
	}
	return nil
}

// mayHaveRows is findRow for a statement that has no job.
func (s *Service) mayHaveRows(ctx context.Context, statement Import, file source.Object) (bool, error) {
	_, spec, err := statement.job()
	if err != nil {
		return true, err
	}
	recipe, err := plan.NewRecipe(spec, statement.Table, time.Now())
	if err == nil {
		err = recipe.FitExport([]source.Object{file})
	}
	if err != nil {
		return true, err
	}
	pieces, err := format.Cut(file, recipe.Options.Dialect, format.Weight(file, recipe.Options.Dialect))
	if err != nil {
		return true, err
	}
	errFound := errors.New("the file has a row")
	return job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, _ func(func())) (bool, error) {
		whole := plan.Assignment{Task: plan.Task{Pieces: pieces}}
		result, err := encode.Read(ctx, s.Sources, &recipe, codec.New(recipe.Table), whole, func(encode.Rows) error { return errFound })
		if errors.Is(err, errFound) {
			return true, nil
		}
		return result.Failure != nil || len(result.BadRows) > 0 || result.Filtered > 0, err
	})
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
				table, err := s.readLake(ctx, plan.Options{Dialect: spec.Options.Dialect}, pattern, found)
				return table.Files, err
			} else if spec.Options.Manifest {
				return s.Sources.ListManifests(ctx, []string{pattern}, found)
			}
			return s.Sources.ListAll(ctx, []string{pattern}, found)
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
		if never, err := s.HistoryOf(job.Table).NeverLoaded(ctx, earlier.ID, earlier.Created, parts[i].Sent); err != nil || len(never) > 0 {
			return nil, false
		}
		jobs[i] = earlier
	}
	return jobs, true
}
