package tables

import (
	"cmp"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
)

// DroppedTable is the record of a table that DROP, TRUNCATE or a rewrite has removed. The shards keep its rows, and the
// catalog its labels and its counter, until the table's safe point has passed the write of this record.
type DroppedTable struct {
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

// DropAll drops those of the tables that exist.
func DropAll(tx *kv.Tx, ids []schema.TableID) {
	for _, id := range ids {
		if t, found := Get(tx, id); found {
			Drop(tx, t)
		}
	}
}

// Drop removes a table so that it can be brought back.
func Drop(tx *kv.Tx, t *schema.Table) {
	record := DroppedTable{FirstID: t.FirstID()}
	if loss, found := evidence.ReadLosses(tx).Tables[t.ID]; found {
		record.Loss = &loss
	}
	Retire(tx, t, record)
}

// Retire removes a table, and keeps it for the readers of the past. It completes the record.
func Retire(tx *kv.Tx, t *schema.Table, record DroppedTable) {
	tx.UseReserve()
	record.ID, record.Name, record.Generation = t.ID, order.NameOf(t), t.Generation
	logChange(tx, t.ID, 0)
	tx.Put(droppedKey(t.ID), record)
	Remove(tx, t)
}

// Remove deletes a table and its name, and logs nothing.
func Remove(tx *kv.Tx, t *schema.Table) {
	tx.Delete(tableKey(t.ID))
	FreeName(tx, order.NameOf(t))
	evidence.ForgetStaged(tx, t.ID)
	StampSchema(tx)
}

// DroppedAt returns the revision at which each table that has a dropped record was dropped.
func DroppedAt(tx *kv.Tx) map[schema.TableID]int64 {
	revisions := map[schema.TableID]int64{}
	for _, entry := range tx.Peek(droppedPrefix) {
		revisions[OfEntry(tx, entry)] = entry.Revision
	}
	return revisions
}

// Dropped returns those of the tables that have been dropped and are still kept, as they were then.
func Dropped(tx *kv.Tx, ids []schema.TableID) (tables []*schema.Table) {
	for _, id := range ids {
		var record DroppedTable
		if !tx.Get(droppedKey(id), &record) {
			continue
		}
		if t, found := loggedDefinition(tx, id, record.Generation); found {
			tables = append(tables, t)
		}
	}
	return tables
}

// LastDropped finds the last table that was dropped or truncated under a name, and the revision of that. It is NotFound if none is kept.
func LastDropped(tx *kv.Tx, name order.Name) (last DroppedTable, revision int64, _ error) {
	for _, entry := range tx.Scan(droppedPrefix) {
		var record DroppedTable
		tx.Decode(entry, &record)
		if record.Name.Overlaps(name) && !record.Rewritten && entry.Revision > revision {
			last, revision = record, entry.Revision
		}
	}
	if revision == 0 {
		return last, 0, fault.New(fault.NotFound, "no dropped table '%s' is kept", name).WithCode(codeNoTable)
	}
	return last, revision, nil
}

// DroppedAs returns the name under which a table, or what rewrites made of it, was dropped or truncated.
// It is NotFound if no such table is kept.
func DroppedAs(tx *kv.Tx, t *schema.Table) (order.Name, error) {
	if record, revision := DroppedByFirstID(tx, t.FirstID()); revision != 0 {
		return record.Name, nil
	}
	return order.Name{}, NoSuchTable(order.NameOf(t))
}

// DroppedByFirstID returns the record of such a table and its revision, which is 0 if none is kept.
func DroppedByFirstID(tx *kv.Tx, first schema.TableID) (DroppedTable, int64) {
	for _, entry := range tx.Scan(droppedPrefix) {
		var record DroppedTable
		if tx.Decode(entry, &record); !record.Rewritten && cmp.Or(record.FirstID, record.ID) == first {
			return record, entry.Revision
		}
	}
	return DroppedTable{}, 0
}

// Undrop brings back a table that was asked for by one name, under another. Its rows must still be kept.
func Undrop(tx *kv.Tx, record DroppedTable, from, to order.Name) error {
	t, found := loggedDefinition(tx, record.ID, record.Generation)
	if !found {
		return fault.New(fault.Corrupt, "the catalog lacks the definition of the dropped table '%s'", from)
	}
	if name := schema.FullName(t.Database, t.Name); name != fullName(to) && keepsSuccessions(tx) {
		t.Lineage = t.Lineage.AlsoNamed(name)
	}
	t.Database, t.Name, t.FrozenBy = to.Database, to.Table, ""
	if err := TakeName(tx, NextGeneration(tx, t, withProvenance(tx, t))); err != nil {
		return err
	}
	tx.Delete(droppedKey(t.ID))
	if record.Loss != nil {
		losses := evidence.ReadLosses(tx)
		losses.Tables[t.ID] = *record.Loss
		losses.Put(tx)
	}
	return nil
}

// IsDropped reports whether a table has a dropped record.
func IsDropped(tx *kv.Tx, id schema.TableID) bool { return tx.Get(droppedKey(id), nil) }

// DecodeDropped returns the record that an entry of the log has, if it is a dropped table's.
func DecodeDropped(tx *kv.Tx, entry kv.Entry) (record DroppedTable, is bool) {
	if is = strings.HasPrefix(entry.Key, droppedPrefix); is {
		tx.Decode(entry, &record)
	}
	return record, is
}
