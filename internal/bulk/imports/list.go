package imports

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/lake"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
)

func (s *Service) readLake(ctx context.Context, options plan.Options, url string, found func(source.Batch)) (lake.Table, error) {
	if options.Dialect.Kind == format.Delta {
		return lake.Delta(ctx, s.Sources.Under(options.Profile), url, options.OnDuplicate != "", found)
	}
	return lake.Iceberg(ctx, s.Sources.Under(options.Profile), url, found)
}

func (c *importing) refuseLakeFiles(ctx context.Context, files []source.Object) error {
	_, err := job.AskSource(ctx, c.Coordinator, func(ctx context.Context, step func(func())) (any, error) {
		return nil, lake.RefuseMarked(ctx, files, func(ctx context.Context, o source.Object) (bool, error) {
			defer step(c.Progress.Beat)
			switch c.Spec.Options.Dialect.KindOf(o) {
			case format.Parquet:
				return lake.IsMarkedParquet(ctx, c.Files(), o)
			case format.Avro:
				return lake.IsMarkedAvro(ctx, c.Files(), o)
			default:
				return false, nil
			}
		})
	})
	return err
}

// list also applies expect_files. It gives the recipe the columns of a table in a lake.
func (c *importing) list(ctx context.Context, recipe *plan.Recipe, found func(source.Batch)) ([]source.Object, error) {
	defer timeline.Begin(ctx, "list")()
	list := c.Files().ListAll
	var table lake.Table
	if c.Spec.Options.Dialect.Kind.IsLake() {
		list = func(ctx context.Context, urls []string, found func(source.Batch)) (_ []source.Object, err error) {
			table, err = c.service.readLake(ctx, c.Spec.Options, urls[0], found)
			return table.Files, err
		}
	} else if c.Spec.Sent != nil {
		list = c.listSent
	} else if c.Spec.Options.Manifest {
		list = c.Files().ListManifests
	}
	var belowHidden []source.Object
	objects, err := job.AskSource(ctx, c.Coordinator, func(ctx context.Context, step func(func())) ([]source.Object, error) {
		return list(ctx, c.Spec.Patterns(), func(batch source.Batch) {
			step(func() {
				belowHidden = append(belowHidden, batch.BelowHiddenLog...)
				c.Progress.Update(func(p *catalog.Progress) {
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
	if want := c.Spec.Options.ExpectFiles; err == nil && want > 0 && want != len(objects) {
		kind := fault.BadInput
		if len(objects) < want {
			kind = fault.FilesMissing
		}
		return nil, fault.New(kind, "%s matches %d files, but expect_files is %d", c.Spec.URL, len(objects), want)
	}
	if err == nil {
		err = c.checkReplacement(ctx, objects)
	}
	if err == nil && c.Job.ID == 0 { // a batch with no record saves no plan
		c.Spec.Sent = objects
	}
	return objects, err
}

// listSent needs no patterns. Only a pipeline sends a manifest.
func (c *importing) listSent(ctx context.Context, _ []string, found func(source.Batch)) ([]source.Object, error) {
	if c.Spec.Options.Manifest {
		return c.Files().ListedBy(ctx, c.Spec.Sent, found)
	}
	return c.Spec.Sent, nil
}

// checkReplacement refuses a replace_where whose input is empty or blank. That is what a failed command leaves in a pipe or
// a file, and the job would only remove rows. A table in a lake has its log to say that it is empty.
// LOAD DATA has judged its file before it was respelled.
func (c *importing) checkReplacement(ctx context.Context, files []source.Object) error {
	dialect := c.Spec.Options.Dialect
	if c.Spec.Removes == nil || dialect.Kind.IsLake() || c.Spec.IsLoadData {
		return nil
	}
	for _, file := range files {
		hasContent, err := job.AskSource(ctx, c.Coordinator, func(ctx context.Context, step func(func())) (bool, error) {
			defer step(c.Progress.Beat)
			return format.HasContent(ctx, c.Files(), file, dialect)
		})
		if hasContent || err != nil {
			return err
		}
	}
	return fault.New(fault.BadInput, "%s is empty, so replace_where would only remove rows: "+
		"if that is meant, use DELETE, or a file that has only its header", c.Spec.URL)
}
