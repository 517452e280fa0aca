package shard

import (
	"context"

	"bulkhead/internal/base/yield"
)

// Tally returns how many keys a new, lazy cursor visits.
// It is much faster than Count where runs overlap, but it is no independent witness of a scan.
func (c *Cursor) Tally(ctx context.Context) (keys int64, _ error) {
	for steps := 1; c.Next(); steps++ {
		keys++
		if c.packed {
			keys += int64(c.iter.SkipPage())
		}
		if steps%pauseEvery != 0 {
			continue
		}
		if err := yield.Pause(ctx); err != nil {
			return 0, err
		}
	}
	return keys, c.err
}
