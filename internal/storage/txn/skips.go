package txn

import (
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// This file has both sides of package skips, for transactions.

// statementOrder is where a statement stands among the imports of a table, with the snapshot of its writes.
type statementOrder struct {
	table        schema.TableID
	line, readAt mvcc.Timestamp
}

// KeepOrder has Commit refuse to free a key of the table that an import above a line has skipped. It is for the writes of the present snapshot.
func (t *Txn) KeepOrder(table schema.TableID, line mvcc.Timestamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kept := statementOrder{table, line, t.readAt}
	if line != 0 && (len(t.orders) == 0 || t.orders[len(t.orders)-1] != kept) {
		t.orders = append(t.orders, kept)
	}
}

// checkSkips takes the tables as of the commit's timestamp. An import that is published later finds the keys locked or
// gone, or has its draft refuse the locks.
func (t *Txn) checkSkips(ctx context.Context, p *Protocol, tables Tables) error {
	for id := range p.began {
		table, first := tables(id), order.Last
		if table == nil || table.LastSkip == 0 {
			continue
		}
		lines := map[mvcc.Timestamp]mvcc.Timestamp{}
		for _, o := range t.orders {
			if o.table == id {
				first = min(first, o.line)
				lines[o.readAt] = min(o.line, cmp.Or(lines[o.readAt], order.Last))
			}
		}
		if table.LastSkip <= first || !p.frees(table, func([]byte, mvcc.Timestamp) bool { return true }) {
			continue
		}
		skipped, err := t.client.catalog.Skipped(ctx, table, first, order.Last)
		if err != nil {
			return err
		}
		if p.frees(table, func(key []byte, readAt mvcc.Timestamp) bool {
			return skipped.MayHave(key, cmp.Or(lines[readAt], first))
		}) {
			return skips.ErrSkipped
		}
	}
	return nil
}

// frees reports whether the transaction deletes a matching row or unique entry of a table. matches also gets the write's snapshot.
func (p *Protocol) frees(table *schema.Table, matches func(key []byte, readAt mvcc.Timestamp) bool) bool {
	for group, mutations := range p.mutations {
		for _, m := range mutations {
			if m.Op != shard.Delete || codec.TableOf(m.Key) != table.ID {
				continue
			}
			index, found := table.Index(codec.IndexOf(m.Key))
			if found && (index == 0 || table.Indexes[index].Unique) && matches(m.Key, cmp.Or(group.readAt, p.txn.Start)) {
				return true
			}
		}
	}
	return false
}

// NoteSkipped ends an import that runs as this transaction, and has skipped some stored keys of a table. A write that
// frees one of them either sees this note, or is seen here: then this is fault.Conflict.
func (t *Txn) NoteSkipped(ctx context.Context, table schema.TableID, ticket mvcc.Timestamp, keys [][]byte) error {
	var noted skips.Keys
	for _, key := range keys {
		noted.Add(key, skips.MostBytes)
	}
	testhook.Wait(ctx, "before-noting-skips")
	if err := t.client.catalog.NoteSkipped(ctx, table, ticket, noted); err != nil {
		return err
	}
	later, err := t.client.Begin(ctx)
	if err != nil {
		return err
	}
	defer later.Rollback()
	return EachStored(ctx, later, keys, func(_ []byte, item Item) error {
		if !item.Found {
			return fault.New(fault.Conflict, "another transaction has removed a row that the import was to skip")
		}
		return nil
	})
}

// NoteYield ends an import that runs as this transaction, and has left out some rows for those of later imports.
func (t *Txn) NoteYield(ctx context.Context, table schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) error {
	return t.client.catalog.NoteYield(ctx, table, ticket, keys)
}

// EachStored visits the items of many keys, and holds few at a time.
func EachStored(ctx context.Context, t *Txn, keys [][]byte, visit func(key []byte, item Item) error) error {
	const keysAtOnce = 256
	for some := range slices.Chunk(keys, keysAtOnce) {
		items, err := t.BatchGet(ctx, some)
		for i := 0; i < len(items) && err == nil; i++ {
			err = visit(some[i], items[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
