package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/rowqueue"
)

// TakeRows waits until the rows are held, or the wait is a deadlock. If ctx ends or the metas are out of reach, it is neither.
func (c *Catalog) TakeRows(ctx context.Context, r rowqueue.Request) rowqueue.Outcome {
	for {
		// Past the lapse its places are gone anyway.
		limited, cancel := context.WithTimeout(ctx, rowqueue.Lapse)
		outcome, err := call(limited, c.metas, metarpc.TakeRows, r, hedgeAfter)
		cancel()
		if err != nil || outcome.Held || outcome.Deadlock {
			return outcome
		}
	}
}

// LeaveRows returns at once. If the meta never hears of it, the places lapse.
func (c *Catalog) LeaveRows(d rowqueue.Departure) {
	go func() {
		ctx, cancel := context.WithTimeout(c.life, rowqueue.Lapse)
		defer cancel()
		_, _ = call(ctx, c.metas, metarpc.LeaveRows, d, hedgeAfter)
	}()
}

// FindLocks returns what has been locked by the commits that had their timestamps before the call, or more.
func (c *Catalog) FindLocks(ctx context.Context, q locklog.Query) (locklog.Set, error) {
	return call(ctx, c.metas, metarpc.FindLocks, q, hedgeAfter)
}
