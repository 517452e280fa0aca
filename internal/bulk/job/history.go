package job

import (
	"context"

	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// RecentHistory returns the records of a table's loaded files that were written between two timestamps.
func (c *Coordinator) RecentHistory(
	ctx context.Context, table *schema.Table, since, at mvcc.Timestamp,
) (all []loaded.Record, _ error) {
	err := TableWork[int, []loaded.Record]{
		Table: table, Items: loaded.Shards(table), Unit: c.Fleet.Hosted,
		Call: func(ctx context.Context, addr string, order worker.Order, shard int) ([]loaded.Record, error) {
			req := worker.RecentHistoryRequest{Order: order, At: at, Since: since, Shard: shard}
			return worker.RecentHistory.Call(ctx, c.Client, addr, req)
		},
		Done: func(_ int, records []loaded.Record) error {
			all = append(all, records...)
			return nil
		},
	}.Do(ctx, c)
	return all, err
}

// TakesSome reports whether a statement has a WHERE, so that its source's size says nothing of the room that it needs.
func TakesSome(where *schema.Condition) bool { return where != nil && where.Expression != "true" }

// ChangedSince is as in txn.Client.
func (s *Service) ChangedSince(ctx context.Context, table schema.TableID, snapshot mvcc.Snapshot) (bool, error) {
	return s.Txns.ChangedSince(ctx, table, snapshot)
}

// LedgerOf returns a table's loaded files.
func (s *Service) LedgerOf(table schema.TableID) loaded.Ledger {
	return loaded.Ledger{Catalog: s.Catalog, Txns: s.Txns, Table: table}
}

// LedgerOf returns a table's loaded files, and counts the work on them as the job's progress.
func (c *Coordinator) LedgerOf(table schema.TableID) loaded.Ledger {
	return loaded.Ledger{Catalog: c.Catalog, Txns: c.Txns, Table: table, Progress: c.Progress.Beat, Stuck: c.doubtReach}
}
