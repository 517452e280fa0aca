package imports

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
)

// atHand is the files on the server of a statement that has no job, and so no workers. Its own node reads them.
type atHand struct {
	sources *source.Sources
	recipe  plan.Recipe
	// misfit says why there is no recipe.
	misfit error
	listed []source.Object
}

// filesAtHand lists those that are left, since loaded files are often cleared away.
func (s *Service) filesAtHand(ctx context.Context, statement Import) (*atHand, error) {
	h := &atHand{}
	_, spec, err := statement.job()
	if err != nil || source.AreLocal(statement.URLs) {
		return h, err
	}
	h.sources = s.Sources.Under(spec.Options.Profile)
	var table lake.Table
	h.listed, err = job.AskSourceForStatement(ctx, spec.URL, func(ctx context.Context, step func(func())) (_ []source.Object, err error) {
		found, lenient := func(source.Batch) { step(func() {}) }, h.sources.AtHand()
		switch {
		case spec.Options.Dialect.Kind.IsLake():
			table, err = s.readLake(ctx, plan.Options{Dialect: spec.Options.Dialect, Profile: spec.Options.Profile}, spec.URL, found)
			if fault.Is(err, fault.FilesMissing) {
				if left, failure := lenient.List(ctx, strings.TrimSuffix(spec.URL, "/")+"/**", found); failure == nil && len(left) == 0 {
					return nil, nil
				}
			}
			return table.Files, err
		case spec.Options.Manifest:
			return lenient.ListManifests(ctx, spec.Patterns(), found)
		}
		return lenient.ListAll(ctx, spec.Patterns(), found)
	})
	if err != nil || len(h.listed) == 0 {
		return h, err
	}
	// The statement may no longer fit its table, which matters only if a file must be read.
	if _, h.recipe, h.misfit = statement.recipe(); h.misfit == nil {
		h.misfit = cmp.Or(h.recipe.TakeLake(table), h.recipe.FitExport(h.listed))
	}
	return h, nil
}

// filters is as in plan.Recipe.
func (h *atHand) filters() ([]uint64, error) {
	if h.misfit != nil {
		return nil, nil
	}
	return h.recipe.Filters()
}

// mayGiveRows is false if the statement's WHERE keeps none of a file's.
func (h *atHand) mayGiveRows(ctx context.Context, file source.Object) (bool, error) {
	if h.misfit != nil || h.recipe.Transform == nil || h.recipe.Transform.Where == nil {
		return true, h.misfit
	}
	return job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (bool, error) {
		return encode.Keeps(ctx, h.sources, h.recipe, file, func() { step(func() {}) })
	})
}

// readAtHand is read for a file that has been found in another way.
func (s *Service) readAtHand(ctx context.Context, statement Import, file source.Object, summed bool) (none loaded.Read, _ error) {
	spec, recipe, err := statement.recipe()
	if err == nil {
		err = recipe.FitExport([]source.Object{file})
	}
	if err != nil {
		return none, err
	}
	return (&atHand{sources: s.Sources.Under(spec.Options.Profile), recipe: recipe}).read(ctx, file, summed)
}

// read is inspect. Summed also gives the file the sum by which releases before 0.8 knew it.
func (h *atHand) read(ctx context.Context, file source.Object, summed bool) (none loaded.Read, err error) {
	if summed {
		if file, err = h.withSum(ctx, file); err != nil {
			return none, err
		}
	}
	found, err := job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (content.File, error) {
		return encode.Inspect(ctx, h.sources, &h.recipe, file, nil, func(int) error {
			step(func() {})
			return nil
		})
	})
	if err != nil {
		return none, err
	}
	reads, err := h.recipe.Reads(slices.Values([]plan.FileContent{{Object: file, File: found}}), nil)
	if err != nil {
		return none, err
	}
	return slices.Collect(reads)[0], nil
}

func (h *atHand) withSum(ctx context.Context, file source.Object) (source.Object, error) {
	return job.AskSourceForStatement(ctx, file.URL, func(ctx context.Context, step func(func())) (source.Object, error) {
		summed, opener := file, h.sources.NewOpener()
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
