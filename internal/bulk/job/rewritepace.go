package job

import (
	"time"

	"bulkhead/internal/base/testhook"
)

// leastPassTime keeps the fixed cost of a rewrite's pass small beside its work. Unlike slices, passes do not overlap.
const leastPassTime = 4 * time.Second

// isWorthSlicing is false for a rewrite that should be over within one pass's time, and so has no progress worth keeping.
func (c *coordinator) isWorthSlicing(entries int64) bool {
	return c.isSlowedDown(entries) || c.timeFor(entries) > leastPassTime
}

// nextWidth is how many ranges fit in leastPassTime, at the pace of the last pass.
func nextWidth(ranges int, took time.Duration) int {
	if testhook.On("small-slices") {
		return 1
	}
	return max(int(time.Duration(ranges)*leastPassTime/max(took, time.Millisecond)), 1)
}
