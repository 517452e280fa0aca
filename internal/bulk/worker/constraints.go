package worker

import (
	"slices"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// constraintTests count the rows that break each constraint. No write stores such a row, but an earlier release
// may have judged it otherwise, and an accepted loss can bring one back.
func (c *checker) constraintTests() (tests []rowTest) {
	t := c.req.Table
	free := codec.New(t.Unconstrained())
	c.Violations = map[string]int64{}
	for _, constraint := range t.Constraints() {
		name := ViolationName(constraint)
		breaking, err := encode.NewStoredBreach(c.ctx, free, constraint)
		if err != nil {
			c.Unjudged = append(c.Unjudged, name)
			continue
		}
		tests = append(tests, rowTest{breaking.Fields(nil), func(rows *columns.Batch) error {
			broken, failure := breaking.Count(rows)
			if broken > 0 {
				c.Violations[name] += int64(broken)
			}
			if failure != nil && !slices.Contains(c.Unjudged, name) {
				c.Unjudged = append(c.Unjudged, name)
			}
			return c.ctx.Err()
		}})
	}
	return tests
}

// ViolationName is what a constraint goes by in Checked.
func ViolationName(c schema.Constraint) string {
	if c.NotNull {
		return c.String()
	}
	return c.Name
}
