package imports

import (
	"context"
	"slices"
	"sync/atomic"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/source"
)

// doubtMisread withdraws the proof by equal keys if a file comes again of which 0.6 made other values. Unlike the cases
// of Recipe.MakesFormerKeys, only the file can tell.
func (g *reloadGuard) doubtMisread(ctx context.Context, found *loaded.Found) error {
	const atOnce = 16
	files := slices.DeleteFunc(found.Repeated(), func(o source.Object) bool { return g.plan.Options.Dialect.KindOf(o) != format.Avro })
	if found.Reading == 0 || len(files) == 0 {
		return nil
	}
	var misread atomic.Bool
	_, err := job.AskSource(ctx, g.Coordinator, func(ctx context.Context, step func(func())) (any, error) {
		group, ctx := goroutines.NewGroup(ctx)
		group.SetLimit(atOnce)
		for _, file := range files {
			group.Go(func() error {
				defer step(g.Progress.Beat)
				has, err := format.HasMovedDecimal(ctx, g.Sources, file)
				misread.CompareAndSwap(false, has)
				return err
			})
		}
		return nil, group.Wait()
	})
	if misread.Load() {
		found.Reading = 0
	}
	return err
}
