package imports

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/timeline"
	"bulkhead/internal/bulk/export"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// planImport is step 1.
func (c *importing) planImport(ctx context.Context) (*plan.Plan, error) {
	if p, err := c.SavedPlan(ctx); err != nil {
		return nil, err
	} else if p != nil {
		c.Progress.Measure(p) // the last coordinator may have been lost before it could report
		return p, nil
	}
	c.Progress.Enter(job.PhasePlan)
	defer timeline.Begin(ctx, "plan")()
	table, err := c.Table(ctx)
	if err != nil {
		return nil, err
	}
	return c.planFor(ctx, table)
}

// replan fits a plan to the table that has the name now. What skip_loaded left out for another table may be needed in this one.
func (c *importing) replan(ctx context.Context, p *plan.Plan, table *schema.Table) error {
	isSame := table.ID == p.Table.ID
	if err := p.Replan(c.Spec, table); err != nil || isSame || p.SkippedFiles == 0 {
		return err
	}
	fresh, err := c.planFor(ctx, table)
	if err == nil {
		*p = *fresh
	}
	return err
}

func (c *importing) planFor(ctx context.Context, table *schema.Table) (*plan.Plan, error) {
	origin, _, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return c.planAt(ctx, table, origin)
}

// A task's output has a part for each shard, which costs its builder as much as several rows do.
const leastTaskPerShard = 1 << 10

// planAt takes the recipe's Origin.
func (c *importing) planAt(ctx context.Context, table *schema.Table, origin mvcc.Timestamp) (*plan.Plan, error) {
	recipe, err := plan.NewRecipe(c.Spec, table, time.Now())
	if err != nil {
		return nil, err
	}
	recipe.Origin, recipe.RowOrigin, recipe.Ticket = origin, c.Catalog.Origins().Import(c.Job.ID), c.Job.Ticket
	if c.Spec.From != nil {
		return plan.Copy(recipe), nil
	}
	cutter := &plan.Cutter{Dialect: c.Spec.Options.Dialect, Workers: c.Participants.Workers, Least: leastTaskPerShard * int64(table.Shards)}
	asked := false
	readAhead := func(files int) {
		if !asked && files >= readAheadFrom {
			asked, c.ahead = true, c.startReadAhead(ctx, recipe)
		}
	}
	listed, err := c.list(ctx, &recipe, func(page source.Batch) {
		// Only a store lists files as they will be planned, so a folder's early tasks would have to be read again.
		// An export's dialect is known only after the listing.
		if len(page.Objects) == 0 || !page.Objects[0].Remote() || slices.ContainsFunc(page.Objects, export.Wrote) {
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
	objects, withdrawals, err := c.withoutLoaded(ctx, &recipe, listed)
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
	p.SkippedFiles, p.IgnoredFiles = len(listed)-len(objects), int(c.Progress.Now().IgnoredFiles)
	p.Withdrawals = withdrawals
	c.Progress.Measure(p)
	if p.Options.MarkLoaded { // it stores no rows
		return p, nil
	}
	return p, c.checkSpace(ctx, p)
}

// checkSpace refuses an import for which some shard lacks room on a majority of its replicas.
func (c *importing) checkSpace(ctx context.Context, p *plan.Plan) error {
	if p.Options.DryRun {
		return nil
	}
	return c.CheckRoom(ctx, "import", p.Table.Shards, p.LeastStored())
}
