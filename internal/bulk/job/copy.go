package job

import (
	"context"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// sourceIn returns the table that a FROM TABLE reads in a view, if any.
func (c *coordinator) sourceIn(view *catalog.View) []schema.TableID {
	if c.spec.From != nil {
		if source, found := view.Table(c.spec.From.Database, c.spec.From.Table); found {
			return []schema.TableID{source.ID}
		}
	}
	return nil
}

// readSourceAt has the plan of a FROM TABLE read the table that has the name at a timestamp, as it was then.
//
// An import gives its version. Every coordinator has the same, and the safe points of all tables stay below it until
// the catalog has been told which is the source.
func (c *coordinator) readSourceAt(ctx context.Context, p *plan.Plan, at mvcc.Timestamp) error {
	if c.spec.From == nil || p.Drafted != nil { // a draft has read it, at an earlier version
		return nil
	}
	pinned := at
	if c.job.IsJoint() { // tables that are published together must be of one moment
		var err error
		if at, err = c.Catalog.SourceTime(ctx, c.hold); err != nil {
			return err
		}
	}
	view, err := c.Catalog.ViewAt(ctx, at)
	if err != nil {
		return err
	}
	source, err := view.Find(*c.spec.From)
	if err != nil {
		return err
	}
	if !p.Options.DryRun {
		if err := c.Catalog.PinSource(ctx, c.job.ID, pinned, source.ID); err != nil {
			return err
		}
	}
	if err := view.Losses.Check(source); err != nil {
		return err
	}
	// After a takeover, part of the copy may already take up its room.
	if err := p.CopyFrom(c.spec, source, at); err != nil || p.Options.DryRun || c.job.Epoch > 1 || takesSome(c.spec.Selects) {
		return err
	}
	return c.checkCopySpace(ctx, p)
}

// takesSome reports whether a statement has a WHERE, so that its source's size says nothing of the room that it needs.
func takesSome(where *schema.Condition) bool { return where != nil && where.Expression != "true" }
