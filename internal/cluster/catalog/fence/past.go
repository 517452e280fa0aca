package fence

import (
	"math"
	"strings"

	"github.com/klauspost/compress/s2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// etcd keeps its own history only from the Floor on, which is minutes. Tables' safe points lie much further back, so
// each write of a table's record also logs the state that it ends. A publication logs a few bytes. Only the end of a
// generation logs a definition. The revision that wrote an entry is when that state ended, and the entry goes once
// its table's safe point has passed that revision.

const (
	pastPrefix       = "past/"
	statePrefix      = "past/state/"      // + table + when the state began, inverted: a pastState
	definitionPrefix = "past/definition/" // + table + generation: its definition, compressed
	droppedPrefix    = "past/dropped/"    // + table: a dropped record
	// logBeganKey is written once, by the first release that keeps the log.
	logBeganKey = "past-began"
	// pastCutKey is written when a loss is accepted. Earlier snapshots may lack rows, and nothing says which.
	pastCutKey = "past-cut"
)

// pastState is what a reader needs of a table, beside its definition. Generation 0 means that it did not exist.
type pastState struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	LastLoad   mvcc.Timestamp
	Overtaken  mvcc.Jobs
}

func statesOf(id schema.TableID) string { return statePrefix + kv.Number(id) + "/" }

// inverted makes later revisions sort first, so that a seek finds the latest state that had begun by a revision.
func inverted(revision int64) string { return kv.Number(uint64(math.MaxInt64 - revision)) }

func definitionKey(id schema.TableID, generation uint64) string {
	return definitionPrefix + kv.Number(id) + "/" + kv.Number(generation)
}

// logChange comes before every write of a table's record, and ends its nameplate. The next generation is 0 if the record is deleted.
func logChange(tx *kv.Tx, id schema.TableID, nextGeneration uint64) {
	old, began := storedTable(tx, id)
	exists := began != 0
	if began != tx.WrittenAt(tableKey(id)) {
		tx.Delete(nameplateKey(id))
	}
	if !exists && nextGeneration > 1 { // it is being undropped
		began = tx.WrittenAt(droppedKey(id))
	}
	tx.Put(statesOf(id)+inverted(began), pastState{Generation: old.Generation, LastLoad: old.LastLoad, Overtaken: old.Overtaken})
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

// pastTable is a table as it was up to a revision. It is nil if it did not exist, or if the log does not reach so far.
type pastTable struct {
	table *schema.Table
	until int64
}

// loggedTable is for a table whose record has changed since the revision.
func loggedTable(tx *kv.Tx, id schema.TableID, revision int64) pastTable {
	entry, found := tx.Seek(statesOf(id), inverted(revision))
	if !found || entry.Revision <= revision {
		return pastTable{}
	}
	var state pastState
	tx.Decode(entry, &state)
	if state.Generation == 0 {
		return pastTable{until: entry.Revision}
	}
	t, found := loggedDefinition(tx, id, state.Generation)
	if !found {
		t, found = getTable(tx, id)
	}
	if !found || t.Generation != state.Generation {
		return pastTable{}
	}
	t.LastLoad, t.Overtaken, t.Removing, t.FrozenBy = state.LastLoad, state.Overtaken, nil, ""
	return pastTable{t, entry.Revision}
}

// TableAt returns a table as a reader needs it at a timestamp, or nil if it did not exist then. Only its definition
// and its LastLoad are as of that time. It is TooOld if the table's rows are no longer kept as they were then.
func TableAt(tx *kv.Tx, id schema.TableID, at mvcc.Timestamp) (*schema.Table, error) {
	if err := checkKept(tx, id, at); err != nil {
		return nil, err
	}
	if _, since := storedTable(tx, id); since != 0 && since <= at.Revision() {
		t, _ := getTable(tx, id)
		return t, nil
	}
	return loggedTable(tx, id, at.Revision()).table, nil
}

func checkKept(tx *kv.Tx, id schema.TableID, at mvcc.Timestamp) error {
	if at.Revision() < tx.WrittenAt(pastCutKey) {
		return fault.New(fault.TooOld, "a loss of data has been accepted since then")
	}
	if at < safePoints(tx).Of(id) {
		return errTooOld
	}
	return nil
}

func cutPast(tx *kv.Tx) { tx.Put(pastCutKey, true) }

// tableOfEntry returns the table that an entry of the log is about.
func tableOfEntry(tx *kv.Tx, entry kv.Entry) schema.TableID {
	id, err := kv.ParseNumber(strings.Split(entry.Key, "/")[2])
	tx.Fail(err)
	return schema.TableID(id)
}

// ExpiredPast lists the entries of the log that ended before their tables' safe points.
func ExpiredPast(tx *kv.Tx) (expired []kv.Entry) {
	points := safePoints(tx)
	for _, entry := range tx.Peek(pastPrefix) {
		if entry.Revision <= points.Of(tableOfEntry(tx, entry)).Revision() {
			expired = append(expired, entry)
		}
	}
	return expired
}

// ForgetPast deletes an entry that has expired. A dropped table takes its labels and its counter with it.
func ForgetPast(tx *kv.Tx, entry kv.Entry) {
	if strings.HasPrefix(entry.Key, historyChangedPrefix) && tx.WrittenAt(entry.Key) != entry.Revision {
		return // it has been written again since it was listed
	}
	tx.Delete(entry.Key)
	if strings.HasPrefix(entry.Key, droppedPrefix) {
		var table dropped
		tx.Decode(entry, &table)
		forgetTable(tx, table)
	}
}

// tableNamedAt is TableAt for the table that had a name then.
func tableNamedAt(tx *kv.Tx, name order.Name, at mvcc.Timestamp) (*schema.Table, error) {
	named := func(id schema.TableID) (*schema.Table, error) {
		t, err := TableAt(tx, id, at)
		if t == nil || !order.NameOf(t).Overlaps(name) {
			return nil, err
		}
		return t, evidence.ReadLosses(tx).CheckPast(t, at)
	}
	for _, id := range resolve(tx, name) {
		if t, err := named(id); t != nil || err != nil {
			return t, err
		}
	}
	// A table that has lost the name since has logged a definition with it.
	for _, entry := range tx.Peek(definitionPrefix) {
		if entry.Revision <= at.Revision() || !order.NameOf(decodeDefinition(tx, entry)).Overlaps(name) {
			continue
		}
		if t, err := named(tableOfEntry(tx, entry)); t != nil || err != nil {
			return t, err
		}
	}
	return nil, nil
}

// shortKey is written whenever a disk is short of room.
const shortKey = "past-short"

// NoteShortDisk has the elected meta give up the past, as far as the Floor, for a while. It does nothing if
// that has been asked for since a revision that the caller has seen.
func NoteShortDisk(tx *kv.Tx, seen int64) {
	if tx.WrittenAt(shortKey) <= seen {
		tx.Put(shortKey, true)
	}
}

// LastShortDisk returns the revision of the last NoteShortDisk, or 0.
func LastShortDisk(tx *kv.Tx) int64 { return tx.WrittenAt(shortKey) }
