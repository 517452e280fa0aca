package change

import (
	"context"

	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
)

// checkChangesUnskipped is skips.ErrSkipped if the job's file may free a skipped key.
func (c *changing) checkChangesUnskipped(ctx context.Context) error {
	const mostCounted = 1 << 16
	line := c.Spec.Changes.Line
	table, skipped, err := c.SkippedSince(ctx, line)
	if err != nil || skipped.IsEmpty() {
		return err
	}
	freed := map[string]int{} // an UPDATE may give the key to the same row again, or to another
	err = c.eachChangedKey(ctx, table, func(op changes.Op, index int, key []byte) error {
		if index > 0 && !table.Schema.Indexes[index].Unique || !skipped.MayHave(key, line) {
			return nil
		} else if op == changes.Remove {
			freed[string(key)]++
		} else {
			freed[string(key)]--
		}
		if freed[string(key)] == 0 {
			delete(freed, string(key))
		} else if len(freed) > mostCounted {
			return skips.ErrSkipped
		}
		return nil
	})
	for _, times := range freed {
		if times > 0 && err == nil {
			return skips.ErrSkipped
		}
	}
	return err
}

// eachChangedKey visits the keys, in every index, of the rows that the job's file removes or adds.
func (c *changing) eachChangedKey(ctx context.Context, table *codec.Table, visit func(op changes.Op, index int, key []byte) error) error {
	file := c.Spec.Sent[0]
	stored, err := c.Sources.Open(ctx, file, source.Span{End: file.Size})
	if err != nil {
		return err
	}
	defer stored.Close()
	return changes.ReadRows(stored, file.Size, table, func(op changes.Op, rowKey []byte, row []codec.Value) error {
		for i := range table.Schema.Indexes {
			key := rowKey
			if i > 0 {
				key, _ = table.AppendEntry(nil, nil, i, row, rowKey)
			}
			if err := visit(op, i, key); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}
