package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/schema"
)

// Freeze refuses every commit to the sources of the swaps until the turn ends.
func (c *Catalog) Freeze(ctx context.Context, turn fence.Turn, swaps []tables.Swap) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.Freeze(tx, turn, swaps) })
}

// Dropped is as in package fence.
func (c *Catalog) Dropped(ctx context.Context, ids []schema.TableID) ([]*schema.Table, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	return result(ctx, c, func(tx *kv.Tx) ([]*schema.Table, error) { return tables.Dropped(tx, ids), nil })
}
