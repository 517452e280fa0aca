package change

import (
	"bytes"
	"context"

	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// The imports that came between a statement's line and its ticket have not waited for it: see package skips.
// Its job has waited for them, so by its claim it can tell what they have skipped.

// skippedSince is empty for the line 0.
func (c *changing) skippedSince(ctx context.Context, line mvcc.Timestamp) (*codec.Table, skips.Set, error) {
	if line == 0 {
		return nil, skips.Set{}, nil
	}
	t, err := c.Table(ctx)
	if err != nil {
		return nil, skips.Set{}, err
	}
	skipped, err := c.Catalog.Skipped(ctx, t, line, c.Job.Ticket)
	return codec.New(t), skipped, err
}

// checkSelectionUnskipped is skips.ErrSkipped if the job's condition may free a skipped key.
func (c *changing) checkSelectionUnskipped(ctx context.Context, t *schema.Table) error {
	mayFree := func(index int) bool {
		return c.Job.Kind == fence.Delete || t.MayChangeKey(index, c.Spec.Transform.Assigns)
	}
	if c.Spec.Removes == nil || c.Job.Kind != fence.Delete && !t.MayFreeKeys(c.Spec.Transform.Assigns) {
		return nil
	}
	table, skipped, err := c.skippedSince(ctx, c.Spec.Removes.Line)
	if err != nil || skipped.IsEmpty() {
		return err
	}
	selection, err := encode.NewSelection(ctx, table, *c.Spec.Removes)
	if err != nil {
		return err
	}
	lo, hi := selection.Span(0)
	for _, r := range skipped.Unlisted {
		overlaps := bytes.Compare(codec.WithoutShard(lo), r.Keys.Most) <= 0 && bytes.Compare(r.Keys.Least, codec.WithoutShard(hi)) < 0
		if r.Keys.HasEntries() || overlaps && mayFree(0) {
			return skips.ErrSkipped
		}
	}
	var keys [][]byte
	for key := range skipped.Listed {
		if index, found := t.Index(codec.IndexOf([]byte(key))); found && mayFree(index) {
			keys = append(keys, []byte(key))
		}
	}
	return c.eachHolder(ctx, table, keys, func(key []byte, row txn.Item) error {
		if !row.Found {
			return nil
		}
		takes, err := selection.Has(key, row.Value)
		if takes {
			return skips.ErrSkipped
		}
		return err
	})
}

// eachHolder visits the rows that have some primary or unique keys now.
func (c *changing) eachHolder(ctx context.Context, table *codec.Table, keys [][]byte, visit func(key []byte, row txn.Item) error) error {
	tx, err := c.Txns.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	var rowKeys [][]byte
	err = txn.EachStored(ctx, tx, keys, func(key []byte, item txn.Item) error {
		index, _ := table.Schema.Index(codec.IndexOf(key))
		if index == 0 || !item.Found {
			return visit(key, item)
		}
		rowKey, err := table.RowKeyOf(nil, index, key, item.Value)
		rowKeys = append(rowKeys, rowKey)
		return err
	})
	if err != nil {
		return err
	}
	return txn.EachStored(ctx, tx, rowKeys, visit)
}

// checkChangesUnskipped is skips.ErrSkipped if the job's file may free a skipped key.
func (c *changing) checkChangesUnskipped(ctx context.Context) error {
	const mostCounted = 1 << 16
	line := c.Spec.Changes.Line
	table, skipped, err := c.skippedSince(ctx, line)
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
