package catalog

import (
	"context"
	"time"

	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// NoteDispute stops a table's statements and jobs: see tables.NoteDispute.
func (c *Catalog) NoteDispute(ctx context.Context, table schema.TableID, shard int, mostEntries int64) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		tables.NoteDispute(tx, table, shard, mostEntries)
		return nil
	})
}

// EndDispute lets them run again: see tables.EndDispute.
func (c *Catalog) EndDispute(ctx context.Context, table schema.TableID, shard int, entries int64) (ended bool, _ error) {
	return result(ctx, c, func(tx *kv.Tx) (bool, error) { return tables.EndDispute(tx, table, shard, entries), nil })
}

// NoteChecked records that indexes match their table's rows after a loss.
func (c *Catalog) NoteChecked(ctx context.Context, table schema.TableID, acceptedAt time.Time, indexes []schema.IndexID) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		tables.NoteChecked(tx, table, acceptedAt, indexes)
		return nil
	})
}

// NoteBroken records the constraints that an acceptance has yet to list: see tables.NoteBroken.
func (c *Catalog) NoteBroken(ctx context.Context, table schema.TableID, broken []string) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		tables.NoteBroken(tx, table, broken)
		return nil
	})
}

// AcceptLoss has the cluster go on without data that it had confirmed: see fence.AcceptLoss.
func (c *Catalog) AcceptLoss(ctx context.Context, shards []int, tables map[schema.TableID]evidence.LostJobs) error {
	told, err := c.askMetas(ctx)
	if err != nil {
		return err
	}
	return c.change(ctx, once(func(tx *kv.Tx) error { return fence.AcceptLoss(tx, shards, told, tables, time.Now()) }))
}

// AcceptDispute ends a dispute that the operator has had decided: see fence.AcceptDispute.
func (c *Catalog) AcceptDispute(ctx context.Context, table schema.TableID, shards []int, jobs evidence.LostJobs) error {
	return c.change(ctx, once(func(tx *kv.Tx) error {
		fence.AcceptDispute(tx, table, shards, jobs, time.Now())
		return nil
	}))
}

// TakeBack undoes GiveUp, as long as some shard has not gone on without the node.
func (c *Catalog) TakeBack(ctx context.Context, name string) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return evidence.TakeBack(tx, name) }))
}

// Forgotten says what Jobs leaves out for its age.
func (c *Catalog) Forgotten(ctx context.Context) (fence.Forgotten, error) {
	return result(ctx, c, func(tx *kv.Tx) (fence.Forgotten, error) { return fence.ReadForgotten(tx, fence.KeptJobs), nil })
}
