package past

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// etcd keeps its own history only from the Floor on, which is minutes. Tables' safe points lie much further back, so
// each write of a table's record also logs the state that it ends. A publication logs a few bytes. Only the end of a
// generation logs a definition. The revision that wrote an entry is when that state ended, and the entry goes once
// its table's safe point has passed that revision.

const (
	// logBeganKey is written once, by the first release that keeps the log.
	logBeganKey = "past-began"
	// pastCutKey is written when a loss is accepted. Earlier snapshots may lack rows, and nothing says which.
	pastCutKey = "past-cut"
)

// TableAt returns a table as a reader needs it at a timestamp, or nil if it did not exist then. Only its definition
// and its LastLoad are as of that time. It is TooOld if the table's rows are no longer kept as they were then.
func TableAt(tx *kv.Tx, id schema.TableID, at mvcc.Timestamp) (*schema.Table, error) {
	if err := CheckKept(tx, id, at); err != nil {
		return nil, err
	}
	if _, since := tables.Stored(tx, id); since != 0 && since <= at.Revision() {
		t, _ := tables.Get(tx, id)
		return t, nil
	}
	return tables.Logged(tx, id, at.Revision()).Table, nil
}

// CheckKept is TooOld if a table's rows are no longer kept as they were at a timestamp.
func CheckKept(tx *kv.Tx, id schema.TableID, at mvcc.Timestamp) error {
	if at.Revision() < CutAt(tx) {
		return fault.New(fault.TooOld, "a loss of data has been accepted since then")
	}
	if at < ReadSafePoints(tx).Of(id) {
		return ErrTooOld
	}
	return nil
}

// Cut refuses every earlier snapshot from now on, since a loss has been accepted.
func Cut(tx *kv.Tx) { tx.Put(pastCutKey, true) }

// CutAt returns the revision of the last Cut, or 0.
func CutAt(tx *kv.Tx) int64 { return tx.WrittenAt(pastCutKey) }

// Expired lists the entries of the log that ended before their tables' safe points.
func Expired(tx *kv.Tx) (expired []kv.Entry) {
	points := ReadSafePoints(tx)
	for _, entry := range tx.Peek(tables.LogPrefix) {
		if entry.Revision <= points.Of(tables.OfEntry(tx, entry)).Revision() {
			expired = append(expired, entry)
		}
	}
	return expired
}

// TableNamedAt is TableAt for the table that had a name then.
func TableNamedAt(tx *kv.Tx, name order.Name, at mvcc.Timestamp) (*schema.Table, error) {
	named := func(id schema.TableID) (*schema.Table, error) {
		t, err := TableAt(tx, id, at)
		if t == nil || !order.NameOf(t).Overlaps(name) {
			return nil, err
		}
		return t, evidence.ReadLosses(tx).CheckPast(t, at)
	}
	for _, id := range tables.Resolve(tx, name) {
		if t, err := named(id); t != nil || err != nil {
			return t, err
		}
	}
	for id := range tables.FormerlyNamed(tx, name, at.Revision()) {
		if t, err := named(id); t != nil || err != nil {
			return t, err
		}
	}
	return nil, nil
}
