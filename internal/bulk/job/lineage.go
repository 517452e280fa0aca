package job

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// ChangedSince is as in txn.Client.
func (s *Service) ChangedSince(ctx context.Context, table schema.TableID, snapshot mvcc.Snapshot) (bool, error) {
	return s.txns.ChangedSince(ctx, table, snapshot)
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
