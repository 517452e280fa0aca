package job

import (
	"context"
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/cluster/catalog"
)

// An index is never published underneath a load, so a build cannot end while an import has its table. A long import
// that arrives during a build therefore reads its files first, which needs no claim, and claims the table afterwards.
// Its tasks make the unfinished index's entries too, so their outputs still count once that index is published.

// readBesideBuild runs such an import's tasks until they are done or the build has ended. The workers keep the
// outputs, and the load finds them there as it does after a takeover. Only that load judges the input.
func (c *coordinator) readBesideBuild(ctx context.Context, p *plan.Plan) error {
	if c.job.Claimed || p.Files == 0 || p.Options.MarkLoaded || c.isBrief(p) || !c.isBesideBuild() {
		return nil
	}
	table, err := c.table(ctx)
	if err != nil {
		return err
	}
	reading := new(*p)
	if reading.Replan(c.spec, table) != nil {
		return nil // the claim will say why
	}
	if reading.NeedsDraft() {
		reading = reading.Draft()
	}
	if err := c.savePlan(ctx, p); err != nil { // another plan would have no use for the outputs
		return err
	}
	c.progress.enter(phaseRead)
	l := c.startLoad(reading, 0)
	if c.ahead.goesWellWhile(c.isBesideBuild) { // the rest of it then overlaps the claim
		return nil
	}
	if err = l.acceptEarlierResults(ctx); err == nil {
		err = l.readUntilBuildEnds(ctx)
	}
	c.ahead, c.resumed = nil, true
	c.resetMeter()
	if encode.IsRefusedByUnfinished(err) { // the index may be gone by the time of the claim
		return nil
	}
	return err
}

func (l *load) readUntilBuildEnds(ctx context.Context) error {
	maybeBad := badInputWatch(l.plan.Options)
	return l.runTasks(ctx, l.order, feedOf(l.results.Todo()), func(result plan.Result) error {
		if maybeBad(result) || !l.isBesideBuild() {
			return schedule.Drain
		}
		return nil
	})
}

func (c *coordinator) isBesideBuild() bool {
	jobs := c.Catalog.Claimed()
	return slices.ContainsFunc(jobs, func(j *catalog.Job) bool {
		return j.ReservesTable() && !j.Paused && j.Name() == c.name
	})
}
