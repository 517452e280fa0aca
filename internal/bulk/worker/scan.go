package worker

import (
	"context"

	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func (w *Worker) scan(ctx context.Context, t *schema.Table, at mvcc.Timestamp, shard int) verify.Scan {
	return func(index schema.IndexID, visit func(key, value []byte) error) error {
		lo, hi := codec.IndexBounds(shard, t.ID, index)
		return w.Store.ScanLocal(ctx, shard, t.Snapshot(at), lo, hi, visit)
	}
}

// scanRows visits the rows that an index build covers: those committed before its claim.
func (s *session) scanRows(ctx context.Context, shard int, visit func(key, value []byte) error) error {
	unpaced := 0
	return s.scan(ctx, s.claimed.Schema, s.version, shard)(schema.PrimaryID, func(key, value []byte) error {
		if unpaced += len(key) + len(value); unpaced >= paceBatch {
			if err := s.pace(ctx, unpaced); err != nil {
				return err
			}
			unpaced = 0
		}
		return visit(key, value)
	})
}

func (w *Worker) check(ctx context.Context, req CheckRequest) (checked Checked, err error) {
	if err := w.checking.Acquire(ctx, 1); err != nil {
		return checked, err
	}
	defer w.checking.Release(1)
	table := codec.New(req.Table, req.Shards)
	scan := w.scan(w.yielding(ctx), req.Table, req.At, req.Shard)
	if req.Probe != nil {
		checked.Findings, err = verify.Look(table, scan, *req.Probe)
	} else {
		checked.Report, err = verify.Stored(table, scan, req.Indexes)
	}
	return checked, err
}
