package catalog

import (
	"context"
	"crypto/rand"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// BeginRewrite is fence.BeginRewrite.
func (c *Catalog) BeginRewrite(
	ctx context.Context, hold Hold, target fence.RewriteTarget,
) (hidden *schema.Table, err error) {
	err = c.updateInLine(ctx, c.tableIDs, func(tx *kv.Tx) (err error) {
		hidden, err = fence.BeginRewrite(tx, hold, target)
		return err
	})
	return hidden, err
}

// Rewriting is fence.RewritingOf.
func (c *Catalog) Rewriting(ctx context.Context, hold Hold) (fence.Rewriting, error) {
	return rehearsedResult(ctx, c, func(tx *kv.Tx) (fence.Rewriting, error) { return fence.RewritingOf(tx, hold) })
}

// SettledAt is fence.SettledAt, for a timestamp that the Floor has not passed.
func (c *Catalog) SettledAt(
	ctx context.Context, table schema.TableID, at mvcc.Timestamp,
) (settled mvcc.Timestamp, err error) {
	err = kv.ReadAt(ctx, c.metas, at.Revision(), func(tx *kv.Tx) { settled = fence.SettledAt(tx, table, at) })
	return settled, err
}

// SubmitPass is fence.SubmitPass.
func (c *Catalog) SubmitPass(
	ctx context.Context, hold Hold, pass Job, from, to fence.Extent,
) (stored Job, attached bool, err error) {
	return c.submit(ctx, func(tx *kv.Tx, token string) (Job, bool, error) {
		return fence.SubmitPass(tx, hold, token, pass, from, to, time.Now())
	})
}

// TakeLastTurn waits until no load has a rewrite's table, and then keeps loads out until leave is called.
// That also thaws the table. It must be called even after an error, and may be called again, from any goroutine.
func (c *Catalog) TakeLastTurn(ctx context.Context, hold Hold) (turn fence.Turn, leave func(), err error) {
	turn, lease := fence.Turn(rand.Text()), c.lease()
	err = c.takeTurn(ctx, noDeadline, nil, func() (*order.Blocker, error) {
		return rehearsedResult(ctx, c, func(tx *kv.Tx) (*order.Blocker, error) {
			return fence.TakeLastTurn(tx, hold, turn, lease, time.Now())
		})
	})
	return turn, wait.OnceFunc(func() {
		c.withdraw(err, func(tx *kv.Tx) error {
			fence.Leave(tx, string(turn))
			return nil
		})
	}), err
}

// FreezeRewritten is fence.FreezeRewritten.
func (c *Catalog) FreezeRewritten(ctx context.Context, hold Hold, turn fence.Turn) error {
	return c.updateRehearsed(ctx, func(tx *kv.Tx) error { return fence.FreezeRewritten(tx, hold, turn) })
}

// SwapRewritten ends a rewrite with fence.SwapRewritten. Writers wait for it, so it takes few calls.
func (c *Catalog) SwapRewritten(ctx context.Context, hold Hold, last Progress, swap fence.RewriteSwap) error {
	return c.succeedBy(ctx, c.updateRehearsed, hold, last, func(tx *kv.Tx) error {
		return fence.SwapRewritten(tx, hold, swap)
	})
}
