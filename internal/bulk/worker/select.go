package worker

import (
	"bytes"
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// scanSource visits the rows that a copy takes of one shard.
func (s *session) scanSource(ctx context.Context, from plan.CopyRows, shard int, visit func(*columns.Batch) error) error {
	if from.Rewrites != nil {
		return s.scanUncopied(ctx, from, shard, visit)
	}
	table, needed := codec.New(from.Table), from.Needed()
	if from.Spares != nil {
		return s.scanUnspared(ctx, from, shard, visit)
	} else if from.Where == nil {
		return s.scanRows(ctx, table, from.At, shard, plan.KeyRange{}, needed, visit)
	}
	selection, err := encode.NewSelection(ctx, table, *from.Where)
	if err != nil {
		return err
	}
	var judged, counted int64
	scan := store.LocalScan{
		Snapshot: from.Table.Snapshot(from.At), Fields: selection.Fields(needed), Where: selection.Constraints(),
		Recount: &counted, Pace: func(n int) error { return s.pace(ctx, n) },
	}
	if scan.Lo, scan.Hi = selection.Span(shard); bytes.Compare(scan.Lo, scan.Hi) >= 0 {
		return nil
	}
	backfiller := table.NewBackfiller(needed)
	err = s.Store.ScanBatches(ctx, scan, table.Layout(0), func(rows *columns.Batch) error {
		return selection.Each(rows, func(matches *columns.Batch, of int) error {
			if judged += int64(of); matches.Len == 0 {
				return nil
			}
			return backfiller.Each(ctx, matches, visit)
		})
	})
	if err != nil {
		return fault.AboutStored(err)
	}
	return confirmScan(shard, counted, judged)
}

// scanUnspared leaves out the rows that meet a condition, but are above its line.
func (s *session) scanUnspared(ctx context.Context, from plan.CopyRows, shard int, visit func(*columns.Batch) error) error {
	table, needed, anyLine := codec.New(from.Table), from.Needed(), *from.Spares
	anyLine.Line = 0
	meeting, err := encode.NewSelection(ctx, table, anyLine)
	if err != nil {
		return err
	}
	earlier, err := encode.NewSelection(ctx, table, schema.EveryRow(from.Spares.Line))
	if err != nil {
		return err
	}
	meeting.Want(needed)
	earlier.Want(needed)
	return s.scanRows(ctx, table, from.At, shard, plan.KeyRange{}, needed, func(rows *columns.Batch) error {
		later, err := earlier.Others(rows)
		if err != nil {
			return err
		} else if len(later) == 0 {
			return visit(rows)
		}
		others, err := meeting.Others(rows)
		if err != nil {
			return err
		}
		spared := slices.DeleteFunc(later, func(i int) bool { _, found := slices.BinarySearch(others, i); return found })
		if len(spared) == rows.Len {
			return nil
		}
		rows.Remove(spared)
		return visit(rows)
	})
}
