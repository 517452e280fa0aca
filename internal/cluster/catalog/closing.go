package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// SetClosing is fence.SetClosing.
func (c *Catalog) SetClosing(ctx context.Context, hold Hold, closing bool) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.SetClosing(tx, hold, closing) })
}
