package encode

import (
	"context"

	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/columns"
)

// Restore is Read for a slice of a backup. The rows were stored under this very definition, so no default or
// CHECK applies again. Only hidden keys and tickets change: the old ones hold timestamps that this cluster may yet give out.
// The result counts as Filtered the deletions, and the rows that a later backup has superseded.
func Restore(
	ctx context.Context, reader backup.SliceReader, recipe *plan.Recipe, a plan.Assignment, visit func(Rows) error,
) (plan.Result, error) {
	var (
		result           plan.Result
		hasher           verify.Hasher
		consumed, count  int64
		origins, numbers [columns.BatchLen]int64
		places           [columns.BatchLen]Place
		renumbered       columns.Batch
		inOrder          [columns.BatchLen]int
	)
	_, hiddenKey := recipe.Table.RowIDColumn()
	stamper, read := reader.Table.NewStamper(), reader.Read
	reader.Read = func(size, stored int) error {
		consumed += int64(stored)
		return read(size, stored)
	}
	entries, err := reader.Rows(ctx, *a.Slice, func(rows *columns.Batch) error {
		if hiddenKey {
			for i := range rows.Len {
				origins[i], numbers[i], inOrder[i] = int64(recipe.Origin), rowNumber(a.ID, uint64(count)+uint64(i)), i
			}
			rows.Slice(&renumbered, 0, rows.Len)
			renumbered.Key()[0] = columns.Column{Field: columns.Number, Numbers: origins[:rows.Len]}
			renumbered.Key()[1] = columns.Column{Field: columns.Number, Numbers: numbers[:rows.Len]}
			stamper.Inherit(&renumbered, reader.Table, rows, inOrder[:rows.Len])
			rows = &renumbered
		}
		stamper.SetTicket(rows, 0)
		result.Rows.Merge(hasher.Rows(rows))
		size := columns.Size(rows.Columns)
		count += int64(rows.Len)
		result.Longest = max(result.Longest, size/rows.Len) // a long row has a batch nearly to itself
		return visit(Rows{Batch: rows, Places: places[:rows.Len], Size: size, Consumed: consumed})
	})
	result.Filtered = entries - count
	return result, err
}
