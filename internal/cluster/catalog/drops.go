package catalog

import (
	"context"
	"time"

	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// AwaitDrops is for an import that runs as a transaction, and so asks for no turn. It returns once no TRUNCATE, DROP or
// RENAME of the name has a ticket before the import's number, and is fault.LockWait after the limit.
func (c *Catalog) AwaitDrops(ctx context.Context, name Name, number mvcc.Timestamp, limit time.Duration) error {
	if err := c.refresh(ctx); err != nil {
		return err
	}
	deadline, polls := time.Now().Add(limit), time.NewTicker(awaitPoll)
	defer polls.Stop()
	return c.takeTurnAs(ctx, "", func() time.Time { return deadline }, polls.C, func() (*order.Blocker, error) {
		for _, ticket := range c.mirror.state.Load().Queue {
			if ticket.Number < number && ticket.Role == order.Drop && name.Overlaps(ticket.Names...) {
				return &order.Blocker{What: ticket.What}, nil
			}
		}
		return nil, nil
	})
}
