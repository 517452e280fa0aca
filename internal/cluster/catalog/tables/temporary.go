package tables

import (
	"maps"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/schema"
)

const temporaryPrefix = "temporary/" // + database: a Temporary

// Temporary is the record of a schema.TemporaryDatabase. Tables can be made in one only while it has this.
type Temporary struct {
	Database string
	// Lease is that of the node which has the session.
	Lease topology.Lease
}

func temporaryKey(database string) string { return temporaryPrefix + order.Fold(database) }

// PutTemporary adds a temporary table's database.
func PutTemporary(tx *kv.Tx, t Temporary) { tx.Put(temporaryKey(t.Database), t) }

// Temporaries lists those of all sessions.
func Temporaries(tx *kv.Tx) (all []Temporary) {
	for _, entry := range tx.Peek(temporaryPrefix) {
		var t Temporary
		tx.Decode(entry, &t)
		all = append(all, t)
	}
	return all
}

// DropTemporary drops a temporary table with its database, if they exist.
func DropTemporary(tx *kv.Tx, database string) {
	tx.Delete(temporaryKey(database))
	DropAll(tx, Resolve(tx, order.Name{Database: database}))
}

func takesTables(tx *kv.Tx, database string) bool {
	if schema.IsTemporary(database) {
		return tx.Get(temporaryKey(database), nil)
	}
	return tx.Get(databaseKey(database), nil)
}

// With returns a view that also has those of the tables that were created after it.
func (v *View) With(created []*schema.Table) *View {
	with := v
	for _, t := range created {
		if t.ID <= v.lastTable || v.byID[t.ID] != nil {
			continue
		} else if with == v {
			with = new(*v)
			with.byID, with.byName = maps.Clone(v.byID), maps.Clone(v.byName)
		}
		with.byID[t.ID], with.byName[[2]string{order.Fold(t.Database), order.Fold(t.Name)}] = t, t
	}
	return with
}
