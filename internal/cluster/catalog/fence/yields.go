package fence

import (
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// An import that is published after a later one leaves out its rows for the keys of that. In their proper order, an undo of
// the later one would bring those rows back. Here it cannot, since they were never stored, so it must not take their keys.

const yieldPrefix = tables.LogPrefix + "yield/" // + table + job: a Yield

// Yield has the keys for which an import that overwrites rows has left out its own. It lasts until that is undone.
type Yield struct {
	// Job is 0 for an import that ran as a transaction, which cannot be undone.
	Job    uint64
	Ticket mvcc.Timestamp
	Keys   skips.Keys
}

func yieldsOf(table schema.TableID) string { return yieldPrefix + kv.Number(table) + "/" }

func yieldKey(table schema.TableID, job uint64) string { return yieldsOf(table) + kv.Number(job) }

func logYield(tx *kv.Tx, job Job, keys skips.Keys) {
	if job.Overwrites && !keys.IsZero() {
		tx.Put(yieldKey(job.Table, job.ID), Yield{Job: job.ID, Ticket: job.Ticket, Keys: keys})
	}
}

// NoteYield comes before the commit of an import that runs as a transaction. An undo waits for that import's place.
func NoteYield(tx *kv.Tx, table schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) {
	tx.Put(yieldKey(table, uint64(ticket)), Yield{Ticket: ticket, Keys: keys}) // no job has so high an id
}

// Yields returns those of some tables that were published after a version.
func Yields(tx *kv.Tx, of []schema.TableID, after mvcc.Timestamp) (yields []Yield) {
	for _, table := range of {
		for _, entry := range tx.PeekSince(yieldsOf(table), after.Revision()) {
			var y Yield
			tx.Decode(entry, &y)
			yields = append(yields, y)
		}
	}
	return yields
}
