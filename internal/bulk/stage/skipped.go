package stage

import (
	"bytes"
	"context"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// An import that was published before a removal's claim may have skipped one of its rows: see package skips.
// One that is published later has seen the removal's ticket, and rows that could no longer change.

// SkippedSince is empty for the line 0.
func (c *Pipeline) SkippedSince(ctx context.Context, line mvcc.Timestamp) (*codec.Table, skips.Set, error) {
	if line == 0 {
		return nil, skips.Set{}, nil
	}
	t, err := c.Table(ctx)
	if err != nil {
		return nil, skips.Set{}, err
	}
	skipped, err := c.Catalog.Skipped(ctx, t, line, c.Job.FirstVersion())
	return codec.New(t), skipped, err
}

// CheckUnskipped is skips.ErrSkipped if the job's condition may free a skipped key.
func (c *Pipeline) CheckUnskipped(ctx context.Context, t *schema.Table) error {
	updates := c.Job.Kind == fence.Update
	mayFree := func(index int) bool { return !updates || t.MayChangeKey(index, c.Spec.Transform.Assigns) }
	if c.Spec.Removes == nil || c.Job.Kind == fence.DryRun || updates && !t.MayFreeKeys(c.Spec.Transform.Assigns) {
		return nil
	}
	table, skipped, err := c.SkippedSince(ctx, c.Spec.Removes.Line)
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
func (c *Pipeline) eachHolder(ctx context.Context, table *codec.Table, keys [][]byte, visit func(key []byte, row txn.Item) error) error {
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
