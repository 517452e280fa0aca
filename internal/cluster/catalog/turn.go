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
	defer func() { c.LeaveQueue(fence.Turn(ticket.ID), err) }()
	err = c.queue(ctx, &ticket, wait, func() (*fence.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (*fence.Blocker, error) { return fence.TakeTurn(tx, ticket, permit) })
	})
	if err != nil {
		return err
	}
	return use(fence.Turn(ticket.ID))
}

// JoinQueue gives a write a place in its table's queue, and does not wait. Even after an error, the caller must LeaveQueue.
func (c *Catalog) JoinQueue(ctx context.Context, turn fence.Turn, kind fence.Kind, name Name) error {
	ticket := turn.ForWrite(kind, name, c.lease(), time.Now())
	return c.updateInLine(ctx, c.joining, func(tx *kv.Tx) error {
		fence.Join(tx, ticket)
		return nil
	})
}

// LeaveQueue gives up the place of a statement that has ended with err.
func (c *Catalog) LeaveQueue(turn fence.Turn, err error) {
	c.withdraw(err, func(tx *kv.Tx) error {
		fence.Leave(tx, string(turn))
		return nil
	})
}
