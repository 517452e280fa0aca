package worker

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// readTask visits the rows that an import's task makes, from files, a backup or a shard of another table.
func (s *session) readTask(ctx context.Context, a plan.Assignment, visit func(encode.Rows) error) (plan.Result, error) {
	switch kind := s.recipe.Input.Kind.(type) {
	case plan.ReadFiles:
		return encode.Read(ctx, s.Sources, s.recipe, s.planned, a, visit)
	case plan.RestoreRows:
		reader, release, err := s.admitSlice(ctx, kind.URL, s.recipe.Options.Profile, a.Slice)
		if err != nil {
			return plan.Result{}, err
		}
		defer release()
		return encode.Restore(ctx, reader, s.recipe, a, visit)
	case plan.ApplyChanges:
		return s.readChanges(ctx, a, visit, func(*columns.Batch) error { return nil })
	case plan.CopyRows:
		scan := func(visit func(*columns.Batch) error) error { return s.scanSource(ctx, kind, a.ID, visit) }
		return encode.Copy(ctx, scan, kind, s.recipe, s.planned, a, visit)
	default:
		return plan.Result{}, fault.New(fault.Internal, "a task of the kind %T reads no rows", kind)
	}
}

// scanRows visits a range of a shard's rows at a timestamp, with the columns that want marks.
// It fails unless they are as many as the store counts by other means.
func (s *session) scanRows(ctx context.Context, table *codec.Table, at mvcc.Timestamp, shard int, keys plan.KeyRange, want []bool, visit func(*columns.Batch) error) error {
	return s.newRowScan(ctx, table, at, shard, keys, want).each(ctx, s.Store, visit)
}

// rowScan reads some columns of a range of a shard's rows.
type rowScan struct {
	store.LocalScan
	table *codec.Table
	want  []bool
	// proves is as in codec.Backfiller.
	proves bool
}

func (s *session) newRowScan(
	ctx context.Context, table *codec.Table, at mvcc.Timestamp, shard int, keys plan.KeyRange, want []bool,
) rowScan {
	scan := store.LocalScan{
		Snapshot: table.Schema.Snapshot(at), Fields: table.Fields(0, want),
		Pace: func(n int) error { return s.pace(ctx, n) },
	}
	scan.Lo, scan.Hi = codec.IndexBounds(shard, table.Schema.ID, schema.PrimaryID)
	if len(keys.Hi) > 0 {
		scan.Hi = slices.Concat(scan.Lo, keys.Hi)
	}
	scan.Lo = slices.Concat(scan.Lo, keys.Lo)
	scan.Recount = new(int64)
	return rowScan{LocalScan: scan, table: table, want: want}
}

func (r rowScan) each(ctx context.Context, from *store.Store, visit func(*columns.Batch) error) error {
	backfiller := r.table.NewBackfiller(r.want)
	backfiller.Proves = r.proves
	var scanned int64
	err := from.ScanBatches(ctx, r.LocalScan, r.table.Layout(0), func(rows *columns.Batch) error {
		return backfiller.Each(ctx, rows, func(rows *columns.Batch) error {
			scanned += int64(rows.Len)
			return visit(rows)
		})
	})
	if err != nil || r.Recount == nil {
		return err
	}
	return confirmScan(codec.ShardOf(r.Lo), *r.Recount, scanned)
}

func confirmScan(shard int, counted, scanned int64) error {
	if counted != scanned {
		return fault.New(fault.Corrupt, "verification failed on shard %d: it holds %d rows, but its scan gave %d", shard, counted, scanned)
	}
	return nil
}
