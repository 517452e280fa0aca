package worker

import (
	"context"
	"errors"

	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
)

// addReplacing adds the rows of a draft's file. One that replaces a stored row keeps that one's origin and first key.
func (c *corrector) addReplacing(ctx context.Context, file shard.DraftFile, add draftAdder) error {
	want := make([]bool, len(c.table.Schema.Columns))
	c.table.WantProvenance(want)
	row := make([]codec.Value, len(want)) // of the key that the walk has reached
	whole := codec.AppendPrefix(nil, c.shard, c.table.Schema.ID, c.table.Schema.Indexes[0].ID)
	stored := newKeyWalk(func(visit func(key []byte) error) error {
		return c.eachStored(ctx, file, want, func(key, payload []byte, _ bool) error {
			whole = append(whole[:codec.PrefixLen], key...)
			if err := c.table.DecodeRow(row, whole, payload, want); err != nil {
				return err
			}
			return visit(key)
		})
	})
	var hasher verify.Hasher
	stamper, found := c.table.NewStamper(), &c.result.Corrected
	err := add(ctx, file, func(rows *columns.Batch) error {
		found.AsDrafted.Merge(hasher.Rows(rows))
		stamper.Replace(rows, func(key []byte) []codec.Value {
			if !stored.has(key) {
				return nil
			}
			return row
		})
		found.AsReplacing.Merge(hasher.Rows(rows))
		return nil
	})
	return errors.Join(err, stored.close())
}
