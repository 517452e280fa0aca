package shard

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/replica"
)

// Command is one entry of a shard's log. Exactly one pointer is set, and every
// command is safe to repeat.
type Command struct {
	Prewrite *Prewrite `cbor:"1,keyasint,omitempty"`
	Decide   *Decide   `cbor:"2,keyasint,omitempty"`
	Resolve  *Resolve  `cbor:"3,keyasint,omitempty"`
	Prepare  *Load     `cbor:"4,keyasint,omitempty"`
	End      *End      `cbor:"5,keyasint,omitempty"`
	Collect  *Collect  `cbor:"6,keyasint,omitempty"`
	// Background marks a transaction that no statement waits for.
	Background bool `cbor:"7,keyasint,omitempty"`
}

// Encode returns the bytes to propose.
func (c Command) Encode() []byte { return encode(c) }

// OfTransaction reports, from its one field's number, whether an encoded command is one that a statement waits for.
func OfTransaction(command []byte) bool {
	const oneField, resolve = 0xa1, 3
	return len(command) > 1 && command[0] == oneField && command[1] <= resolve
}

// Result is what applying a command tells its proposer.
type Result struct {
	// Err is set if the command was refused and changed nothing. It is a *Blocked
	// if the command can succeed once something else has ended.
	Err error `cbor:"-"`
	// Outcome answers Decide.
	Outcome Outcome
	// Load answers Prepare with the prepare that won.
	Load *Load `cbor:",omitempty"`
}

// Op is what a mutation does to its key.
type Op uint8

const (
	// Lock writes nothing, but like a write it fails if the key has changed. Only the logs of 0.3 and earlier hold it.
	Lock Op = iota
	Put
	Delete
)

// Mutation is a transaction's net effect on one key.
type Mutation struct {
	_     struct{} `cbor:",toarray"`
	Op    Op
	Key   []byte
	Value []byte
	// Releases is the payload of the unique entry that the transaction found and
	// removed. A staged slice lets only that row give up its value.
	Releases []byte
}

func (m *Mutation) version() version {
	return version{live: m.Op == Put, payload: m.Value, releases: m.Releases}
}

// Txn names a transaction, and the shard that holds its outcome.
type Txn struct {
	Start   mvcc.Timestamp
	Primary int
}

// Prewrite locks keys for a transaction: all of them or none.
type Prewrite struct {
	Txn Txn
	// LastLoad completes the transaction's snapshot for each table that it writes.
	LastLoad  map[schema.TableID]mvcc.Timestamp
	Mutations []Mutation
	// Vacant requires that none of the keys is live. The transaction has not read them.
	Vacant bool `cbor:",omitempty"`
	// ReadAt is the snapshot in which the keys were written, if that is later than the transaction's start.
	ReadAt mvcc.Timestamp `cbor:",omitempty"`
	// Unfinished lists the unique indexes that are being built.
	Unfinished []Index `cbor:",omitempty"`
	// Follows, unless nil, must be the newest version of its key, if that is among the Mutations.
	Follows *KeyVersion `cbor:",omitempty"`
}

// KeyVersion names what one commit wrote under a key.
type KeyVersion struct {
	Key    []byte
	Commit mvcc.Timestamp
}

// Decide, on the primary, is the commit point of a transaction. The first one stands.
type Decide struct {
	Start mvcc.Timestamp
	// Commit is the commit timestamp, or 0 to roll back.
	Commit mvcc.Timestamp
	// Secondaries are the other shards that hold its locks. The record of a
	// commit is kept until they have resolved them.
	Secondaries []int `cbor:",omitempty"`
}

// Resolve carries the primary's outcome to another shard.
type Resolve struct{ Start, Commit mvcc.Timestamp }

// Outcome is what the primary knows of a transaction.
type Outcome struct {
	Decided bool
	// Commit is 0 unless it committed.
	Commit mvcc.Timestamp
}

// LoadID names an import or an index build.
type LoadID struct {
	Table   schema.TableID
	Version mvcc.Timestamp
}

// Load is one shard's part of an import or an index build.
type Load struct {
	Job, Epoch uint64
	Table      schema.TableID
	Version    mvcc.Timestamp
	IndexBuild bool
	Files      []LoadFile
	// Report holds the builder's digests, for whoever coordinates the job.
	Report []byte
	// Retires, unless nil, removes rows for which the load has no deletions. Every shard of the table has the same.
	Retires *Retirement `cbor:",omitempty" since:"7"`
	// Shared marks a load that is prepared beside others of its table. Its End gives the version of its entries.
	Shared bool `cbor:",omitempty"`
	// Inline marks a load that is no draft, and whose prepare has the Contents of its Files: see inline.go.
	Inline   bool     `cbor:",omitempty"`
	Contents [][]byte `cbor:",omitempty"`
	inline   *inlineFiles
	// ReadAt, unless 0, is when it read the rows that it deletes, in place of its Version.
	ReadAt mvcc.Timestamp `cbor:",omitempty" since:"7"`
	// Draft marks a job's sorted input, which is not published as it is. It keeps writers off its
	// keys while the job compares them with the store, and makes its real load at a later version.
	Draft bool `cbor:",omitempty"`
	// KeepsDraft makes the files of that draft the load's own, but for those that were set aside.
	KeepsDraft bool `cbor:",omitempty"`
	// Drafted are the draft's other files, and DraftReport its Report. The shard sets both.
	Drafted     []LoadFile `cbor:",omitempty"`
	DraftReport []byte     `cbor:",omitempty"`
}

