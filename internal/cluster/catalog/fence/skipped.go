package fence

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// No import waits for a backfill, which keeps all primary keys. But it may change unique ones, and an import that runs
// as a transaction skips by those too. So whichever of the two writes comes second is refused.

// NoteSkipped is for such an import. A job's publication has its keys.
func NoteSkipped(tx *kv.Tx, id schema.TableID, ticket mvcc.Timestamp, keys skips.Keys) error {
	t, found := tables.Get(tx, id)
	if !found {
		return fault.New(fault.Conflict, "the table was replaced during the statement")
	}
	if keys.HasEntries() {
		tx.Get(lastJobKey, nil) // so that no ticket is issued meanwhile
		if slices.ContainsFunc(peekQueue(tx), func(other *order.Ticket) bool { return other.FreesEntries && order.NameOf(t).Overlaps(other.Names...) }) {
			return fault.New(fault.Conflict, "an UPDATE of table %s may be changing a unique value for which a row would be skipped", t.Name)
		}
	}
	if skips.Put(tx, t, ticket, keys) {
		tables.Put(tx, t)
	}
	return nil
}

// checkEntriesUnskipped is part of the write that accepts a job.
func (j Job) checkEntriesUnskipped(tx *kv.Tx, t *schema.Table) error {
	if !j.FreesEntries || t.LastSkip <= j.Removes.Line {
		return nil
	}
	skipped, err := skips.Since(tx, t, j.Removes.Line, order.Last)
	if err == nil && skipped.HasEntries {
		return skips.ErrSkipped
	}
	return err
}
