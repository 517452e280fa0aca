package worker

import (
	"context"
	"slices"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// A pass of a rewrite has two tasks for each shard of the source. One converts the rows that the hidden table lacks.
// The other converts the earlier values of the changed rows once more, and so knows what to delete without reading it.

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

func (t *task) removeCopied(ctx context.Context) (plan.Result, error) {
	from := *t.recipe.Source()
	id, _ := t.req.Recipe.Correction.Host(t.req.Assignment.Task)
	superseded := func(visit func(*columns.Batch) error) error {
		rows := codec.New(from.Table).NewBatcher(visit)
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
	result, err := encode.Copy(superseded, from, t.recipe, t.planned, t.req.Assignment, func(rows encode.Rows) error {
		if err := removal.Reduce(rows.Batch); err != nil {
			return err
		}
		return t.partitioner.Add(rows.Batch, encode.AnyShard, deletions)
	})
	if err != nil {
		return result, err
	}
	result.Rows, result.Corrected.Removed = verify.Digest{}, removal.Report()
	return result, t.partitioner.Flush(deletions)
}
