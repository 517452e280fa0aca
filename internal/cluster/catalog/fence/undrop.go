package fence

import (
	"cmp"
	"strings"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// discardTables drops tables that nobody has ever read, for good.
func discardTables(tx *kv.Tx, ids []schema.TableID) {
	for _, id := range ids {
		if t, found := tables.Get(tx, id); found {
			tables.Remove(tx, t)
			forgetTable(tx, tables.DroppedTable{ID: id})
		}
	}
}

func forgetTable(tx *kv.Tx, table tables.DroppedTable) {
	tables.ForgetIDs(tx, table.ID)
	if !table.Rewritten {
		dropMarks(tx, cmp.Or(table.FirstID, table.ID))
	}
}

// Undrop brings back, under a name that is free, the last table that was dropped or truncated under another or the
// same. It keeps its id, so no row moves. It is TooOld if the table's rows may be gone, and NotFound if none is known.
func Undrop(from, to order.Name) Migration {
	return Migration{what: "UNDROP TABLE", role: order.Drop, names: []order.Name{from, to}, apply: func(tx *kv.Tx) error {
		record, revision, err := tables.LastDropped(tx, from)
		if err != nil {
			return err
		}
		// Reading the safe points here orders this write with the one that lets the shards drop the rows.
		if err := past.CheckKept(tx, record.ID, mvcc.Before(revision)); err != nil {
			return err
		}
		if err = tables.Undrop(tx, record, from, to); err == nil && !from.Overlaps(to) { // or it has noted that name before
			noteTaken(tx, to)
		}
		return err
	}}
}

// ForgetPast deletes an entry that has expired. A dropped table takes its labels and its counter with it.
func ForgetPast(tx *kv.Tx, entry kv.Entry) {
	if strings.HasPrefix(entry.Key, historyChangedPrefix) && tx.WrittenAt(entry.Key) != entry.Revision {
		return // it has been written again since it was listed
	}
	tx.Delete(entry.Key)
	if table, is := tables.DecodeDropped(tx, entry); is {
		forgetTable(tx, table)
	}
}
