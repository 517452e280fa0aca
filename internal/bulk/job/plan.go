package job

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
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
	return c.planFor(ctx, table)
}

// replan fits a plan to the table that has the name now. What skip_loaded left out for another table may be needed in this one.
func (c *coordinator) replan(ctx context.Context, p *plan.Plan, table *schema.Table) error {
	isSame := table.ID == p.Table.ID
	if err := p.Replan(c.spec, table); err != nil || isSame || p.SkippedFiles == 0 {
		return err
	}
	fresh, err := c.planFor(ctx, table)
	if err == nil {
		*p = *fresh
	}
	return err
}

func (c *coordinator) planFor(ctx context.Context, table *schema.Table) (*plan.Plan, error) {
	recipe, err := plan.NewRecipe(c.spec, table, time.Now())
	if err != nil {
		return nil, err
	}
	if recipe.Origin, _, err = c.Catalog.Now(ctx); err != nil {
		return nil, err
	}
	if c.spec.From != nil {
		return plan.Copy(recipe), nil
	}
	cutter := &plan.Cutter{Dialect: c.spec.Options.Dialect, Workers: c.participants.workers}
	asked := false
	readAhead := func(files int) {
		if !asked && files >= readAheadFrom {
			asked, c.ahead = true, c.startReadAhead(ctx, recipe)
		}
	}
	listed, err := c.list(ctx, &recipe, func(page source.Batch) {
		// A task names its files with their sums, which come only after the listing.
		// Nor is an export's dialect known before then.
		if len(page.Objects) == 0 || page.Objects[0].NeedsSum() || slices.ContainsFunc(page.Objects, export.Wrote) {
			return
		}
		cutter.Listed(page.Objects)
		if readAhead(page.Files); c.ahead != nil {
			tasks, _ := cutter.Early(c.ahead.wanted()) // the whole listing will give the same error
			c.ahead.add(tasks, false)
		}
	})
	if err != nil {
		return nil, err
	}
	if err := recipe.FitExport(listed); err != nil {
		return nil, err
	}
	objects, err := c.withoutLoaded(ctx, &recipe, listed)
	if err == nil && slices.ContainsFunc(objects, source.Object.NeedsSum) {
		if objects, err = c.withSums(ctx, objects); err == nil {
			objects, err = c.withoutLoaded(ctx, &recipe, objects) // those that were only touched
		}
	}
	if err != nil {
		return nil, err
	}
	c.cutForBatch(cutter, objects)
	tasks, fresh, err := cutter.All(objects)
	if err != nil {
		return nil, err
	}
	readAhead(len(objects))
	c.ahead.add(fresh, true)
	p := plan.Import(recipe, tasks)
	p.SkippedFiles, p.IgnoredFiles = len(listed)-len(objects), int(c.progress.now().IgnoredFiles)
	c.progress.measure(p)
	if p.Options.MarkLoaded { // it stores no rows
		return p, nil
	}
	return p, c.checkSpace(ctx, p)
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
	p, err := plan.Decode(stored)
	if err == nil && c.isAbandoned(p.Drafted) {
		p.Drafted = nil
	}
	if err != nil || p.Origin != 0 {
		return p, err
	} else if !c.job.Claimed { // an earlier release's, which is as well made again
		return nil, nil
	}
	p.Origin = c.job.Version
	return p, nil
}
