package imports

import (
	"context"
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
)

// An index is never published underneath a load, so a build cannot end while an import has its table. A long import
// that arrives during a build therefore reads its files first, which needs no claim, and claims the table afterwards.
// Its tasks make the unfinished index's entries too, so their outputs still count once that index is published.

// readBesideBuild runs such an import's tasks until they are done or the build has ended. The workers keep the
// outputs, and the load finds them there as it does after a takeover. Only that load judges the input.
func (c *importing) readBesideBuild(ctx context.Context, p *plan.Plan) error {
	if c.Job.Claimed || p.Files == 0 || p.Options.MarkLoaded || c.IsBrief(p) || !c.isBesideBuild() {
		return nil
	}
	table, err := c.Table(ctx)
	if err != nil {
		return err
	}
	reading := new(*p)
	if reading.Replan(c.Spec, table) != nil {
		return nil // the claim will say why
	}
	if reading.NeedsDraft() {
		reading = reading.Draft()
	}
	if err := c.SavePlan(ctx, p); err != nil { // another plan would have no use for the outputs
		return err
	}
	c.Progress.Enter(job.PhaseRead)
	l := c.StartLoad(reading, 0)
	if c.ahead.goesWellWhile(c.isBesideBuild) { // the rest of it then overlaps the claim
		return nil
	}
	if err = l.AcceptEarlierResults(ctx); err == nil {
		err = c.readUntilBuildEnds(ctx, l)
	}
	c.ahead, c.Resumed = nil, true
	c.ResetMeter()
	if encode.IsRefusedByUnfinished(err) { // the index may be gone by the time of the claim
		return nil
	}
	return err
}

func (c *importing) readUntilBuildEnds(ctx context.Context, l *stage.Load) error {
	maybeBad := badInputWatch(l.Plan.Options)
	return c.RunTasks(ctx, l.Order, stage.FeedOf(l.Results.Todo()), func(result plan.Result) error {
		if maybeBad(result) || !c.isBesideBuild() {
			return schedule.Drain
		}
		return nil
	})
}

func (c *importing) isBesideBuild() bool {
	jobs := c.Catalog.Claimed()
	return slices.ContainsFunc(jobs, func(j *catalog.Job) bool {
		return j.ReservesTable() && !j.Paused && j.Name() == c.Name
	})
}
