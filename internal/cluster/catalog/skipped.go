package catalog

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/cluster/catalog/tables"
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

// NoteSkipped is for an import that runs as a transaction. A job's publication has its keys.
func (c *Catalog) NoteSkipped(ctx context.Context, id schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) error {
	return c.update(ctx, func(tx *kv.Tx) error {
		t, found := tables.Get(tx, id)
		if !found {
			return fault.New(fault.Conflict, "the table was replaced during the statement")
		}
		was := t.LastSkip
		if skips.Put(tx, t, ticket, keys); t.LastSkip != was {
			tables.Put(tx, t)
		}
		return nil
	})
}
