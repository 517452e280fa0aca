package stage

import (
	"context"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/mvcc"
)

// ReadSourceAt has the plan of a FROM TABLE read the table that has the name at a timestamp, as it was then.
//
// An import gives its version. Every coordinator has the same, and the safe points of all tables stay below it until
// the catalog has been told which is the source.
func (c *Pipeline) ReadSourceAt(ctx context.Context, p *plan.Plan, at mvcc.Timestamp) error {
	if c.Spec.From == nil || p.Drafted != nil { // a draft has read it, at an earlier version
		return nil
	}
	pinned := at
	if c.Job.IsJoint() { // tables that are published together must be of one moment
		var err error
		if at, err = c.Catalog.SourceTime(ctx, c.Hold); err != nil {
			return err
		}
	}
	view, err := c.Catalog.ViewAt(ctx, at)
	if err != nil {
		return err
	}
	source, err := view.Find(*c.Spec.From)
	if err != nil {
		return err
	}
	if !p.Options.DryRun {
		if err := c.Catalog.PinSource(ctx, c.Job.ID, pinned, source.ID); err != nil {
			return err
		}
	}
	if err := view.Losses.Check(source); err != nil {
		return err
	}
	// After a takeover, part of the copy may already take up its room.
	if err := p.CopyFrom(c.Spec, source, at); err != nil || p.Options.DryRun || c.Job.Epoch > 1 || job.TakesSome(c.Spec.Selects) {
		return err
	}
	return c.CheckCopySpace(ctx, p)
}
