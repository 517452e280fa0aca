package worker

import (
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// countViolations counts the shard's rows that break each constraint. No write stores such a row, but an earlier release
// may have judged it otherwise, and an accepted loss can bring one back.
func (c *checker) countViolations() error {
	t := c.req.Table
	free := codec.New(t.Unconstrained())
	c.Violations = map[string]int64{}
	for _, constraint := range t.Constraints() {
		// Such a CHECK was judged in its writer's time zone, which is not stored. One that cannot be read is unjudged.
		if zoned, _ := sqltype.DependsOnZone(t, constraint.BrokenBy.Expression); zoned {
			continue
		}
		name := ViolationName(constraint)
		breaking, err := encode.NewSelection(c.ctx, free, constraint.Breaking())
		if err != nil {
			c.Unjudged = append(c.Unjudged, name)
			continue
		}
		rows := c.whole(schema.PrimaryID)
		rows.Fields, rows.Denied = breaking.Fields(nil), nil
		err = c.store.ScanBatches(c.ctx, rows, c.table.Layout(0), func(batch *columns.Batch) error {
			failure := breaking.Each(batch, func(matches *columns.Batch, _ int) error {
				c.Violations[name] += int64(matches.Len)
				return nil
			})
			if failure != nil && !slices.Contains(c.Unjudged, name) {
				c.Unjudged = append(c.Unjudged, name)
			}
			return c.ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// ViolationName is what a constraint goes by in Checked.
func ViolationName(c schema.Constraint) string {
	if c.NotNull {
		return c.String()
	}
	return c.Name
}
