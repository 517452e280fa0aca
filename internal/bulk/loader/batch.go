package loader

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

const (
	// loadCall hands a batch to a loader. A repeat gets the first call's answer. After an error the batch may have been
	// published, or may yet be.
	loadCall = wire.Method[batch, Answer]("loader.load")
	// fullCall asks whether a loader is turning a table's batches away.
	fullCall = wire.Method[schema.TableID, bool]("loader.full")
)

// Header is what a loader must know of a batch, apart from its rows.
type Header struct {
	Member fence.Member
	Name   catalog.Name
	// Table and Generation are what it was read for.
	Table      schema.TableID
	Generation uint64
	Shards     int
	// Corrects is as in its Job.
	Corrects bool
	Files    loaded.Entrant
	// Sender is the same for the batches of one connection, of which each waits for the one before it.
	Sender string
	// Patience is how long it may wait for a migration.
	Patience time.Duration
}

// batch is a small import whose gateway has routed its rows.
type batch struct {
	Header
	Routed routed
	// Enclosed has the parts of all shards, if they are short.
	Enclosed parcel `cbor:",omitempty"`
	// Age counts from its statement, and RoutedAge from Routed.Read.
	Age, RoutedAge time.Duration
	// WasExpected is set if a loader has said that it has room, so that no work is wasted on one that it turns away.
	WasExpected bool
	// Insists is set if its gateway knows of the loader's successor, and cannot use that.
	Insists bool `cbor:",omitempty"`
	// WasOutdated is set once a writer has changed a row between its lookup and its staging.
	WasOutdated bool
}

// isLateAfter takes the time since it was handed over.
func (b *batch) isLateAfter(waited time.Duration) bool {
	return !b.isJob() && b.Age+waited >= LongestWait
}

// routed is all that a gateway makes of a batch's rows. It holds for as long as the stored rows that have their keys do.
type routed struct {
	// ID names it at its Gateway, and at the relays.
	ID, Gateway string
	// Parts has each shard's. A loader gets them only if they are Enclosed.
	Parts []part `cbor:"-"`
	// Reached are the shards whose parts have entries, and Size is the length of all.
	Reached placement.ShardSet
	Size    int64
	// Cost is its load on a tick, in bytes. It counts the entries of every index, and the stored rows that must be checked.
	Cost int64
	// Sample has the lowest hashes of its unique keys. A false match only costs a batch its tick.
	Sample []uint64
	// Ticket is that of the rows.
	Ticket mvcc.Timestamp
	// Added is the digest of the rows, before their origins are final. Removed is as in plan.Corrected.
	Added   verify.Digest
	Removed verify.Report
	// Read is the snapshot in which on_duplicate was settled.
	Read mvcc.Snapshot
	// Met is nil unless some rows have replaced stored ones, or been skipped for them.
	Met *meeting `cbor:",omitempty"`
}

// meeting sums up the stored rows that a batch has met.
type meeting struct {
	// LastJob is the highest that has brought one.
	LastJob uint64
	// Removals are the tickets of those that are known to take none.
	Removals []mvcc.Timestamp
	HasSkips bool
}

func (r *routed) reachesAny(shards []int) bool { return slices.ContainsFunc(shards, r.Reached.Has) }

// Outcome is what has become of a batch for certain.
type Outcome uint8

const (
	// Published is the only one that changes anything.
	Published Outcome = iota + 1
	// Alone is for a batch that must stage its own rows, since it may have to wait for another job, or to fail.
	Alone
	// Queue is for one that must wait its turn as a job, and may then come back.
	Queue
	// unlucky is for one whose ticks keep failing, through no fault of its own.
	unlucky
	// full is for one that the loader has no room for, or that is late.
	full
	// moved is for one whose table has a faster loader.
	moved
	// stale has the gateway route it again, and outdated also says that this has cost a tick.
	stale
	outdated
)

// Answer has the Job of a batch that is Published.
type Answer struct {
	Outcome Outcome
	Job     *catalog.Job
	// HadStoredKey says that it has cost a tick so.
	HadStoredKey bool `cbor:",omitempty"`
	// Successor comes with moved, and Failure may with unlucky.
	Successor placement.NodeID `cbor:",omitempty"`
	Failure   *fault.Error     `cbor:",omitempty"`
}
