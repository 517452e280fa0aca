package worker

import (
	"fmt"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// proveGenerated fails if a row has no value for a generated column that is being added.
// The slices have already worked out those that a new index has.
func (c *checker) proveGenerated() error {
	t := c.req.Table
	unproven := slices.DeleteFunc(t.PendingGenerated(), func(position int) bool {
		return slices.ContainsFunc(t.Indexes, func(index schema.Index) bool { return slices.Contains(index.Columns, position) })
	})
	return c.scanGenerated(unproven, true, func(*columns.Batch) error { return nil })
}

// checkGenerated notes the generated columns in which some row stores another value than its expression gives.
func (c *checker) checkGenerated() error {
	t, generator := c.req.Table, c.table.NewGenerator()
	wrong := make([]int, len(t.Columns))
	err := c.scanGenerated(t.GeneratedColumns(), false, func(rows *columns.Batch) error {
		return generator.Check(rows, func(_, position int, _ *codec.GenerateError) error {
			wrong[position]++
			return nil
		})
	})
	for position, rows := range wrong {
		if rows > 0 && !t.Pending(position) {
			c.Problems = append(c.Problems, fmt.Sprintf("%d rows on shard %d have a value of %s that is not that of its expression",
				rows, c.req.Shard, t.Columns[position].Name))
		}
	}
	return err
}

// scanGenerated visits the rows with some generated columns and all that those read. With none it reads nothing.
func (c *checker) scanGenerated(positions []int, proves bool, visit func(*columns.Batch) error) error {
	if len(positions) == 0 {
		return nil
	}
	want := keyColumns(c.req.Table)
	for _, position := range positions {
		want[position] = true
	}
	scan, backfiller := c.whole(schema.PrimaryID), c.table.NewBackfiller(want)
	scan.Fields, scan.Denied, backfiller.Proves = c.table.Fields(0, want), nil, proves
	return c.store.ScanBatches(c.ctx, scan, c.table.Layout(0), func(rows *columns.Batch) error {
		return backfiller.Each(c.ctx, rows, visit)
	})
}
