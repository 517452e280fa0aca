package catalog

import (
	"context"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/precedence"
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

// LastFollowed is as of the commits that had their timestamps before the call.
func (c *Catalog) LastFollowed(ctx context.Context, rows []uint32) (metarpc.Followed, error) {
	return call(ctx, c.metas, metarpc.LastFollowed, rows, hedgeAfter)
}

// Reserve keeps a reservation until release. If the meta does not hear of either, the statement may lose, or the reservation lapses.
func (c *Catalog) Reserve(ctx context.Context, r precedence.Reservation) (release func()) {
	send := func(ctx context.Context, r precedence.Reservation) {
		ctx, cancel := context.WithTimeout(ctx, precedence.Lapse)
		defer cancel()
		_, _ = call(ctx, c.metas, metarpc.ReserveRows, r, hedgeAfter)
	}
	send(ctx, r)
	ctx, release = context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, precedence.Lapse/3) {
			send(c.life, r)
		}
		send(c.life, precedence.Reservation{Owner: r.Owner})
	}()
	return release
}
