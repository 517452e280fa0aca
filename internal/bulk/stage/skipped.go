package stage

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store/remote"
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
	if slices.ContainsFunc(skipped.Unlisted, func(r skips.Record) bool { return r.Keys.HasEntries() }) {
		return skips.ErrSkipped
	} else if mayFree(0) {
		if err := c.checkTakesNoneOf(ctx, table.Schema, selection, skipped.Unlisted); err != nil {
			return err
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
		return checkSpares(selection, key, row.Value)
	})
}

func checkSpares(selection *encode.Selection, key, payload []byte) error {
	takes, err := selection.Has(key, payload)
	if takes {
		return skips.ErrSkipped
	}
	return err
}

// checkTakesNoneOf judges the rows within the bounds of imports that have skipped too many to list.
func (c *Pipeline) checkTakesNoneOf(ctx context.Context, t *schema.Table, selection *encode.Selection, unlisted []skips.Record) error {
	spans := spansOf(selection, unlisted)
	if len(spans) == 0 {
		return nil
	}
	tx, err := c.Txns.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	rows := tx.Scan(txn.Range{Table: t.ID, Index: schema.PrimaryID, Shards: t.ShardIDs(), Spans: spans, Fields: selection.Fields(nil)})
	for {
		key, payload, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if err := checkSpares(selection, key, payload); err != nil {
			return err
		}
	}
}

// spansOf joins the records' bounds, and leaves out what the selection cannot reach.
func spansOf(selection *encode.Selection, unlisted []skips.Record) (spans []remote.Span) {
	lo, hi := selection.Span(0)
	prefix := len(codec.WithoutShard(lo[:codec.PrefixLen]))
	lo, hi = codec.WithoutShard(lo), codec.WithoutShard(hi)
	byLeast := func(a, b skips.Record) int { return bytes.Compare(a.Keys.Least, b.Keys.Least) }
	for _, r := range slices.SortedFunc(slices.Values(unlisted), byLeast) {
		from := slices.MaxFunc([][]byte{lo, r.Keys.Least}, bytes.Compare)
		to := slices.MinFunc([][]byte{hi, append(slices.Clip(r.Keys.Most), 0)}, bytes.Compare)
		if bytes.Compare(from, to) < 0 {
			spans, lo = append(spans, remote.Span{Lo: from[prefix:], Hi: to[prefix:]}), to
		}
	}
	return spans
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
