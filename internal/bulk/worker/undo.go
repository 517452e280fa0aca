package worker

import (
	"context"
	"errors"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// undo is the task of one shard. It fails if one of the load's rows has changed by the undo's own version. Nothing
// keeps writers off those rows until the undo has staged its files, so the shard looks again after that.
func (t *task) undo(ctx context.Context, undo plan.UndoLoad) (plan.Result, error) {
	load := undo.Load
	testhook.Wait(ctx, "before-undo-scan")
	t.partitioner.CheckKeys = true // an index may be newer than the rows that come back
	return t.correct(ctx, func(c *corrector) error {
		var hasher verify.Hasher
		comparer := &rowComparer{table: c.table}
		going := c.table.NewBatcher(func(rows *columns.Batch) error {
			c.noteLongest(rows)
			return c.remove(rows)
		})
		coming := c.table.NewBatcher(func(rows *columns.Batch) error {
			c.result.Rows.Merge(hasher.Rows(rows))
			return c.add(rows)
		})
		scan := c.wholeShard(ctx, c.table.Schema, c.snapshot.At, c.shard)
		err := c.scanUndone(ctx, scan, undo, func(row store.LoadedRow) error {
			key := row.Key[codec.PrefixLen:]
			if !load.Keys.Has(key) { // it is of another job in the same group
				return nil
			}
			if err := c.checkUnchanged(load, comparer, row); err != nil {
				return err
			}
			c.result.Longest = max(c.result.Longest, len(row.Before.Payload))
			switch {
			case row.Before.Live && row.Now.Live:
				c.result.Corrected.Replaced++
				return errors.Join(going.Add(key, row.Now.Payload), coming.Add(key, row.Before.Payload))
			case row.Before.Live:
				return coming.Add(key, row.Before.Payload)
			case row.Now.Live:
				return going.Add(key, row.Now.Payload)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return errors.Join(going.Flush(), coming.Flush())
	})
}

// checkUnchanged goes by values, so that a row which a later undo has brought back counts as the same.
func (c *corrector) checkUnchanged(load fence.PastLoad, rows *rowComparer, row store.LoadedRow) error {
	if same, err := rows.same(row.Key, row.Now, row.After); same || err != nil {
		return err
	}
	which := "one of its rows"
	if _, hidden := c.table.Schema.RowIDColumn(); !hidden {
		which = "its row with primary key '" + c.table.Describe(0, row.Key) + "'"
	}
	return fault.New(fault.BadInput, "job %d cannot be undone: %s has changed since", load.Job, which).WithCode(shard.CodeRowChanged)
}
