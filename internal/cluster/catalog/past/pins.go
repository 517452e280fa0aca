package past

import (
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const pinPrefix = "pin/"

// Pin keeps a snapshot of some tables readable. It lasts until RemovePin or, unless it is Durable, until its
// process or its job has gone.
type Pin struct {
	ID    string
	At    mvcc.Timestamp
	Lease topology.Lease
	// Tables are those whose safe points it holds. None means all.
	Tables []schema.TableID `cbor:",omitempty"`
	// Job is set for the pin on a copy's source, which needs no Lease.
	Job uint64 `cbor:",omitempty"`
	// Durable pins outlive their process. They do not hold the Floor, so their readers must not need the catalog's
	// history: see TableAt.
	Durable bool `cbor:",omitempty"`
}

// TransactionPin begins the ID of a transaction's pin.
const TransactionPin = "transaction-"

func (p Pin) isTransactions() bool { return strings.HasPrefix(p.ID, TransactionPin) }

// abandoned reports whether nobody can read under the pin any more. A process that is out of touch for a moment
// reads on.
func (p Pin) abandoned(members *placement.Map, jobs []JobVersion) bool {
	switch {
	case p.Durable:
		return false
	case p.Job != 0:
		return !slices.ContainsFunc(jobs, p.isSourceOf)
	}
	return p.Lease.IsOver(members.Nodes[p.Lease.Node])
}

func (p Pin) isSourceOf(job JobVersion) bool {
	return p.Job == job.ID && (p.At == job.Version || p.At == job.Draft)
}

// SourcePin names the table that a copy reads at its version. Until it is added, the copy holds every table.
func SourcePin(job uint64, version mvcc.Timestamp, source schema.TableID) Pin {
	return Pin{ID: "source-" + kv.Number(version), At: version, Tables: []schema.TableID{source}, Job: job}
}

// AddPin is TooOld if a safe point that the pin needs has passed its snapshot. It does nothing if the pin was
// already added or removed.
func AddPin(tx *kv.Tx, pin Pin) error {
	if _, removed := receipts.Find(tx, pin.ID); removed || tx.Get(pinPrefix+pin.ID, nil) {
		return nil
	}
	if !ReadSafePoints(tx).allow(pin) {
		return ErrTooOld
	}
	PutPin(tx, pin)
	return nil
}

// ErrTooOld refuses a snapshot that a safe point has passed.
var ErrTooOld = fault.New(fault.TooOld, "the snapshot is older than the versions that are kept")

// PutTransactionPin is AddPin for a transaction, which names more tables as it meets them. A table whose safe point
// has already passed the snapshot is held where it is: its shards still serve the transaction unless they have
// collected something that it needs.
func PutTransactionPin(tx *kv.Tx, pin Pin) error {
	if _, removed := receipts.Find(tx, pin.ID); removed {
		return nil
	}
	var stored Pin
	if tx.Get(pinPrefix+pin.ID, &stored) && stored.covers(pin.Tables) {
		return nil
	}
	if pin.At < ReadSafePoints(tx).Floor {
		return ErrTooOld
	}
	PutPin(tx, pin)
	return nil
}

func (p Pin) covers(tables []schema.TableID) bool {
	lacks := func(table schema.TableID) bool { return !slices.Contains(p.Tables, table) }
	return len(p.Tables) == 0 || len(tables) > 0 && !slices.ContainsFunc(tables, lacks)
}

// RemovePin lets the safe points pass a snapshot. It also stops an AddPin that is still on its way.
func RemovePin(tx *kv.Tx, id string) {
	if tx.Get(pinPrefix+id, nil) {
		DeletePin(tx, id)
	}
	receipts.Put(tx, id, 0)
}

// PutPin stores a pin, or moves it, with no check. The caller must be holding its snapshot already.
func PutPin(tx *kv.Tx, pin Pin) { tx.Put(pinPrefix+pin.ID, pin) }

// DeletePin is RemovePin for one that PutPin has stored. Its ID can be used again.
func DeletePin(tx *kv.Tx, id string) { tx.Delete(pinPrefix + id) }
