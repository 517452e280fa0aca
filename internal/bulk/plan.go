package bulk

import (
	"context"
	"errors"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog"
)

// planImport is step 1.
func (c *coordinator) planImport(ctx context.Context) (*plan.Plan, error) {
	if p, err := c.savedPlan(ctx); err != nil {
		return nil, err
	} else if p != nil {
		c.progress.measure(p) // the last coordinator may have been lost before it could report
		return p, nil
	}
	c.progress.enter(phasePlan)
	table, err := c.table(ctx)
	if err != nil {
		return nil, err
	}
	recipe, err := plan.NewRecipe(c.spec, table, time.Now())
	if err != nil {
		return nil, err
	}
	objects, err := c.list(ctx)
	if err != nil {
		return nil, err
	}
	if want := c.spec.Options.ExpectFiles; want > 0 && want != len(objects) {
		return nil, fault.New(fault.BadInput, "%s matches %d files, but expect_files is %d", c.spec.URL, len(objects), want)
	}

	layout, _ := c.Catalog.Map()
	recipe.Shards = len(layout.Shards)
	taskSize := plan.TaskSize(objects, c.spec.Options.Dialect, c.totalWorkers(layout))
	files := make([][]format.Piece, len(objects))
	for i, object := range objects {
		if files[i], err = format.Cut(object, c.spec.Options.Dialect, taskSize); err != nil {
			return nil, err
		}
	}
	p := plan.Import(recipe, files, taskSize)
	c.progress.measure(p)
	return p, c.checkSpace(ctx, layout, p)
}

// list gives errCutOff if the listing stands still, since the fault may be this node's alone.
// The heir then waits as long as the source allows.
func (c *coordinator) list(ctx context.Context) ([]source.Object, error) {
	listing, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	job := c.job
	watchdog := time.AfterFunc(listingSilence, func() {
		if layout, _ := c.Catalog.Map(); job.Epoch <= lastListingHandOver && len(heirsOf(job, layout)) > 0 {
			c.progress.beat() // or the heir's wait could pass for a stall, which would hide the cause
			_ = c.Catalog.Report(ctx, job.Hold(), c.progress.now())
			cancel(errCutOff)
		}
	})
	defer watchdog.Stop()
	objects, err := c.Sources.List(listing, c.spec.URL, func(found int) {
		watchdog.Reset(listingSilence)
		c.progress.update(func(p *catalog.Progress) { p.Files = int64(found) })
	})
	if err != nil && errors.Is(context.Cause(listing), errCutOff) {
		return nil, errCutOff
	}
	return objects, err
}

// savedPlan returns the plan of an earlier coordinator, or nil.
func (c *coordinator) savedPlan(ctx context.Context) (*plan.Plan, error) {
	if c.job.Epoch == 1 {
		return nil, nil
	}
	stored, err := c.Catalog.Plan(ctx, c.job.ID)
	if err != nil || stored == nil {
		return nil, err
	}
	return plan.Decode(stored)
}
