package catalog

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

func (c *Catalog) request(turn fence.Turn) fence.Request {
	return fence.Request{Turn: turn, Lease: c.lease(), Since: time.Now()}
}

// AtTurn waits for some names as Migrate does, and then keeps all others back until use returns or has passed the turn on.
func (c *Catalog) AtTurn(
	ctx context.Context, role order.Role, what string, names []Name, permit access.Permit, wait time.Duration, use func(fence.Turn) error,
) (err error) {
	request := c.request(fence.Turn(rand.Text()))
	request.Arrival = ArrivalIn(ctx)
	defer func() { c.LeaveQueue(err, request.Turn) }()
	err = c.queue(ctx, &request, wait, func() (*order.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (*order.Blocker, error) { return fence.TakeTurn(tx, request, role, what, names, permit) })
	})
	if err != nil {
		return err
	}
	return use(request.Turn)
}

// WriteRequest is that of a new write, for JoinQueue and as the Lender of its jobs.
func (c *Catalog) WriteRequest() fence.Request {
	return c.request(fence.Turn("write-" + rand.Text()))
}

// JoinQueue is fence.Join, and waits for no other work. Even after an error, the caller must LeaveQueue.
func (c *Catalog) JoinQueue(ctx context.Context, request fence.Request, place fence.Place) (number mvcc.Timestamp, err error) {
	// The metas drop a ticket whose lease has lapsed, so a node that has just come back first waits for its renewal.
	for hasWaited := false; ; hasWaited = true {
		var mustWait bool
		err = c.updateInLine(ctx, c.jobIDs, func(tx *kv.Tx) (err error) {
			var node placement.Node
			if mustWait = !hasWaited && tx.Get(topology.NodeKey(request.Lease.Node), &node) && request.Lease.LapsedFor(node); !mustWait {
				number, err = fence.Join(tx, request, place)
			}
			return err
		})
		if err != nil || !mustWait {
			return number, err
		}
		if err := c.awaitLease(ctx, request.Lease, awaitPoll); err != nil {
			return 0, err
		}
	}
}

// BatchWouldWait reports whether a small import would have to wait for a table, as far as this node knows.
func (c *Catalog) BatchWouldWait(name Name) bool {
	return c.mirror.state.Load().Queue.BatchWouldWait(name)
}

// SeatsAreTaken reports whether a batch that came now would find none, as far as this node knows.
func (c *Catalog) SeatsAreTaken(table *schema.Table) bool {
	return c.mirror.state.Load().Queue.SeatsAreTaken(order.NameOf(table), table.Shards)
}

// CheckPlace is fence.CheckPlace.
func (c *Catalog) CheckPlace(ctx context.Context, turn fence.Turn) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.CheckPlace(tx, turn) })
}

// HeldUpBy returns what waits for an upload, as far as this node knows.
func (c *Catalog) HeldUpBy(turn fence.Turn) order.HeldUp {
	return c.mirror.state.Load().Queue.HeldUpBy(string(turn))
}

// LeaveQueue gives up the places of a statement that has ended with err.
func (c *Catalog) LeaveQueue(err error, turns ...fence.Turn) {
	for some := range slices.Chunk(turns, submittedAtOnce) {
		c.withdraw(err, func(tx *kv.Tx) error {
			for _, turn := range some {
				fence.Leave(tx, string(turn))
			}
			return nil
		})
	}
}
