package imports

import (
	"context"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
)

// runDryRun reads and sorts like an import, and compares with a snapshot of the
// table. It claims nothing, and its files never leave their builders.
func (c *importing) runDryRun(ctx context.Context) error {
	p, err := c.planImport(ctx)
	if err != nil {
		return err
	}
	now, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	table, err := view.Find(c.Job.Name())
	if err != nil {
		return err
	}
	if err := c.replan(ctx, p, table); err != nil {
		return err
	}
	release, err := c.Catalog.Pin(ctx, now, append(c.sourceIn(view), table.ID)...)
	if err != nil {
		return err
	}
	defer release()

	if err := c.ReadSourceAt(ctx, p, now); err != nil {
		return err
	}
	guard, err := c.guardReload(ctx, p)
	if err != nil {
		return err
	}
	l, err := c.DryRun(ctx, p, table, now)
	if err != nil {
		return err
	}
	if err := guard.finish(ctx, l); err != nil {
		return err
	}
	return c.Publish(ctx, catalog.Publication{})
}

// sourceIn returns the table that a FROM TABLE reads in a view, if any.
func (c *importing) sourceIn(view *catalog.View) []schema.TableID {
	if c.Spec.From != nil {
		if source, found := view.Table(c.Spec.From.Database, c.Spec.From.Table); found {
			return []schema.TableID{source.ID}
		}
	}
	return nil
}
