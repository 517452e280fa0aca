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

// copied returns what the load adds to its table's lineage, which is nothing if it read files.
func (l *load) copied(ctx context.Context) (fence.Copied, error) {
	from, table := l.plan.From, l.plan.Table
	if from == nil {
		return fence.Copied{}, nil
	}
	view, err := l.Catalog.ViewAt(ctx, l.job.Version)
	if err != nil {
		return fence.Copied{}, err
	}
	table, _ = view.TableByID(table.ID) // the plan's may be from before the last load
	copied := fence.Copied{Sources: from.Table.AsSource(from.At)}
	if !table.Lineage.HasCopyOf(copied.Sources...) {
		return copied, nil
	}
	stored, err := l.txns.CountRows(ctx, table.ID, table.Snapshot(l.job.Version))
	copied.KeepsRows = uint64(stored) > l.totals.Corrected.Removed.Have[schema.PrimaryID].Count
	return copied, err
}
