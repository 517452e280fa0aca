package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// Freeze refuses every commit to the sources of the swaps until the turn ends.
func (c *Catalog) Freeze(ctx context.Context, turn fence.Turn, swaps []fence.Swap) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.Freeze(tx, turn, swaps) })
}
