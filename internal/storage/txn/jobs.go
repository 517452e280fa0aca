package txn

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store/remote"
)

// This file holds the job of a statement to the rule of Watching, as Commit would have held its transaction.

// mostHandedOver is mostRemembered for the reads that are stored with a job, or told to the meta.
const mostHandedOver = 64 << 10

// Watched is what a statement has read. Its Reads have no Now.
type Watched struct {
	Reads []remote.Reread
	// Locked and Spans have the rows that it has left as they were, which count as locked.
	Locked []uint32
	Spans  []locklog.Span `cbor:",omitempty"`
}

// WatchedTable stands for a statement that has read all of a table.
func WatchedTable(table schema.TableID, was mvcc.Snapshot) *Watched {
	return &Watched{Reads: []remote.Reread{{Range: Range{Table: table, Index: schema.PrimaryID}, Was: was}}}
}

// WatchedKeys stands for a statement that has looked these keys up.
func WatchedKeys(keys [][]byte, was mvcc.Snapshot) *Watched {
	w := new(Watched)
	for _, key := range keys {
		w.Reads = append(w.Reads, remote.Reread{Range: keyRange(key), Was: was})
	}
	return w
}

// Watched returns what was read through Watching, or more. The transaction may have ended.
func (t *Txn) Watched() *Watched {
	w := &Watched{Locked: t.locked.hashes(nil), Spans: t.locked.spans(nil)}
	t.watched.mu.Lock()
	defer t.watched.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(t.watched.tables)) {
		if of := t.watched.tables[id]; of.size > mostHandedOver {
			w.Reads = append(w.Reads, WatchedTable(id, of.first).Reads...)
		} else {
			w.Reads = append(w.Reads, of.rereads(mvcc.Snapshot{})...)
		}
	}
	return w
}

// Of returns the reads of one table.
func (w *Watched) Of(table schema.TableID) *Watched {
	return &Watched{Reads: slices.DeleteFunc(slices.Clone(w.Reads), func(r remote.Reread) bool { return r.Range.Table != table })}
}

// CheckLockers is fault.Conflict if a rival has locked rows that a statement writes since its snapshot, and the statement's
// reads have changed or are nil. No later commit with a lock in the table may succeed: see schema.Table.Closing.
func (c *Client) CheckLockers(ctx context.Context, table schema.TableID, since mvcc.Timestamp, reads *Watched,
	mayWrite func(context.Context, locklog.Set) bool,
) error {
	locks := catalog.RowLocks{Written: []uint32{someKey(table)}}
	if reads != nil {
		locks.Locked, locks.Spans = reads.Locked, reads.Spans
	}
	at, lastLocked, _, err := c.catalog.CommitStamp(ctx, locks, nil)
	if err != nil || lastLocked <= since {
		return err
	} else if reads == nil {
		return fault.New(fault.Conflict, "another transaction has locked rows of the table during the statement")
	}
	changed := c.Reread(ctx, reads)
	if !fault.Is(changed, fault.Conflict) {
		return changed
	}
	locked, err := c.catalog.FindLocks(ctx, locklog.Query{Table: table, Since: since, Before: at})
	if err != nil || len(locked) == 0 || !mayWrite(ctx, locked) {
		return err
	}
	return cmp.Or(ctx.Err(), changed)
}

// Reread is fault.Conflict if some reads would give other rows now.
func (c *Client) Reread(ctx context.Context, w *Watched) error {
	now, view, err := c.catalog.Now(ctx)
	if err != nil {
		return err
	}
	v := remote.Validation{Owner: now, Reads: slices.Clone(w.Reads)}
	for i, read := range v.Reads {
		table, found := view.TableByID(read.Range.Table)
		if !found {
			return fault.New(fault.Conflict, "a table that the statement read has been replaced")
		}
		v.Reads[i].Now = table.Snapshot(now)
	}
	return c.shards.Validate(ctx, v)
}

// checkOpen fails if a job has looked for the locks on one of the tables, and is about to publish without knowing of these.
func (r *reads) checkOpen(tables Tables) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id := range r.tables {
		if is := tables(id); is != nil && len(is.Closing) > 0 {
			return fault.New(fault.Conflict, "a job is about to change table %q, of which the transaction has locked rows", is.Name)
		}
	}
	return nil
}
