package fence

import (
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Pin keeps a snapshot of some tables readable. It lasts until RemovePin or, unless it is Durable, until its
// process or its job has gone.
type Pin struct {
	ID    string
	At    mvcc.Timestamp
	Lease Lease
	// Tables are those whose safe points it holds. None means all.
	Tables []schema.TableID `cbor:",omitempty"`
	// Job is set for the pin on a copy's source, which needs no Lease.
	Job uint64 `cbor:",omitempty"`
	// Durable pins outlive their process. Once Saved, the catalog has records of their tables' definitions, so
	// that the pin need not hold the Floor.
	Durable bool `cbor:",omitempty"`
	Saved   bool `cbor:",omitempty"`
}

// abandoned reports whether nobody can read under the pin any more. A process that is out of touch for a moment
// reads on.
func (p Pin) abandoned(members *placement.Map, jobs []Job) bool {
	switch {
	case p.Durable:
		return false
	case p.Job != 0:
		return !slices.ContainsFunc(jobs, p.isSourceOf)
	}
	node := members.Nodes[p.Lease.Node]
	return p.Lease.lapsedFor(node) && (node.Incarnation != p.Lease.Incarnation || node.Away || node.GivenUp)
}

func (p Pin) isSourceOf(job Job) bool {
	return p.Job == job.ID && (p.At == job.Version || p.At == job.Draft)
}

// SourcePin names the table that a copy reads at its version. Until it is added, the copy holds every table.
func SourcePin(job uint64, version mvcc.Timestamp, source schema.TableID) Pin {
	return Pin{ID: "source-" + number(version), At: version, Tables: []schema.TableID{source}, Job: job}
}

// AddPin is TooOld if a safe point that the pin needs has passed its snapshot. It does nothing if the pin was
// already added or removed.
func AddPin(tx *kv.Tx, pin Pin) error {
	if _, removed := receipt(tx, pin.ID); removed || tx.Get(pinPrefix+pin.ID, nil) {
		return nil
	}
	if !safePoints(tx).allow(pin.At, pin.Tables) {
		return errTooOld
	}
	tx.Put(pinPrefix+pin.ID, pin)
	return nil
}

var errTooOld = fault.New(fault.TooOld, "the snapshot is older than the versions that are kept")

// PutTransactionPin is AddPin for a transaction, which names more tables as it meets them. A table whose safe point
// has already passed the snapshot is held where it is: its shards still serve the transaction unless they have
// collected something that it needs.
func PutTransactionPin(tx *kv.Tx, pin Pin) error {
	if _, removed := receipt(tx, pin.ID); removed {
		return nil
	}
	var stored Pin
	if tx.Get(pinPrefix+pin.ID, &stored) && stored.covers(pin.Tables) {
		return nil
	}
	if pin.At < safePoints(tx).Floor {
		return errTooOld
	}
	tx.Put(pinPrefix+pin.ID, pin)
	return nil
}

func (p Pin) covers(tables []schema.TableID) bool {
	lacks := func(table schema.TableID) bool { return !slices.Contains(p.Tables, table) }
	return len(p.Tables) == 0 || len(tables) > 0 && !slices.ContainsFunc(tables, lacks)
}

// RemovePin lets the safe points pass a snapshot. It also stops an AddPin that is still on its way.
func RemovePin(tx *kv.Tx, id string) {
	var pin Pin
	if tx.Get(pinPrefix+id, &pin) {
		tx.Delete(pinPrefix + id)
	}
	if pin.Durable {
		tx.DeletePrefix(pin.definitions())
	}
	tx.Put(receiptPrefix+id, 0)
}

func definitionsAt(at mvcc.Timestamp) string { return "pinned/" + number(at) + "/" }

func (p Pin) definitions() string { return definitionsAt(p.At) + p.ID + "\x00" }

// UnsavedPin returns the durable pin whose definitions have yet to be saved, if there is one.
func UnsavedPin(tx *kv.Tx, id string) (pin Pin, found bool) {
	found = tx.Get(pinPrefix+id, &pin)
	return pin, found && pin.Durable && !pin.Saved
}

// SaveDefinitions stores some of a durable pin's tables as they were at its snapshot. The last call sets last.
func SaveDefinitions(tx *kv.Tx, id string, tables []*schema.Table, last bool) {
	pin, found := UnsavedPin(tx, id)
	if !found {
		return
	}
	for _, table := range tables {
		tx.Put(pin.definitions()+number(table.ID), table)
	}
	if last {
		pin.Saved = true
		tx.Put(pinPrefix+id, pin)
	}
}

// PinnedView returns a view of just the tables that durable pins hold at a timestamp. It is TooOld if there are none.
func PinnedView(tx *kv.Tx, at mvcc.Timestamp) (*View, error) {
	v := &View{byID: map[schema.TableID]*schema.Table{}, byName: map[[2]string]*schema.Table{}}
	for _, t := range kv.List[*schema.Table](tx, definitionsAt(at)) {
		v.byID[t.ID], v.byName[[2]string{fold(t.Database), fold(t.Name)}] = t, t
	}
	if len(v.byID) == 0 {
		return nil, errTooOld
	}
	return v, nil
}
