package tables

import (
	"iter"
	"strings"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	// LogPrefix begins the keys of the log. The third part of each is its table.
	LogPrefix        = "past/"
	statePrefix      = "past/state/"      // + table + when the state began, inverted: a pastState
	definitionPrefix = "past/definition/" // + table + generation: its definition, compressed
	droppedPrefix    = "past/dropped/"    // + table: a dropped record
)

// pastState is what a reader needs of a table, beside its definition. Generation 0 means that it did not exist.
type pastState struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	LastLoad   mvcc.Timestamp
	Overtaken  mvcc.Jobs
}

func statesOf(id schema.TableID) string { return statePrefix + kv.Number(id) + "/" }

func definitionKey(id schema.TableID, generation uint64) string {
	return definitionPrefix + kv.Number(id) + "/" + kv.Number(generation)
}

// logChange comes before every write of a table's record, and ends its nameplate. The next generation is 0 if the record is deleted.
func logChange(tx *kv.Tx, id schema.TableID, nextGeneration uint64) {
	old, began := Stored(tx, id)
	exists := began != 0
	if began != tx.WrittenAt(tableKey(id)) {
		tx.Delete(nameplateKey(id))
	}
	if !exists && nextGeneration > 1 { // it is being undropped
		began = tx.WrittenAt(droppedKey(id))
	}
	tx.Put(statesOf(id)+kv.Inverted(began), pastState{Generation: old.Generation, LastLoad: old.LastLoad, Overtaken: old.Overtaken})
	if exists && old.Generation != nextGeneration {
		// Compressed, the definitions of thousands of tables fit into the one write that drops their database.
		encoded, err := wire.Marshal(old)
		tx.Fail(err)
		tx.Put(definitionKey(id, old.Generation), s2.EncodeBetter(nil, encoded))
	}
}

// loggedDefinition returns a table as it was when one of its generations ended.
func loggedDefinition(tx *kv.Tx, id schema.TableID, generation uint64) (*schema.Table, bool) {
	entries := tx.Peek(definitionKey(id, generation)) // such keys all have one length
	if len(entries) == 0 {
		return nil, false
	}
	return decodeDefinition(tx, entries[0]), true
}

func decodeDefinition(tx *kv.Tx, entry kv.Entry) *schema.Table {
	var compressed []byte
	tx.Decode(entry, &compressed)
	encoded, err := s2.Decode(nil, compressed)
	tx.Fail(err)
	t := new(schema.Table)
	tx.Decode(kv.Entry{Key: entry.Key, Value: encoded}, t)
	if t.Shards == 0 {
		t.Shards = topology.FirstShards(tx)
	}
	return t
}

// Earlier is a table as it was up to a revision. It is nil if it did not exist, or if the log does not reach so far.
type Earlier struct {
	Table *schema.Table
	Until int64
}

// Logged is for a table whose record has changed since the revision.
func Logged(tx *kv.Tx, id schema.TableID, revision int64) Earlier {
	entry, found := tx.Seek(statesOf(id), kv.Inverted(revision))
	if !found || entry.Revision <= revision {
		return Earlier{}
	}
	var state pastState
	tx.Decode(entry, &state)
	if state.Generation == 0 {
		return Earlier{Until: entry.Revision}
	}
	t, found := loggedDefinition(tx, id, state.Generation)
	if !found {
		t, found = Get(tx, id)
	}
	if !found || t.Generation != state.Generation {
		return Earlier{}
	}
	t.LastLoad, t.Overtaken, t.Removing, t.FrozenBy = state.LastLoad, state.Overtaken, nil, ""
	return Earlier{t, entry.Revision}
}

// GenerationsEnded lists in order the revisions, after a given one, at which a table was altered, renamed or removed.
func GenerationsEnded(tx *kv.Tx, id schema.TableID, since int64) (revisions []int64) {
	for _, entry := range tx.PeekKeys(definitionPrefix + kv.Number(id) + "/") {
		if entry.Revision > since {
			revisions = append(revisions, entry.Revision)
		}
	}
	return revisions
}

// OfEntry returns the table that an entry of the log is about.
func OfEntry(tx *kv.Tx, entry kv.Entry) schema.TableID {
	id, err := kv.ParseNumber(strings.Split(entry.Key, "/")[2])
	tx.Fail(err)
	return schema.TableID(id)
}

// FormerlyNamed yields the tables that may have lost a name since a revision. Each has logged a definition with it.
func FormerlyNamed(tx *kv.Tx, name order.Name, since int64) iter.Seq[schema.TableID] {
	return func(yield func(schema.TableID) bool) {
		for _, entry := range tx.Peek(definitionPrefix) {
			if entry.Revision > since && order.NameOf(decodeDefinition(tx, entry)).Overlaps(name) && !yield(OfEntry(tx, entry)) {
				return
			}
		}
	}
}
