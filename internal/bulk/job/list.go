package job

import (
	"context"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
)

// askSource runs a call that this node alone makes to the source. The call passes each sign of life to step, with what it
// has to do for it. If it stands still or a mount fails it, the answer is errCutOff, since the fault may be this node's.
// The successor then waits as long as the source allows.
func askSource[T any](ctx context.Context, c *coordinator, call func(ctx context.Context, step func(func())) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := c.job
	stepAside := func() {
		if layout, _ := c.Catalog.Map(); job.Progress.HandOvers == 0 && len(successorsOf(job, layout)) > 0 {
			c.progress.beat() // or the successor's wait could pass for a stall, which would hide the cause
			cancel(errCutOff)
		}
	}
	answer, err := watchSource(ctx, stepAside, call)
	if fault.Is(err, fault.SourceDown) && !source.IsRemote(c.spec.URL) {
		stepAside()
	}
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	return answer, err
}

// watchSource calls onSilence if a call takes no step for sourceSilence. One to a hung mount heeds no context,
// so it is left behind when that ends, and its steps do nothing.
func watchSource[T any](ctx context.Context, onSilence func(), call func(ctx context.Context, step func(func())) (T, error)) (none T, _ error) {
	watchdog := time.AfterFunc(sourceSilence, onSilence)
	defer watchdog.Stop()
	var stepping sync.Mutex
	var answer T
	done := make(chan error, 1)
	go func() {
		var err error
		defer func() { done <- err }()
		defer goroutines.Recover("reading the source", &err)
		answer, err = call(ctx, func(do func()) {
			stepping.Lock()
			defer stepping.Unlock()
			if ctx.Err() == nil {
				watchdog.Reset(sourceSilence)
				do()
			}
		})
	}()
	select {
	case err := <-done:
		if ctx.Err() == nil {
			return answer, err
		}
	case <-ctx.Done():
	}
	stepping.Lock() // a step may be under way
	defer stepping.Unlock()
	return none, context.Cause(ctx)
}

func (s *Service) readLake(ctx context.Context, options plan.Options, url string, found func(source.Batch)) (lake.Table, error) {
	if options.Dialect.Kind == format.Delta {
		return lake.Delta(ctx, s.Sources, url, options.OnDuplicate != "", found)
	}
	return lake.Iceberg(ctx, s.Sources, url, found)
}

func (c *coordinator) refuseLakeFiles(ctx context.Context, files []source.Object) error {
	_, err := askSource(ctx, c, func(ctx context.Context, step func(func())) (any, error) {
		return nil, lake.RefuseMarked(ctx, files, func(ctx context.Context, o source.Object) (bool, error) {
			defer step(c.progress.beat)
			switch c.spec.Options.Dialect.KindOf(o) {
			case format.Parquet:
				return lake.IsMarkedParquet(ctx, c.Sources, o)
			case format.Avro:
				return lake.IsMarkedAvro(ctx, c.Sources, o)
			default:
				return false, nil
			}
		})
	})
	return err
}

// list also applies expect_files. It gives the recipe the columns of a table in a lake.
func (c *coordinator) list(ctx context.Context, recipe *plan.Recipe, found func(source.Batch)) ([]source.Object, error) {
	list := c.Sources.ListAll
	var table lake.Table
	if c.spec.Options.Dialect.Kind.IsLake() {
		list = func(ctx context.Context, urls []string, found func(source.Batch)) (_ []source.Object, err error) {
			table, err = c.readLake(ctx, c.spec.Options, urls[0], found)
			return table.Files, err
		}
	} else if c.spec.Sent != nil {
		list = func(context.Context, []string, func(source.Batch)) ([]source.Object, error) { return c.spec.Sent, nil }
	} else if c.spec.Options.Manifest {
		list = c.Sources.ListManifests
	}
	var belowHidden []source.Object
	objects, err := askSource(ctx, c, func(ctx context.Context, step func(func())) ([]source.Object, error) {
		return list(ctx, c.spec.Patterns(), func(batch source.Batch) {
			step(func() {
				belowHidden = append(belowHidden, batch.BelowHiddenLog...)
				c.progress.update(func(p *catalog.Progress) {
					p.Files, p.IgnoredFiles, p.Doubt = int64(batch.Files), int64(batch.Ignored), batch.Doubt
				})
				found(batch)
			})
		})
	})
	if err == nil && belowHidden != nil {
		err = c.refuseLakeFiles(ctx, belowHidden)
	}
	if err == nil {
		err = recipe.TakeLake(table)
	}
	if want := c.spec.Options.ExpectFiles; err == nil && want > 0 && want != len(objects) {
		kind := fault.BadInput
		if len(objects) < want {
			kind = fault.FilesMissing
		}
		return nil, fault.New(kind, "%s matches %d files, but expect_files is %d", c.spec.URL, len(objects), want)
	}
	return objects, err
}
