package order

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Ticket is the place of a job or a statement, from the write that accepts it until it ends. It is for some names,
// whichever tables have them meanwhile. There is one order across all names, so waiters for several cannot deadlock.
type Ticket struct {
	ID string
	// Number never changes. The partners of a joint load have the same.
	Number mvcc.Timestamp
	Names  []Name
	Role   Role
	Stage  Stage
	// Entered is the Number that a new ticket would have had when this one reached its Stage.
	Entered mvcc.Timestamp `cbor:",omitempty"`
	// A job's ticket lasts as long as the job, whoever coordinates it. Any other lasts as long as its Lease.
	Job   uint64         `cbor:",omitempty"`
	Lease topology.Lease `cbor:",omitzero"`
	// Lender is the ID of the statement that gets a job's ticket back if the job fails.
	Lender string `cbor:",omitempty"`
	// What names the statement, for people. Since is when it began to wait.
	What  string
	Since time.Time `cbor:",omitzero"`
	// Shards is the table's, which decides how many seats it has.
	Shards int `cbor:",omitempty"`
	// Batch marks an import of a second or two that has no condition, and a tick.
	Batch bool `cbor:",omitempty"`
	// Seatless marks a tick. A table has only one or two, and batches that stall must not keep those out.
	Seatless bool `cbor:",omitempty"`
	// Joint marks a load that needs other tables too.
	Joint bool `cbor:",omitempty"`
	// Backfill marks a build that is an UPDATE.
	Backfill bool `cbor:",omitempty"`
	// Passed marks a job whose place had no condition before it. Later imports may have gone on without a look at its own.
	Passed bool `cbor:",omitempty"`
	// FreesEntries is as in the job of a Backfill.
	FreesEntries bool `cbor:",omitempty"`
	// AwaitsBuild marks a load that an unfinished index has stood in the way of.
	AwaitsBuild bool `cbor:",omitempty"`
	// Rivals are the earlier tickets that want one of a load's keys or files, or may remove a row that has such a key.
	// The load cannot be published until they have ended, and it has checked its keys and files again.
	Rivals []mvcc.Timestamp `cbor:",omitempty"`
	// Removes is the condition of a removal. Without one, it may take any row.
	Removes *schema.Condition `cbor:",omitempty"`
}

// Last stands in for the Number of a statement that has none yet, since it may not have to wait.
const Last mvcc.Timestamp = math.MaxUint64

// Role says what a ticket's holder does to its tables.
type Role string

// Loads share their table.
const (
	// Append only adds rows.
	Append Role = "append"
	// Correct also replaces or skips the stored rows that have its keys.
	Correct Role = "correct"
	// Amend changes some columns of the stored rows that have its keys. It waits as an UPDATE does, and is waited for as a correction.
	Amend Role = "amend"
	// Remove is a DELETE, an UPDATE or an UNDO.
	Remove Role = "remove"
	// Replace is an import with replace_where.
	Replace Role = "replace"
)

// Migrations and steps need a moment at which no load has the table.
const (
	// Build is an index build or a rewrite. It lets loads back in as soon as it has begun.
	Build Role = "build"
	// Alter changes the definition, and holds the table alone until it ends.
	Alter Role = "alter"
	// Drop takes the name from the rows, as TRUNCATE, DROP and RENAME do.
	Drop Role = "drop"
	// Step is a later moment that a build needs, or the removal of the indexes of one that has failed.
	Step Role = "step"
)

// IsLoad reports whether the role shares its table.
func (r Role) IsLoad() bool { return r == Append || r == Correct || r == Amend || r.IsRemoval() }

// IsRemoval reports whether the role picks stored rows by something other than its input's keys.
func (r Role) IsRemoval() bool { return r == Remove || r == Replace }

// Stage says how far a ticket's holder has come.
type Stage string

const (
	// Listing is an import or an index build that has no plan yet. That may take minutes, and it can plan for any table.
	// An import that runs as a transaction stays at this stage.
	Listing Stage = "listing"
	// Planning is any other job that has yet to ask for its table.
	Planning Stage = "planning"
	Waiting  Stage = "waiting"
	// Paused is a build that was paused before its claim.
	Paused Stage = "paused"
	// Claimed has its turn. A load shares the table, and any other has it alone.
	Claimed Stage = "claimed"
	// Reserved is a build that has begun.
	Reserved Stage = "reserved"
)

// HasBegun reports whether the ticket has had its turn, and has not given that up.
func (t *Ticket) HasBegun() bool { return t.Stage == Claimed || t.Stage == Reserved }

// Enter moves the ticket to a stage, by a write that has the given snapshot.
func (t *Ticket) Enter(stage Stage, snapshot int64) { t.Stage, t.Entered = stage, Number(snapshot, 0) }

// meets reports whether two tickets of different holders have a table in common.
func (t *Ticket) meets(other *Ticket) bool {
	isOwn := t.ID == other.ID || t.Job != 0 && t.Job == other.Job
	return !isOwn && slices.ContainsFunc(t.Names, func(name Name) bool { return name.Overlaps(other.Names...) })
}

// Queue is all the tickets of a cluster, sorted by Compare.
type Queue []*Ticket

// Compare orders tickets by their numbers.
func Compare(a, b *Ticket) int {
	if a.Number != b.Number {
		return cmp.Compare(a.Number, b.Number)
	}
	return cmp.Compare(a.ID, b.ID)
}

// Removal is an unfinished DELETE, UPDATE, UNDO or replace_where.
type Removal struct {
	Ticket mvcc.Timestamp
	// Condition is nil if it may take any row.
	Condition *schema.Condition
}

// RemovalsAhead lists the removals from a table that come before a ticket's number. No other can join them later.
func (q Queue) RemovalsAhead(name Name, number mvcc.Timestamp) (removals []Removal) {
	for _, other := range q {
		if other.Number >= number {
			break
		}
		if other.Role.IsRemoval() && name.Overlaps(other.Names...) {
			removals = append(removals, Removal{other.Number, other.Removes})
		}
	}
	return removals
}
