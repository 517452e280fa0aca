package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Skipped is skips.Between. It asks the metas only if the table, as it is given, has had such an import.
func (c *Catalog) Skipped(ctx context.Context, t *schema.Table, line, ticket mvcc.Timestamp) (skips.Set, error) {
	if t.LastSkip <= line || ticket <= line {
		return skips.Set{}, nil
	}
	return result(ctx, c, func(tx *kv.Tx) (skips.Set, error) { return skips.Between(tx, t, line, ticket) })
}

// NoteSkipped is fence.NoteSkipped.
func (c *Catalog) NoteSkipped(ctx context.Context, id schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.NoteSkipped(tx, id, ticket, keys) })
}
