package txn

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/storage/shard"
)

// A transaction that changes an import's row comes after that import, and so after every removal that spares the row.
// One of those that is still waiting must not take another of the transaction's rows. So the transaction is refused,
// as it would be if the removal held its rows already.

// NoteImported takes the ticket of a stored row that the transaction changes.
func (t *Txn) NoteImported(table schema.TableID, ticket mvcc.Timestamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ticket <= t.imported[table] {
		return
	} else if t.imported == nil {
		t.imported = map[schema.TableID]mvcc.Timestamp{}
	}
	t.imported[table] = ticket
}

func (t *Txn) checkWaitingRemovals(ctx context.Context, p *Protocol) error {
	for id, ticket := range t.imported {
		table := p.began[id]
		if table == nil || !p.writesSeveralRows(id) {
			continue
		}
		removals, err := t.client.catalog.WaitingRemovals(ctx, order.NameOf(table), ticket)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(removals, func(where schema.Condition) bool { return p.leavesRow(table, where) }) {
			return fault.New(fault.Conflict, "an earlier statement is waiting to remove some of the transaction's rows of table %s, "+
				"and would leave others", table.Name).Because(fault.BeingRemoved)
		}
	}
	return nil
}

func (p *Protocol) writesSeveralRows(table schema.TableID) bool {
	rows := 0
	return p.writesRow(table, func(shard.Mutation) bool { rows++; return rows > 1 })
}

// leavesRow reports whether the transaction writes a row that may meet a condition.
func (p *Protocol) leavesRow(table *schema.Table, where schema.Condition) bool {
	matcher, err := sqltype.NewMatcher(table, where)
	if err != nil { // its removal will fail too
		return false
	}
	rows, row, want := codec.New(table), make([]codec.Value, len(table.Columns)), make([]bool, len(table.Columns))
	for _, position := range matcher.Columns() {
		want[position] = true
	}
	return p.writesRow(table.ID, func(m shard.Mutation) bool {
		if m.Op != shard.Put {
			return false
		} else if rows.DecodeRow(row, m.Key, m.Value, want) != nil {
			return true
		}
		matches, err := matcher.Matches(row)
		return matches || err != nil
	})
}

func (p *Protocol) writesRow(table schema.TableID, matches func(shard.Mutation) bool) bool {
	for _, mutations := range p.mutations {
		for _, m := range mutations {
			if codec.TableOf(m.Key) == table && codec.IndexOf(m.Key) == schema.PrimaryID && matches(m) {
				return true
			}
		}
	}
	return false
}
