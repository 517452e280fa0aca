package txn

import (
	"context"
	"sync/atomic"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// A removal that has no ticket is unknown to the transactions that waiting.go would refuse. So those tell the meta
// which rows they write beside an import's. The removal asks only if it has passed over a later row.

// ErrHalved ends a DELETE or an UPDATE. To try again would not help.
var ErrHalved = fault.New(fault.Conflict, "a transaction has written one of the statement's rows together with a row of an import "+
	"that was sent after the statement: send the statement again to change both")

// Sparing is that of a statement which leaves the later rows of a table alone.
type Sparing struct {
	Table schema.TableID
	Line  mvcc.Timestamp
	// First is the statement's first snapshot.
	First *Txn
	// Hid is set once it has passed over a row, and Unseen once the nodes may have.
	Hid, Unseen atomic.Bool
}

// Spare has Commit refuse to change a row that another transaction has written together with a later one.
func (t *Txn) Spare(s *Sparing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sparings = append(t.sparings, s)
}

// rowKeys returns those that a commit writes in a table.
func (p *Protocol) rowKeys(table schema.TableID, matches func(shard.Mutation) bool) (keys [][]byte) {
	p.writesRow(table, func(m shard.Mutation) bool {
		if matches(m) {
			keys = append(keys, m.Key)
		}
		return false
	})
	return keys
}

// hashesOf names a few keys and adds ofFew. For many it gives ofMany instead.
func hashesOf(keys [][]byte, ofFew uint32, ofMany ...uint32) (hashes []uint32) {
	if len(keys) > mostNamed {
		return ofMany
	}
	for _, key := range keys {
		hashes = append(hashes, hashOf(key))
	}
	return append(hashes, ofFew)
}

func (t *Txn) followers(p *Protocol) (all []metarpc.Followers) {
	for table, ticket := range t.imported {
		if compat.Active() < 8 || !p.writesSeveralRows(table) {
			continue
		}
		if keys := p.rowKeys(table, leavesRowBelow(p.began[table], ticket)); keys != nil {
			all = append(all, metarpc.Followers{Ticket: ticket, Rows: hashesOf(keys, someKey(table), someKey(table), allKeys(table))})
		}
	}
	return all
}

// leavesRowBelow matches the rows that a removal may take while it spares those of the import with a ticket.
func leavesRowBelow(table *schema.Table, ticket mvcc.Timestamp) func(shard.Mutation) bool {
	if table == nil {
		return func(m shard.Mutation) bool { return m.Op == shard.Put }
	}
	rows, row, want := codec.New(table), make([]codec.Value, len(table.Columns)), make([]bool, len(table.Columns))
	rows.WantProvenance(want)
	return func(m shard.Mutation) bool {
		return m.Op == shard.Put && (rows.DecodeRow(row, m.Key, m.Value, want) != nil || !rows.IsLater(row, ticket-1))
	}
}

func (t *Txn) checkHalves(ctx context.Context, p *Protocol) error {
	for _, s := range t.sparings {
		if compat.Active() < 8 || !s.Hid.Load() && !s.Unseen.Load() {
			continue
		}
		keys := p.rowKeys(s.Table, func(shard.Mutation) bool { return true })
		if keys == nil {
			continue
		}
		last, err := t.client.catalog.LastFollowed(ctx, hashesOf(keys, allKeys(s.Table), someKey(s.Table)))
		if err != nil {
			return err
		} else if last.Ticket > s.Line {
			return ErrHalved
		} else if last.Since > s.First.readAt && (s.Hid.Load() || p.began[s.Table].LastTicket > s.Line) {
			if err := t.checkAsAtFirst(ctx, s, keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkAsAtFirst is for when an earlier meta has taken its knowledge with it. No row may then have been written since.
func (t *Txn) checkAsAtFirst(ctx context.Context, s *Sparing, keys [][]byte) error {
	if _, found := s.First.view.TableByID(s.Table); !found {
		return ErrHalved
	}
	err := s.First.checkKeys(ctx, keys, t.readAt, t.view)
	if fault.Is(err, fault.Conflict, fault.TooOld) {
		return ErrHalved
	}
	return err
}

// CheckUnfollowed is for a job, which cannot name its rows, and whose line is much older than its ticket.
func (c *Client) CheckUnfollowed(ctx context.Context, table schema.TableID, line mvcc.Timestamp) error {
	last, err := c.catalog.LastFollowed(ctx, []uint32{someKey(table)})
	if err == nil && last.Ticket > line {
		return ErrHalved
	}
	return err
}
