package snapshot

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// filling is the part of a restore that has one table, under one coordinator.
type filling struct{ *stage.Pipeline }

// runRestorePart is the import that fills one staged table. It takes the eight steps of any other: see imports/import.go.
func (c filling) runRestorePart(ctx context.Context) error {
	place, err := c.Files().Place(c.Spec.URL)
	if err != nil {
		return err
	}
	stored, err := c.Spec.RestoreTable.Read(ctx, place)
	if err != nil {
		return err
	}
	all, entries, err := stored.Slices(ctx, place, c.Progress.Beat)
	if err != nil {
		return err
	}
	p, err := c.planRestorePart(ctx, all)
	if err != nil {
		return err
	}
	err = c.Claim(ctx, p, func(*schema.Table) error {
		return fault.New(fault.Conflict, "table %s was changed while it was being restored", c.Name.Table)
	})
	if err != nil {
		return err
	}
	remembers := !stored.History.IsEmpty()
	if remembers {
		withSources := *p.Table // an earlier release's records depend on those that a restore drops
		withSources.Lineage.Sources = stored.Definition.Lineage.Sources
		err := c.LedgerOf(p.Table.ID).PersistMoving(ctx, func(ledger loaded.Ledger, step func()) error {
			return ledger.Adopt(ctx, c.Job, func(add func(loaded.Load) error) (loaded.Summary, error) {
				return stored.History.Read(ctx, place, &withSources, stepping(step, add))
			})
		})
		if err != nil {
			return err
		}
	}
	l, err := c.StageAndVerify(ctx, p)
	if err != nil {
		return err
	}
	if err := backup.CheckEntries(c.Name.Table, int64(l.Totals.Rows.Count)+l.Totals.Filtered, entries); err != nil {
		return err
	}
	return c.Publish(ctx, catalog.Publication{Provenance: fence.Provenance{Sealed: remembers}})
}

func (c filling) planRestorePart(ctx context.Context, all []backup.Slice) (*plan.Plan, error) {
	if p, err := c.SavedPlan(ctx); p != nil || err != nil {
		return p, err
	}
	origin, view, err := c.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	table, err := view.Find(c.Name)
	if err != nil {
		return nil, err
	}
	return plan.Restore(plan.Recipe{Table: table, Options: c.Spec.Options, Origin: origin}, c.Spec.URL, all), nil
}
