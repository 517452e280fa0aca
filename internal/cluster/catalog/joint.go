package catalog

import (
	"cmp"
	"context"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// SubmitJoint is Submit for jobs that load several tables together. See fence.SubmitJoint.
func (c *Catalog) SubmitJoint(ctx context.Context, jobs []Job) (stored []Job, err error) {
	_, _, err = c.submit(ctx, func(tx *kv.Tx, token string) (_ Job, _ bool, err error) {
		stored, err = fence.SubmitJoint(tx, token, asSent(ctx, tx, jobs...), time.Now())
		return Job{}, false, err
	})
	return stored, err
}

// PublishJointly is Publish for a job that has partners. It waits until they are ready too, and then makes a last check.
func (c *Catalog) PublishJointly(ctx context.Context, hold Hold, p Publication, check func(context.Context) error) error {
	for got := (fence.Offered{Early: true}); got.Early; {
		if err := c.awaitPartners(ctx, hold); err != nil {
			return err
		}
		testhook.Wait(ctx, "after-awaiting-partners")
		if err := check(ctx); err != nil {
			return err
		}
		err := c.takeTurn(ctx, noDeadline, nil, func() (_ *order.Blocker, err error) {
			got, err = result(ctx, c, func(tx *kv.Tx) (fence.Offered, error) { return fence.Offer(tx, hold, p, time.Now()) })
			return got.Blocker, cmp.Or(err, got.Refusal)
		})
		if err != nil {
			return err
		}
	}
	_ = c.keepAllSeen(ctx) // it is published either way, and Await tries again
	return nil
}

func (c *Catalog) awaitPartners(ctx context.Context, hold Hold) error {
	return c.takeTurn(ctx, noDeadline, nil, func() (*order.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (*order.Blocker, error) { return fence.Ready(tx, hold) })
	})
}

// SourceTime waits for fence.SourceTime.
func (c *Catalog) SourceTime(ctx context.Context, hold Hold) (at mvcc.Timestamp, err error) {
	err = c.takeTurn(ctx, noDeadline, nil, func() (*order.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (blocker *order.Blocker, err error) {
			at, blocker, err = fence.SourceTime(tx, hold)
			return blocker, err
		})
	})
	if err != nil {
		return 0, err
	}
	return at, c.keepAllSeen(ctx)
}
