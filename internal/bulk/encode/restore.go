package encode

import (
	"context"

	"bulkhead/internal/bulk/backup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
)

// Restore is Read for a part of a backup. The rows were stored under this very definition, so no default or
// CHECK applies again. Only hidden keys change: the old ones hold timestamps that this cluster may yet give out.
func Restore(ctx context.Context, place source.Place, recipe *plan.Recipe, table *codec.Table, a plan.Assignment, visit func(Rows) error) (plan.Result, error) {
	var (
		result           plan.Result
		hasher           verify.Hasher
		consumed         int64
		origins, numbers [columns.BatchLen]int64
		places           [columns.BatchLen]Place
	)
	_, hiddenKey := recipe.Table.RowIDColumn()
	if !hiddenKey {
		result.Rows = a.Part.Rows // so what is staged is verified against the digest of the backup's own scan
	}
	err := a.Part.Read(ctx, place, table.Layout(0), func(page backup.Page) error {
		rows := page.Rows
		if hiddenKey {
			for i := range rows.Len {
				origins[i], numbers[i] = int64(recipe.Origin), rowNumber(a.ID, result.Rows.Count+uint64(i))
			}
			rows.Key()[0] = columns.Column{Field: columns.Number, Numbers: origins[:rows.Len]}
			rows.Key()[1] = columns.Column{Field: columns.Number, Numbers: numbers[:rows.Len]}
			result.Rows.Merge(hasher.Rows(rows))
		}
		consumed += int64(page.Stored)
		result.Longest = max(result.Longest, page.Size/rows.Len) // a long row has a page to itself
		return visit(Rows{Batch: rows, Places: places[:rows.Len], Size: page.Size, Consumed: consumed})
	})
	return result, err
}
