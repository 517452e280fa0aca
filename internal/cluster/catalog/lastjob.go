package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
)

// LastJobID is at least that of any job or batch whose rows a reader has seen.
func (c *Catalog) LastJobID(ctx context.Context) (uint64, error) {
	return result(ctx, c, func(tx *kv.Tx) (uint64, error) { return fence.LastJobID(tx), nil })
}
