package worker

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

// A pass of a rewrite has two tasks for each shard of the source. One converts the rows that the hidden table lacks.
// The other converts the earlier values of the changed rows once more, and so knows what to delete without reading it,
// unless the table is traced.

// scanUncopied visits the rows of one shard that a pass adds: those that have changed, and then those of its new ranges.
func (s *session) scanUncopied(ctx context.Context, from plan.CopyRows, id int, visit func(*columns.Batch) error) error {
	testhook.Wait(ctx, "before-rewrite-scan")
	table := codec.New(from.Table)
	if !from.Rewrites.IsFirst() {
		rows := table.NewBatcher(visit)
		scan, since := s.changesOf(ctx, from, id)
		err := s.Store.ScanChanges(ctx, scan, since, func(key, payload []byte, live bool) error {
			if !live {
				return nil
			}
			return rows.Add(key[codec.PrefixLen:], payload)
		})
		if err == nil {
			err = rows.Flush()
		}
		if err != nil {
			return err
		}
	}
	if keys, some := from.Rewrites.Fresh(); some {
		return s.scanRows(ctx, table, from.At, id, keys, from.Needed(), visit)
	}
	return nil
}

// changesOf returns the scan of what has changed on a shard since the last pass.
func (s *session) changesOf(ctx context.Context, from plan.CopyRows, id int) (store.LocalScan, shard.Since) {
	scan, last := s.wholeShard(ctx, from.Table, from.At, id), from.Rewrites.From
	if keys := from.Rewrites.Copied(); len(keys.Hi) > 0 {
		scan.Hi = slices.Concat(scan.Lo, keys.Hi)
	}
	return scan, shard.Since{Snapshot: last.Snapshot, Settled: last.Settled}
}

func (t *task) removeCopied(ctx context.Context) (result plan.Result, err error) {
	from := *t.recipe.Source()
	id, _ := t.req.Recipe.Correction.Host(t.req.Assignment.Task)
	superseded := func(rows *codec.Batcher) error {
		scan, since := t.changesOf(ctx, from, id)
		err := t.Store.ScanSuperseded(ctx, scan, since, func(key, payload []byte) error {
			return rows.Add(key[codec.PrefixLen:], payload)
		})
		if err != nil {
			return err
		}
		return rows.Flush()
	}
	removal, deletions := encode.NewRemoval(t.planned, encode.AnyShard), laterStreams{t.out, len(t.shuffled)}
	remove := func(copies *columns.Batch) error {
		if err := removal.Reduce(ctx, copies); err != nil {
			return err
		}
		return t.partitioner.Add(copies, encode.AnyShard, deletions)
	}

	source := codec.New(from.Table)
	if _, index, traced := t.recipe.Table.Trace(); traced {
		txns, copies := txn.NewClient(t.Catalog, t.Client), t.planned.NewBatcher(remove)
		err = superseded(source.NewBatcher(func(rows *columns.Batch) error {
			return t.readCopies(ctx, txns, index, rows, copies)
		}))
	} else {
		scan := func(visit func(*columns.Batch) error) error { return superseded(source.NewBatcher(visit)) }
		result, err = encode.Copy(ctx, scan, from, t.recipe, t.planned, t.req.Assignment, func(rows encode.Rows) error {
			return remove(rows.Batch)
		})
	}
	if err != nil {
		return result, err
	}
	found := &result.Corrected
	result.Rows, found.Removed = verify.Digest{}, removal.Report()
	found.Picked, found.Changed = -found.Picked, -found.Changed
	return result, t.partitioner.Flush(deletions)
}

// readCopies finds, by the index of a traced table, the rows that came from some of the source's.
// Only the pass itself changes that table, so any snapshot will do.
func (t *task) readCopies(ctx context.Context, txns *txn.Client, index int, rows *columns.Batch, to *codec.Batcher) error {
	tx, err := txns.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	var entryKeys, rowKeys [][]byte
	for i := range rows.Len {
		trace := encode.TraceOf(columns.AppendEntry(nil, rows.Key(), i))
		entryKeys = append(entryKeys, t.planned.AppendKey(nil, index, []codec.Value{trace}))
	}
	err = eachValue(ctx, tx, entryKeys, func(key, value []byte) error {
		rowKey, err := t.planned.RowKeyOf(nil, index, key, value)
		rowKeys = append(rowKeys, rowKey)
		return err
	})
	if err == nil {
		err = eachValue(ctx, tx, rowKeys, func(key, value []byte) error { return to.Add(key[codec.PrefixLen:], value) })
	}
	if err != nil {
		return err
	}
	return to.Flush()
}

// eachValue fails unless all of the keys have one.
func eachValue(ctx context.Context, tx *txn.Txn, keys [][]byte, visit func(key, value []byte) error) error {
	items, err := tx.BatchGet(ctx, keys)
	for i := 0; i < len(items) && err == nil; i++ {
		if !items[i].Found {
			return fault.New(fault.Corrupt, "verification failed: the new table lacks a row that was copied to it")
		}
		err = visit(keys[i], items[i].Value)
	}
	return err
}
