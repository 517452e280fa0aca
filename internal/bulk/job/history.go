package job

import (
	"context"

	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/schedule"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// RecentHistory visits the records in a span of a table's ledger that were written between two timestamps, a page at a time.
func (c *Coordinator) RecentHistory(
	ctx context.Context, table *schema.Table, keys txn.Span, since, at mvcc.Timestamp, visit func([]loaded.Record) error,
) error {
	var next []worker.RecentHistoryRequest
	for _, shard := range loaded.Shards(table) {
		next = append(next, worker.RecentHistoryRequest{At: at, Since: since, Shard: shard, Lo: keys.Lo, Hi: keys.Hi})
	}
	for len(next) > 0 {
		round := next
		next = nil
		err := TableWork[worker.RecentHistoryRequest, []loaded.Record]{
			Table: table, Items: round, Unit: func(req worker.RecentHistoryRequest) schedule.Unit { return c.Fleet.Hosted(req.Shard) },
			Call: func(ctx context.Context, addr string, order worker.Order, req worker.RecentHistoryRequest) ([]loaded.Record, error) {
				req.Order = order
				return worker.RecentHistory.Call(ctx, c.Client, addr, req)
			},
			Done: func(req worker.RecentHistoryRequest, page []loaded.Record) error {
				if rest, more := req.After(page); more {
					next = append(next, rest)
				}
				return visit(page)
			},
		}.Do(ctx, c)
		if err != nil {
			return err
		}
	}
	return nil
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
