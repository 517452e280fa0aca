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
	if len(unproven) == 0 {
		return nil
	}
	test, scan := c.withGenerated(unproven, true, func(*columns.Batch) error { return nil }), c.whole(schema.PrimaryID)
	scan.Fields, scan.Denied = test.fields, nil
	return c.store.ScanBatches(c.ctx, scan, c.table.Layout(0), test.look)
}

// generatedTests count what is misgenerated.
func (c *checker) generatedTests() []rowTest {
	t, generator := c.req.Table, c.table.NewGenerator()
	if len(t.GeneratedColumns()) == 0 {
		return nil
	}
	c.misgenerated = make([]int, len(t.Columns))
	return []rowTest{c.withGenerated(t.GeneratedColumns(), false, func(rows *columns.Batch) error {
		return generator.Check(rows, func(_, position int, _ *codec.GenerateError) error {
			c.misgenerated[position]++
			return nil
		})
	})}
}

func (c *checker) reportGenerated() {
	for position, rows := range c.misgenerated {
		if t := c.req.Table; rows > 0 && !t.Pending(position) {
			c.Problems = append(c.Problems, fmt.Sprintf("%d rows on shard %d have a value of %s that is not that of its expression",
				rows, c.req.Shard, t.Columns[position].Name))
		}
	}
}

// withGenerated visits the rows with some generated columns and all that those read.
func (c *checker) withGenerated(positions []int, proves bool, visit func(*columns.Batch) error) rowTest {
	want := keyColumns(c.req.Table)
	for _, position := range positions {
		want[position] = true
	}
	backfiller := c.table.NewBackfiller(want)
	backfiller.Proves = proves
	return rowTest{c.table.Fields(0, want), func(rows *columns.Batch) error { return backfiller.Each(c.ctx, rows, visit) }}
}
