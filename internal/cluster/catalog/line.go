package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
)

// KnownLine is that of the newest revision which this node has heard of. It asks nobody.
func (c *Catalog) KnownLine() mvcc.Timestamp {
	known := mvcc.At(c.mirror.state.Load().Revision, 0)
	if s := c.latest.Load(); s != nil {
		known = max(known, s.at)
	}
	return order.LineAt(known)
}

// MayHaveImportSince is fence.MayHaveImportSince.
func (c *Catalog) MayHaveImportSince(ctx context.Context, table Name, line mvcc.Timestamp) (bool, error) {
	return result(ctx, c, func(tx *kv.Tx) (bool, error) { return fence.MayHaveImportSince(tx, table, line) })
}
