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

// refusePutBack fails an undo if a row that was inserted since the load meets the condition by which that removed rows.
// Where the table generates keys, nothing else could tell that it is one of those, put back by hand.
//
// A row's origin does not say exactly when it came, since a transaction may begin long before it commits. So it is
// looked for in the table as that was before the load.
func (c *corrector) refusePutBack(ctx context.Context, undo plan.UndoLoad) error {
	if undo.PutBack == nil {
		return nil
	}
	table := codec.New(undo.PutBack.Table)
	selection, err := encode.NewSelection(ctx, table, undo.PutBack.Where)
	if err != nil {
		return err
	}
	p, _ := table.Schema.Provenance()
	want, inserted := make([]bool, len(table.Schema.Columns)), schema.Origins(schema.Inserted())
	if old := undo.PutBack.OldRows; old != 0 {
		inserted = schema.Origins(schema.Inserted(), schema.OriginRange{First: old, Last: old})
	}
	want[p.Origin] = true
	now := c.wholeShard(ctx, c.table.Schema, c.snapshot.At, c.shard)
	now.Fields, now.Where = selection.Fields(want), slices.Concat(selection.Constraints(), table.OriginConstraints(inserted))
	before := c.wholeShard(ctx, &schema.Table{ID: undo.Load.Table}, undo.Load.Before(), c.shard)
	before.Snapshot = undo.PutBack.Before
	after := before
	if undo.PutBack.OldRows != 0 { // the upgrade has ended every job that such a load overtook
		after.Snapshot = mvcc.Snapshot{At: undo.Load.Version, LastLoad: undo.Load.Version}
	}
	return c.withFinders(ctx, before, after, func(ctx context.Context, findBefore, findAfter store.Finder) error {
		key, was := slices.Clone(now.Lo), make([]codec.Value, len(want))
		backfiller := table.NewBackfiller(want)
		judge := func(rows *columns.Batch) error {
			for i, origin := range table.ProvenanceOf(rows).Origins.Numbers[:rows.Len] {
				if !inserted.Has(schema.Origin(origin)) {
					continue
				}
				key = columns.AppendEntry(key[:codec.PrefixLen], rows.Key(), i)
				earlier, err := findBefore(key)
				if was[p.Origin].Int = origin; err == nil && schema.Origin(origin).IsOld() && !earlier.Live {
					earlier, err = findAfter(key) // the load's own rows have that origin too
				} else if err == nil && earlier.Live && !schema.Origin(origin).IsOld() {
					err = table.DecodeRow(was, key, earlier.Payload, want)
				}
				if err != nil {
					return err
				} else if !earlier.Live || was[p.Origin].Int != origin {
					return errPutBack(undo, table.DescribePrimary(key[codec.PrefixLen:]))
				}
			}
			return nil
		}
		return c.Store.ScanBatches(ctx, now, table.Layout(0), func(rows *columns.Batch) error {
			return selection.Each(rows, func(matches *columns.Batch, _ int) error { return backfiller.Each(ctx, matches, judge) })
		})
	})
}

func (c *corrector) withFinders(ctx context.Context, a, b store.LocalScan, use func(_ context.Context, inA, inB store.Finder) error) error {
	return c.Store.WithFinder(ctx, a, func(ctx context.Context, inA store.Finder) error {
		return c.Store.WithFinder(ctx, b, func(ctx context.Context, inB store.Finder) error { return use(ctx, inA, inB) })
	})
}

func errPutBack(undo plan.UndoLoad, key string) error {
	which := "a row"
	if key != "" {
		which = "the row with primary key " + key
	}
	return fault.New(fault.BadInput, "job %d cannot be undone: %s has been inserted since, and may be one of those that the job removed: "+
		"delete the rows that were put back, or undo it WITH reload", undo.Load.Job, which)
}
