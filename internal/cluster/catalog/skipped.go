package catalog

import (
	"context"

	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Skipped is skips.Since. It asks the metas only if the table, as it is given, has had such an import.
func (c *Catalog) Skipped(ctx context.Context, t *schema.Table, line, by mvcc.Timestamp) (skips.Set, error) {
	if t.LastSkip <= line {
		return skips.Set{}, nil
	}
	return result(ctx, c, func(tx *kv.Tx) (skips.Set, error) { return skips.Since(tx, t, line, by) })
}

// NoteSkipped is fence.NoteSkipped.
func (c *Catalog) NoteSkipped(ctx context.Context, id schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) error {
	return c.update(ctx, func(tx *kv.Tx) error { return fence.NoteSkipped(tx, id, ticket, keys) })
}

// NoteYield is fence.NoteYield.
func (c *Catalog) NoteYield(ctx context.Context, id schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		fence.NoteYield(tx, id, ticket, keys)
		return nil
	})
}
