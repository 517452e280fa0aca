package imports

import (
	"context"

	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog/fence"
)

// provenance returns what the load adds to its table's lineage.
func (c *importing) provenance(ctx context.Context, l *stage.Load) (p fence.Provenance, err error) {
	removed := uint64(l.Totals.Corrected.RemovedRows())
	p.NoChange = l.Totals.Rows.Count == 0 && removed == 0 && !l.Plan.Options.MarkLoaded
	from := l.Plan.Source()
	if from == nil {
		return p, nil
	}
	p.Sources = from.Table.AsSource(from.At)
	view, err := c.Catalog.ViewAt(ctx, c.Job.Version)
	if err != nil {
		return p, err
	}
	table, err := view.Find(c.Job.Name()) // the plan's may be from before the last load
	if err != nil || !table.Lineage.HasCopyOf(p.Sources...) {
		return p, err
	}
	stored, err := c.Txns.CountRows(ctx, table.ID, table.Snapshot(c.Job.Version))
	p.KeepsRows = uint64(stored) > removed || stored > 0 && l.Plan.Merges() // whose rows keep the columns that it does not give
	return p, err
}