// LoadFile is a staged SST of one index.
type LoadFile struct {
	Index  schema.IndexID
	Unique bool
	// Deletes is set if its run is of packed.Deletions.
	Deletes bool `cbor:",omitempty"`
	// Aside marks a draft's rows whose keys were stored when it was built. In an inline load it marks the last file, if that only guards its keys.
	Aside bool `cbor:",omitempty"`
	// Plain marks the few deletions of an inline load, and the entries that take their keys. Only those are linked unpacked.
	Plain bool `cbor:",omitempty" since:"7"`
	// Kept marks a file of the draft, which gets the load's version when it is linked. The shard sets it.
	Kept bool `cbor:",omitempty"`
	replica.File
}

// unique reports whether two rows can want the same key of this file.
func (f LoadFile) unique() bool { return f.Unique || f.Index == schema.PrimaryID }

// ID returns the load's name.
func (l *Load) ID() LoadID { return LoadID{l.Table, l.Version} }

// Attached returns the files that go with the load's prepare.
func (l *Load) Attached() []replica.File {
	if l.Inline {
		return nil
	}
	var files []replica.File
	for _, f := range l.guarded() {
		files = append(files, f.File)
	}
	return files
}

// guarded returns the files whose keys nobody else may write.
func (l *Load) guarded() []LoadFile { return append(slices.Clip(l.Files), l.Drafted...) }

// End logs the catalog's outcome for a load, and links its files if it was published.
type End struct {
	Load      LoadID
	Published bool
	// Version is the one under which a Shared load was published.
	Version mvcc.Timestamp `cbor:",omitempty"`
	// DeadBy gives up a load, whatever its outcome, whose table was dropped before that safe point.
	DeadBy mvcc.Timestamp `cbor:",omitempty" since:"6"`
}

// EndOf returns the entry for a load that has ended.
func EndOf(load LoadID, ending fence.Ending) End {
	end := End{Load: load, Published: ending.Outcome == fence.Committed}
	if ending.Version != load.Version {
		end.Version = ending.Version
	}
	return end
}

// Collect raises the shard's safe points and removes some of what lies below them.
type Collect struct {
	// Safe is the cluster's floor. It is also safe for every table, unless Kept has a lower timestamp that is.
	Safe mvcc.Timestamp
	Kept mvcc.Timestamp `cbor:",omitempty"`
	// Tables has the safe points of those that have something to collect.
	Tables map[schema.TableID]mvcc.Timestamp `cbor:",omitempty"`
	// Forget lists transactions that have no lock left on any shard.
	Forget []mvcc.Timestamp
	Drop   []Index
	// Seen are loads that were published before their tables' safe points.
	Seen []LoadID `cbor:",omitempty"`
}

func (c *Collect) lowest() mvcc.Timestamp { return cmp.Or(c.Kept, c.Safe) }

// safeFor is the safe point that a table must reach before the command's Drop and Seen apply to it.
func (c *Collect) safeFor(table schema.TableID) mvcc.Timestamp {
	return cmp.Or(c.Tables[table], c.Safe)
}

// Index names an index of a table.
type Index struct {
	Table schema.TableID
	Index schema.IndexID
}

// Blocked is the error of a read or command that has met something whose
// outcome the shard doesn't know.
type Blocked struct {
	// LockOwners have locks in the way.
	LockOwners []LockOwner
	// Load is a prepared load in the way.
	Load *LoadID
	// Published is set if the caller's snapshot proves that Load was published.
	Published bool
}

// LockOwner is a transaction with locks on this replica.
type LockOwner struct {
	Txn
	// Released is closed once they are gone, or Err has something to say.
	Released <-chan struct{}
	source   *lockOwner
}

// Err, once Released is closed, is nil if the locks were resolved. If instead the
// replica was dropped or replaced by a snapshot, the shard may well have them still.
func (h LockOwner) Err() error {
	if h.source.replaced {
		return fault.New(fault.NotLeader, "the replica was replaced while it waited for a lock")
	}
	return nil
}

func (b *Blocked) Error() string {
	if b.Load != nil {
		return fmt.Sprintf("a load of table %d is in the way", b.Load.Table)
	}
	return fmt.Sprintf("locks of %d transactions are in the way", len(b.LockOwners))
}

// Replicas must store equal bytes, so maps are written in order.
var encoding, _ = cbor.CoreDetEncOptions().UserBufferEncMode()

func encode(v any) []byte {
	b, err := wire.Encode(encoding, nil, v)
	if err != nil {
		panic(err) // only a type that CBOR cannot hold fails
	}
	return b
}
