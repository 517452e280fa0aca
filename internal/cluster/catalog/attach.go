package catalog

import (
	"context"
	"time"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
)

// ConfirmAttachment waits as fence.Attachment must. It is fault.LockWait after the limit, unless that is 0.
func (c *Catalog) ConfirmAttachment(ctx context.Context, a fence.Attachment, limit time.Duration) (holds bool, _ error) {
	deadline := noDeadline
	if end := time.Now().Add(limit); limit > 0 {
		deadline = func() time.Time { return end }
	}
	err := c.takeTurn(ctx, deadline, nil, func() (*order.Blocker, error) {
		return result(ctx, c, func(tx *kv.Tx) (blocker *order.Blocker, _ error) {
			blocker, holds = a.Confirm(tx)
			return blocker, nil
		})
	})
	return holds, err
}
