package job

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/schema"
)

// ChangedSinceCopy reports whether the rows of a table have changed since a copy read them.
func (s *Service) ChangedSinceCopy(ctx context.Context, source schema.Source) (bool, error) {
	return s.txns.ChangedSince(ctx, source.ID, source.Snapshot)
}

// provenance returns what the load adds to its table's lineage.
func (l *load) provenance(ctx context.Context) (p fence.Provenance, err error) {
	removed := l.totals.Corrected.Removed.Have[schema.PrimaryID].Count
	p.NoChange = l.totals.Rows.Count == 0 && removed == 0 && !l.plan.Options.MarkLoaded
	from := l.plan.Source()
	if from == nil {
		return p, nil
	}
	p.Sources = from.Table.AsSource(from.At)
	view, err := l.Catalog.ViewAt(ctx, l.job.Version)
	if err != nil {
		return p, err
	}
	table, err := view.Find(l.job.Name()) // the plan's may be from before the last load
	if err != nil || !table.Lineage.HasCopyOf(p.Sources...) {
		return p, err
	}
	stored, err := l.txns.CountRows(ctx, table.ID, table.Snapshot(l.job.Version))
	p.KeepsRows = uint64(stored) > removed
	return p, err
}
