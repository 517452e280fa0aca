package txn

import (
	"context"

	"bulkhead/internal/data/schema"
)

// DisplaceHeir is for a write that a table's unfinished index or constraint refuses. It reports whether that belonged
// to no running job, and is now gone, so that the transaction may succeed if it begins again.
func (t *Txn) DisplaceHeir(ctx context.Context, table schema.TableID) bool {
	return t.client != nil && t.client.catalog.DisplaceHeir(ctx, table)
}
