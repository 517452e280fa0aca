package catalog

import (
	"context"
	"crypto/rand"
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// AtTurn waits for some names as Migrate does, and then keeps all later waiters back until use returns or has passed the turn on.
func (c *Catalog) AtTurn(ctx context.Context, what string, names []Name, permit fence.Permit, wait time.Duration, use func(fence.Turn) error) (err error) {
	ticket := fence.Ticket{ID: rand.Text(), Lease: c.lease(), Since: time.Now(), What: what, Names: names}
	defer func() {
		c.withdraw(err, func(tx *kv.Tx) error {
			fence.Leave(tx, ticket.ID)
			return nil
		})
	}()
	err = c.queue(ctx, &ticket, wait, func() (*fence.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (*fence.Blocker, error) { return fence.TakeTurn(tx, ticket, permit) })
	})
	if err != nil {
		return err
	}
	return use(fence.Turn(ticket.ID))
}
