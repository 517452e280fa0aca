package worker

import (
	"cmp"
	"context"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/changes"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/store"
)

// applyChanges makes entries for the rows that a statement adds, and deletions for those that it removes.
func (t *task) applyChanges(ctx context.Context) (plan.Result, error) {
	removal, deletions := encode.NewRemoval(t.planned, encode.AnyShard), laterStreams{t.out, len(t.shuffled)}
	removed := t.takePartitioner()
	defer t.putPartitioner(removed)
	result, err := t.readChanges(ctx, t.req.Assignment, t.adding(ctx), func(rows *columns.Batch) error {
		if err := cmp.Or(t.pace(ctx, columns.Size(rows.Columns)), yield.Pause(ctx), removal.Reduce(ctx, rows)); err != nil {
			return err
		}
		return removed.Add(rows, encode.AnyShard, deletions)
	})
	if err != nil {
		return result, err
	}
	result.Corrected.Removed = removal.Report()
	return result, removed.Flush(deletions)
}

// readChanges visits the rows of one task. The statement has converted and checked them.
func (s *session) readChanges(
	ctx context.Context, a plan.Assignment, add func(encode.Rows) error, remove func(*columns.Batch) error,
) (result plan.Result, err error) {
	var hasher verify.Hasher
	var places [columns.BatchLen]encode.Place
	var consumed int64
	batchers := [...]*codec.Batcher{
		changes.Remove: s.planned.NewBatcher(remove),
		changes.Add: s.planned.NewBatcher(func(rows *columns.Batch) error {
			result.Rows.Merge(hasher.Rows(rows))
			return add(encode.Rows{Batch: rows, Places: places[:rows.Len], Size: columns.Size(rows.Columns), Consumed: consumed})
		}),
	}
	file, err := s.Sources.Open(ctx, s.recipe.Input.Kind.(plan.ApplyChanges).File, a.Span)
	if err != nil {
		return result, err
	}
	defer file.Close()
	err = changes.Read(file, a.Bytes(), func(op changes.Op, key, payload []byte) error {
		consumed, result.Longest = consumed+int64(len(key)+len(payload)), max(result.Longest, len(payload))
		return batchers[op].Add(key, payload)
	})
	if err == nil {
		err = cmp.Or(batchers[changes.Remove].Flush(), batchers[changes.Add].Flush())
	}
	return result, err
}

// checkUnwritten fails if a load removes a row that was written between its statement's snapshot and the
// job's version. The shard itself looks for later writes.
func (s *session) checkUnwritten(ctx context.Context, req StageRequest, load *store.Load) error {
	read := req.Recipe.Snapshot
	if kind, ok := req.Recipe.Input.Kind.(plan.ApplyChanges); ok {
		read = kind.Snapshot
	}
	if read.At == 0 || req.Recipe.Removes == nil || req.Recipe.Options.DryRun {
		return nil
	}
	table, err := s.claimedTable(ctx)
	if err != nil {
		return err
	}
	return s.Store.CheckUnwritten(ctx, s.wholeShard(ctx, table.Schema, req.Version, req.Shard), read, load)
}
