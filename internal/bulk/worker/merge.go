package worker

import (
	"cmp"
	"context"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
)

// mergeDraft lays a draft's partial rows over the stored ones. It reads those only now that the shard guards their keys, so no write is lost.
func (c *corrector) mergeDraft(ctx context.Context, files []shard.DraftFile, a plan.Assignment) error {
	all := make([]bool, len(c.table.Schema.Columns))
	for position, column := range c.table.Schema.Columns {
		all[position] = !column.Dropped
	}
	stored := c.walkStored(ctx, files, all)
	layout := codec.New(c.recipe.Options.OnDuplicate.DraftTable(c.table.Schema)).Layout(0)
	result, err := encode.Merge{
		Draft: func(visit func(*columns.Batch) error) (err error) {
			for i := 0; i < len(files) && err == nil; i++ {
				err = c.readDraft(ctx, files[i], layout, visit)
			}
			return err
		},
		Stored: func(key []byte) (encode.Match, []byte) {
			if !stored.has(key) {
				return encode.Unstored, nil
			} else if stored.stays {
				return encode.Stays, nil
			}
			return encode.Updated, stored.payload
		},
		Put: func(rows, replaced *columns.Batch) error {
			c.noteLongest(replaced)
			return c.put(ctx, rows, replaced)
		},
	}.Run(ctx, c.recipe, c.table, a)
	result.Longest = max(result.Longest, c.result.Longest)
	c.result = result
	return cmp.Or(stored.close(), err)
}
