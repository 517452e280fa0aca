package worker

import (
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// countViolations counts the shard's rows that break each CHECK. No write stores such a row, but an earlier release
// may have judged it otherwise, and it would stop the restore of a dump.
func (c *checker) countViolations() error {
	t := c.req.Table
	c.Violations = map[string]int64{}
	for _, check := range t.Checks {
		// A TIMESTAMP was judged in its writer's time zone, which is not stored.
		if slices.ContainsFunc(check.Columns, func(position int) bool { return t.Columns[position].Type.Kind == schema.Timestamp }) {
			continue
		}
		breaking, err := encode.NewSelection(c.table, schema.Condition{Expression: "NOT (" + check.Expression + ")", TimeZone: "UTC"})
		if err != nil {
			c.Unjudged = append(c.Unjudged, check.Name)
			continue
		}
		rows := c.whole(schema.PrimaryID)
		rows.Fields, rows.Denied = breaking.Fields(nil), nil
		err = c.store.ScanBatches(c.ctx, rows, c.table.Layout(0), func(batch *columns.Batch) error {
			failure := breaking.Each(batch, func(matches *columns.Batch, _ int) error {
				c.Violations[check.Name] += int64(matches.Len)
				return nil
			})
			if failure != nil && !slices.Contains(c.Unjudged, check.Name) {
				c.Unjudged = append(c.Unjudged, check.Name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
