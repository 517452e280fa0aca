package fence

import (
	"cmp"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// dropped is the record of a table that DROP, TRUNCATE or a rewrite has removed. The shards keep its rows, and the
// catalog its labels and its counter, until the table's safe point has passed the write of this record.
type dropped struct {
	ID         schema.TableID
	Name       order.Name
	Generation uint64
	Loss       *evidence.TableLoss `cbor:",omitempty"`
	// FirstID is as in schema.Table.
	FirstID schema.TableID `cbor:",omitempty"`
	// Rewritten marks a table that lives on under another id. It is kept only for readers of the past.
	Rewritten bool `cbor:",omitempty"`
}

func droppedKey(id schema.TableID) string { return droppedPrefix + kv.Number(id) }

func dropTables(tx *kv.Tx, ids []schema.TableID) {
	for _, id := range ids {
		if t, found := getTable(tx, id); found {
			dropTable(tx, t)
		}
	}
}

func dropTable(tx *kv.Tx, t *schema.Table) {
	record := dropped{FirstID: t.FirstID()}
	if loss, found := evidence.ReadLosses(tx).Tables[t.ID]; found {
		record.Loss = &loss
	}
	retireTable(tx, t, record)
}

func retireTable(tx *kv.Tx, t *schema.Table, record dropped) {
	tx.UseReserve()
	record.ID, record.Name, record.Generation = t.ID, order.NameOf(t), t.Generation
	logChange(tx, t.ID, 0)
	tx.Put(droppedKey(t.ID), record)
	removeTable(tx, t)
}

// discardTables drops tables that nobody has ever read, for good.
func discardTables(tx *kv.Tx, ids []schema.TableID) {
	for _, id := range ids {
		if t, found := getTable(tx, id); found {
			removeTable(tx, t)
			forgetTable(tx, dropped{ID: id})
		}
	}
}

func removeTable(tx *kv.Tx, t *schema.Table) {
	tx.Delete(tableKey(t.ID))
	tx.Delete(nameKey(order.NameOf(t)))
	evidence.ForgetStaged(tx, t.ID)
	stampSchema(tx)
}

func forgetTable(tx *kv.Tx, table dropped) {
	tx.Delete(idsKey(table.ID))
	if !table.Rewritten {
		dropMarks(tx, cmp.Or(table.FirstID, table.ID))
	}
}

// droppedAt returns the revision at which each table that has a dropped record was dropped.
func droppedAt(tx *kv.Tx) map[schema.TableID]int64 {
	revisions := map[schema.TableID]int64{}
	for _, entry := range tx.Peek(droppedPrefix) {
		revisions[tableOfEntry(tx, entry)] = entry.Revision
	}
	return revisions
}

// Undrop brings back, under a name that is free, the last table that was dropped or truncated under another or the
// same. It keeps its id, so no row moves. It is TooOld if the table's rows may be gone, and NotFound if none is known.
func Undrop(from, to order.Name) Migration {
	return Migration{what: "UNDROP TABLE", role: order.Drop, names: []order.Name{from, to}, apply: func(tx *kv.Tx) error {
		record, revision := lastDropped(tx, from)
		if revision == 0 {
			return fault.New(fault.NotFound, "no dropped table '%s' is kept", from).WithCode(codeNoTable)
		}
		// Reading the safe points here orders this write with the one that lets the shards drop the rows.
		if err := checkKept(tx, record.ID, mvcc.Before(revision)); err != nil {
			return err
		}
		t, found := loggedDefinition(tx, record.ID, record.Generation)
		if !found {
			return fault.New(fault.Corrupt, "the catalog lacks the definition of the dropped table '%s'", from)
		}
		t.Database, t.Name, t.FrozenBy = to.Database, to.Table, ""
		if err := takeName(tx, nextGeneration(tx, t, withProvenance(tx, t))); err != nil {
			return err
		}
		tx.Delete(droppedKey(t.ID))
		if record.Loss != nil {
			losses := evidence.ReadLosses(tx)
			losses.Tables[t.ID] = *record.Loss
			losses.Put(tx)
		}
		return nil
	}}
}

// Dropped returns those of the tables that have been dropped and are still kept, as they were then.
func Dropped(tx *kv.Tx, ids []schema.TableID) (tables []*schema.Table) {
	for _, id := range ids {
		var record dropped
		if !tx.Get(droppedKey(id), &record) {
			continue
		}
		if t, found := loggedDefinition(tx, id, record.Generation); found {
			tables = append(tables, t)
		}
	}
	return tables
}

func lastDropped(tx *kv.Tx, name order.Name) (last dropped, revision int64) {
	for _, entry := range tx.Scan(droppedPrefix) {
		var record dropped
		tx.Decode(entry, &record)
		if record.Name.Overlaps(name) && !record.Rewritten && entry.Revision > revision {
			last, revision = record, entry.Revision
		}
	}
	return last, revision
}

// DroppedAs returns the name under which a table, or what rewrites made of it, was dropped or truncated.
// It is NotFound if no such table is kept.
func DroppedAs(tx *kv.Tx, t *schema.Table) (order.Name, error) {
	for _, record := range kv.List[dropped](tx, droppedPrefix) {
		if !record.Rewritten && cmp.Or(record.FirstID, record.ID) == t.FirstID() {
			return record.Name, nil
		}
	}
	return order.Name{}, NoSuchTable(order.NameOf(t))
}
