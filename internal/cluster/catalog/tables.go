package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// CreateDatabase is fault.Exists if the name is taken.
func (c *Catalog) CreateDatabase(ctx context.Context, db Database) error {
	return c.change(ctx, onceHeld(ctx, func(tx *kv.Tx) error { return tables.CreateDatabase(tx, db) }))
}

// CreateTable returns t as stored, with its id. It is fault.Exists if the name is taken.
func (c *Catalog) CreateTable(ctx context.Context, t *schema.Table) (*schema.Table, error) {
	return c.CreateTableFrom(ctx, t, 1)
}

// CreateTableFrom is CreateTable with the first AUTO_INCREMENT value.
func (c *Catalog) CreateTableFrom(ctx context.Context, t *schema.Table, firstID uint64) (*schema.Table, error) {
	return c.createTable(ctx, rand.Text(), t, firstID, func(*kv.Tx) {})
}

// createTable does nothing if the token has a receipt. prepare is part of its write.
func (c *Catalog) createTable(ctx context.Context, token string, t *schema.Table, firstID uint64, prepare func(*kv.Tx)) (*schema.Table, error) {
	var id uint64
	var created *schema.Table
	create := func(tx *kv.Tx) (err error) {
		id, err = receipts.Once(tx, token, func() (uint64, error) {
			prepare(tx)
			id, err := fence.CreateTable(tx, t)
			tables.StartIDs(tx, id, firstID)
			return uint64(id), cmp.Or(heldIn(ctx).Check(tx), err)
		})
		created = tables.Created(tx, t, schema.TableID(id))
		return err
	}
	err := c.decide(ctx, func(ctx context.Context) error {
		if err := c.updateInLine(ctx, c.tableIDs, create); err != nil {
			return err
		}
		return c.refresh(ctx)
	})
	if err != nil {
		return nil, err
	}
	return created, nil
}

// Origins returns the cluster's own. It makes no call.
func (c *Catalog) Origins() schema.OriginSpace {
	return schema.OriginSpaceOf(c.metas.witness.get().Cluster)
}

// Migrate makes a schema change at its turn at the fence, if the permit still holds then. It waits for at
// most wait, and is then fault.LockWait. An error means that nothing was changed, unless it is fault.Undecided.
func (c *Catalog) Migrate(ctx context.Context, m fence.Migration, permit access.Permit, wait time.Duration) error {
	request := c.request(fence.Turn(rand.Text()))
	request.Arrival = ArrivalIn(ctx)
	var tried int64 // the revision at which the last turn first sent the change, if it did
	err := c.queue(ctx, &request, wait, func() (*order.Blocker, error) {
		tried = 0
		return result(ctx, c, func(tx *kv.Tx) (*order.Blocker, error) {
			blocker, err := fence.Migrate(tx, request, m, permit)
			if blocker == nil && err == nil {
				tried = cmp.Or(tried, tx.Revision())
			}
			return blocker, err
		})
	})
	confirm := func() error {
		if err := c.keepAllSeen(c.life); err != nil {
			return fault.Undecided(err)
		}
		return nil
	}
	if err == nil {
		return confirm()
	}
	// The ticket may be queued, and the write whose reply never came may have been the change itself.
	var applied, forgotten bool
	leave := func(tx *kv.Tx) error {
		applied, forgotten = fence.Leave(tx, string(request.Turn)), tried != 0 && tried < receipts.Horizon(tx)
		return nil
	}
	if tried == 0 { // the change was never sent
		c.withdraw(err, leave)
		return err
	}
	if unknown := c.update(c.life, leave); unknown != nil {
		c.eventually(leave)
		return fault.Undecided(unknown)
	}
	if applied {
		return confirm()
	}
	if forgotten {
		return fault.Undecided(receipts.ErrForgotten)
	}
	return err
}

// withdraw undoes a request that ended with err. It does not wait a second time for metas that are out of reach.
func (c *Catalog) withdraw(err error, transition func(*kv.Tx) error) {
	if fault.Is(err, fault.Unavailable) {
		c.eventually(transition)
	} else {
		c.soon(transition)
	}
}

// queue is takeTurn for a statement. No other node takes that over, so it gives up if it cannot reach the metas.
func (c *Catalog) queue(ctx context.Context, request *fence.Request, wait time.Duration, try func() (*order.Blocker, error)) error {
	if err := c.awaitLease(ctx, request.Lease, min(wait, awaitPoll)); err != nil {
		return err
	}
	polls := time.NewTicker(awaitPoll)
	defer polls.Stop()
	return c.takeTurnAs(ctx, string(request.Turn), func() time.Time { return request.Since.Add(wait) }, polls.C, func() (*order.Blocker, error) {
		// It asks all the same when news is late, to notice that the metas are gone.
		if blocker := c.mirror.state.Load().FarBlocker(string(request.Turn)); blocker != nil && !c.Behind() {
			return blocker, nil
		}
		blocker, err := try()
		request.Queued = blocker != nil
		return blocker, err
	})
}
