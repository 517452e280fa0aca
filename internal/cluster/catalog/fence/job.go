package fence

import (
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/access"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Kind says what a job does.
type Kind string

const (
	Import     Kind = "import"
	IndexBuild Kind = "index_build"
	DryRun     Kind = "dry_run"
	Delete     Kind = "delete"
	Update     Kind = "update"
	Insert     Kind = "insert"
	// Create is a CREATE TABLE ... SELECT. It stages its table as a restore does.
	Create Kind = "create"
)

// JobState is Running until one write ends the job, and never changes after that.
type JobState string

const (
	Running   JobState = "running"
	Succeeded JobState = "succeeded"
	Failed    JobState = "failed"
	Cancelled JobState = "cancelled"
)

// Job is the record of an import or an index build.
type Job struct {
	ID   uint64
	Kind Kind
	// Ticket is the job's number in the order of all work. It never changes, and partners have the same. A job of 0.7 has none.
	Ticket mvcc.Timestamp `cbor:",omitempty" since:"7"`
	// Sent, unless 0, is the Ticket that a batch has had since before its record. See order.NumberAt.
	Sent mvcc.Timestamp `cbor:",omitempty" since:"7"`
	// SentAt is the time that Sent stands for. It is not stored: see terms.go.
	SentAt time.Time `cbor:",omitzero" since:"8"`
	// Database and TableName are what the job is for. Table had that name when the statement
	// was read or, once Claimed, at the claim.
	Database, TableName string
	Table               schema.TableID
	User, Label, Source string
	// Host and AccountID tell the User from namesakes. A job of 0.4 or before has neither.
	Host, AccountID string `cbor:",omitempty"`
	// Parent is the restore of which this import is a part, or 0.
	Parent uint64 `cbor:",omitempty"`
	Joint  Joint  `cbor:",omitzero"`
	// Access is checked again at the claim. It goes when the job is settled.
	Access access.Access
	// Fingerprint sums up the source and options. A label's later submissions must match it.
	Fingerprint string
	// FormerFingerprint, for Submit, is the one that earlier releases gave the same statement. It is not stored.
	FormerFingerprint string `cbor:"-"`
	// Spec is what a coordinator needs to run the job. It goes when the job is settled.
	Spec []byte
	// Receipt, unless zero, is left by the write that publishes the job. It goes when the job is settled.
	Receipt Receipt `cbor:",omitzero" since:"8"`

	State JobState
	// Epoch rises with every takeover. Only the current one can change the job.
	Epoch       uint64
	Coordinator placement.NodeID
	// Incarnation is that of the Coordinator's process. A node that restarts has lost its jobs.
	Incarnation uint64
	// Former are the last processes from which the job has gone to another node.
	Former []topology.Lease `cbor:",omitempty"`
	// SlowCoordinators counts those of them that were slow.
	SlowCoordinators int `cbor:",omitempty"`
	// Deaths counts the coordinators that have been lost since the job last got further.
	Deaths int `cbor:",omitempty" since:"6"`
	// Generation is the table's, as the job last saw it. Under the claim it is the one to publish on.
	Generation uint64
	Replans    int
	// Refused is the generation that last refused a claim, so that a repeat counts no second re-plan.
	Refused uint64
	// Claimed is set by the write that claims the table, whose revision is the Version.
	Claimed bool
	Version mvcc.Timestamp
	// Draft is the version that the job had before Restamp.
	Draft mvcc.Timestamp `cbor:",omitempty"`
	// Abandoned are the versions that it had before it began again.
	Abandoned []mvcc.Timestamp `cbor:",omitempty"`
	// GaveWay marks a load that waits for index builds, as a schema change does.
	GaveWay bool `cbor:",omitempty"`
	// AdmitsLoads marks an index build whose claim only reserves the table: that keeps schema changes out, and lets loads in.
	AdmitsLoads bool `cbor:",omitempty"`
	// Shared marks a load that shares its table: see sharing.go. Submit sets it. Once it is published, StagedAs
	// is the version of its claim, and Version that of its entries.
	Shared   bool           `cbor:",omitempty"`
	StagedAs mvcc.Timestamp `cbor:",omitempty"`
	// Group is the tick that has staged and published its rows, or 0.
	Group uint64 `cbor:",omitempty"`
	// Places is how many ids after its own a tick has for members.
	Places int `cbor:",omitempty" since:"7"`
	// Corrects marks a sharer that replaces or skips the stored rows which have its keys.
	Corrects bool `cbor:",omitempty"`
	// Amends marks one of those that keeps some of their columns.
	Amends bool `cbor:",omitempty" since:"8"`
	// Overwrites marks one of those that leaves out a row only for that of a later import.
	Overwrites bool `cbor:",omitempty" since:"8"`
	// FreesEntries marks a backfill that may change unique values.
	FreesEntries bool `cbor:",omitempty" since:"7"`
	// Replaces marks an import with replace_where.
	Replaces bool `cbor:",omitempty" since:"6"`
	// Staged is as in the Publication of a sharer, until it is settled.
	Staged placement.ShardSet `cbor:",omitempty"`
	// Confirms are some of the table's recent imports. If the job seals a record, it marks theirs as published.
	Confirms []uint64 `cbor:",omitempty"`
	// Committing is set by BeginCommit.
	Committing bool `cbor:",omitempty" since:"6"`
	// Paused is set from Pause until Resume. The State stays Running.
	Paused bool `cbor:",omitempty"`
	// Heir is the job to which a failed build has left its slices. That is Dormant until it is resumed: see heir.go.
	Heir    uint64 `cbor:",omitempty"`
	Dormant bool   `cbor:",omitempty"`
	// Build is set by an index build's claim.
	Build *Build `cbor:",omitempty"`
	// FirstID starts the job's block of AUTO_INCREMENT values.
	FirstID uint64
	Error   *fault.Error
	// Superseded marks a failed job whose statement has succeeded as a transaction.
	Superseded bool `cbor:",omitempty" since:"8"`
	// MarksStored is set once the job has ended, if its Error and its bad rows say whether they quote stored values.
	// Those of releases before 0.6 don't.
	MarksStored bool `cbor:",omitempty"`

	// These are only there to be decoded, in the records of 0.7.
	WasLetBy  bool            `cbor:",omitempty"`
	Statement formerStatement `cbor:",omitzero"`
	Rivals    []uint64        `cbor:",omitempty"`

	// While a job runs these two are kept apart from it, so that reports wake no watcher.
	Progress Progress
	Timeline []PhaseStart
	// Stall is set only by ActiveJobs.
	Stall Stall `cbor:"-"`

	Created, Finished time.Time
	// WaitingFor is the job that holds the table for which this one queues. It is not stored.
	WaitingFor uint64 `cbor:"-"`
	// Attached tells a statement that its label led to an earlier one's job. It is not stored.
	Attached bool `cbor:"-"`
	// MostJobs, for Submit, is the number of unsettled jobs at which it is refused, or 0. It is not stored.
	MostJobs int `cbor:"-"`
	// Turn, for Submit, is a statement's ticket that the job takes over. It is not stored.
	Turn Turn `cbor:"-"`
	// Lender, for Submit, is a write that may go on in another way if the job fails. It is not stored.
	Lender Request `cbor:"-"`
	// Removes, for Submit, is the condition of a removal, or nil if that may take any row. Only its ticket keeps it.
	Removes *schema.Condition `cbor:"-"`
}

// Progress is a coordinator's report.
type Progress struct {
	Phase string
	// Mark must rise, or meta aborts the job. A lower one is ignored.
	Mark uint64
	// Furthest is the most files, tasks and shards that any of the job's coordinators has got through.
	Furthest                        int64
	Fraction                        float64
	Files, Bytes, BytesDone         int64
	Rows, SkippedRows, SkippedLines int64
	// FilteredRows are those that an import's WHERE left out.
	FilteredRows           int64 `cbor:",omitempty"`
	OutputFiles, FileBound int
	// SkippedFiles were loaded before, and wildcards passed over IgnoredFiles. Neither are among Files.
	SkippedFiles, IgnoredFiles int64
	// Doubt is the job's warning, such as of a check of the files that their store has not allowed.
	Doubt string `cbor:",omitempty" since:"6"`
	// Stored rows were replaced or deleted, and DuplicateRows of the input were left out.
	ReplacedRows, DuplicateRows, DeletedRows int64
	// OutageKind and OutageCause are the job's error if the shard that is now out of service stays so.
	OutageKind  fault.Kind `cbor:",omitempty"`
	OutageCause string     `cbor:",omitempty"`
	// Outage was used by 0.5.0.
	Outage time.Duration `cbor:",omitempty"`
	// HandOvers counts those since the Mark last rose.
	HandOvers int `cbor:",omitempty"`
	// Redoers counts the coordinators that have raised the Mark by redone work since Furthest last rose.
	Redoers int `cbor:",omitempty"`
	// Content, for a job with a Receipt, stands for the rows of its one file, if that has any.
	Content [16]byte `cbor:",omitzero" since:"8"`
	// Runs stand for some of those rows: see loaded.Runs.
	Runs string `cbor:",omitempty" since:"8"`
	// Filter stands for an import's WHERE as it was then: see loaded.Holding.
	Filter uint64 `cbor:",omitempty" since:"8"`
	// SlowedBy says which waits and which nodes have held the job's work up, if any have.
	SlowedBy string `cbor:",omitempty"`
}

// PhaseStart is when a job entered a phase.
type PhaseStart struct {
	Phase string
	At    time.Time
}

// Hold is a coordinator's right to act for a job.
type Hold struct{ Job, Epoch uint64 }

// Hold is the right of the job's current coordinator.
func (j Job) Hold() Hold { return Hold{Job: j.ID, Epoch: j.Epoch} }

// Name is the table's name that the job was submitted for.
func (j Job) Name() order.Name { return order.Name{Database: j.Database, Table: j.TableName} }

// Lease lapses when the job's coordinator is out of touch or has restarted.
func (j Job) Lease() topology.Lease {
	return topology.Lease{Node: j.Coordinator, Incarnation: j.Incarnation}
}

// Ended reports whether the job has its outcome.
func (j Job) Ended() bool { return j.State != Running }

// FillVersion takes the revision of the job's record. The write that claims cannot
// know its own revision, so the version is read off the record. The next write of the record stores it.
func (j *Job) FillVersion(writtenAt int64) {
	switch {
	case !j.Claimed || j.Version != 0:
	case j.Build != nil:
		j.Version = mvcc.Before(writtenAt)
	default:
		j.Version = mvcc.At(writtenAt, 0)
	}
}

// HoldsTable reports whether the job keeps every other job and schema change from its table.
func (j Job) HoldsTable() bool { return j.Claimed && !j.Ended() && !j.AdmitsLoads && !j.Shared }

// SharesTable reports whether the job keeps all from its table but other sharers and the slices of a build.
func (j Job) SharesTable() bool { return j.Claimed && !j.Ended() && j.Shared }

// ReservesTable reports whether the job keeps only schema changes from its table.
func (j Job) ReservesTable() bool { return j.Claimed && !j.Ended() && j.AdmitsLoads }

// NeedsVersion reports whether the safe point must stay below an unsettled job's Version. A build needs none between steps.
func (j Job) NeedsVersion() bool { return j.Claimed && (j.Build == nil || j.Build.Step != Step{}) }

// HasLeft reports whether the job has no more use for what it made at a version.
func (j Job) HasLeft(version mvcc.Timestamp) bool {
	return j.Ended() || slices.Contains(j.Abandoned, version) || j.Build != nil && version <= j.Version && !j.Stages(version)
}

// Status is the job's state as users see it.
func (j Job) Status() string {
	if j.Paused && !j.Ended() {
		return "paused"
	}
	return string(j.State)
}

// Stages reports whether the job is at work on the load or the slice with the given version.
func (j Job) Stages(version mvcc.Timestamp) bool {
	return !j.Ended() && j.NeedsVersion() && (j.Version == version || j.Draft == version)
}

// Outcome is what became of a load.
type Outcome string

const (
	Pending   Outcome = "pending"
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
)

// BadRow is a row of the input that could not be loaded.
type BadRow struct {
	File          string
	Line          int64
	Column, Cause string
	// Redacted is set if Cause quotes the job's table. It is for those who may not read that.
	Redacted string `cbor:",omitempty"`
	// Taken is set if the input's key that Cause names is also a stored row's.
	Taken bool `cbor:",omitempty"`
	// Text is the start of the row, as its file has it.
	Text string `cbor:",omitempty" since:"8"`
}

// Load is the job's, as the shards know it.
func (j Job) Load() placement.Load {
	return placement.Load{Table: j.Table, Version: j.StagedVersion(), Shared: j.Shared}
}

// KeepFirstID records where a job's values start, unless it has a start already, and returns the job.
// So every coordinator of a job gives its rows the same ids. A first of 0 only asks. It is Fenced once the hold is over.
func KeepFirstID(tx *kv.Tx, hold Hold, first uint64) (Job, error) {
	job, err := held(tx, hold)
	if err == nil && job.FirstID == 0 && first != 0 {
		job.FirstID = first
		tx.Put(activeKey(job.ID), job)
	}
	return job, err
}

// Warn adds to the job's warning, unless that has the text already: the job may have begun again.
func (p *Progress) Warn(text string) {
	if !strings.Contains(p.Doubt, text) {
		p.Doubt = strings.TrimPrefix(p.Doubt+"; "+text, "; ")
	}
}
