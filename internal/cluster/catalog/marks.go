package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// LoadsWithdrawn is fence.LoadsWithdrawn.
func (c *Catalog) LoadsWithdrawn(ctx context.Context, table schema.TableID, since mvcc.Timestamp) (bool, error) {
	return result(ctx, c, func(tx *kv.Tx) (bool, error) { return fence.LoadsWithdrawn(tx, table, since.Revision()), nil })
}
