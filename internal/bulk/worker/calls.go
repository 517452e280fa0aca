package worker

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// What a coordinator asks of a node.
const (
	// Encode runs tasks, and keeps their outputs until the job ends.
	Encode = worklist.Method[EncodeRequest, plan.Assignment, plan.Result]("bulk.tasks")
	// Build makes and verifies the files of shards, which reach their replicas as they are written. Each shard is then released.
	// Once its files are durable they are logged, and a replica that has caught up goes on to CheckKeys. The result is one Built.
	Build = worklist.Method[BuildRequest, ShardToBuild, []Built]("bulk.builds")
	// CheckKeys looks for the keys of a prepared shard in a replica's store.
	CheckKeys = wire.Method[StageRequest, Built]("bulk.checkkeys")
	// Locate finds where keys stand in the input.
	Locate = wire.Method[LocateRequest, []Copy]("bulk.locate")
	// Inventory returns the results whose outputs the node still holds, to a coordinator that took over.
	Inventory = wire.Method[Order, []plan.Result]("bulk.inventory")
	// Heartbeat returns a count that rises while the node works on the job with the given id.
	Heartbeat = wire.Method[uint64, uint64]("bulk.heartbeat")
	// Underway says how far the node's running tasks have got.
	Underway = wire.Method[Order, []Advance]("bulk.underway")
	// Inspect reads files only to learn what they hold.
	Inspect = wire.Method[InspectRequest, []content.File]("bulk.inspect")
	// Hash reads blocks of files, as earlier releases did to know them.
	Hash = wire.Method[HashRequest, []uint64]("bulk.hash")
	// Space tells of the node's disk.
	Space = wire.Method[struct{}, Disk]("bulk.space")
	// Check runs the verifier on a snapshot of one live shard.
	Check = wire.Method[CheckRequest, Checked]("bulk.check")
	// Sample tells whether enough rows of a shard meet a condition.
	Sample = wire.Method[SampleRequest, bool]("bulk.sample")

	pull      = wire.Download[pullRequest]("bulk.pull")
	pullDraft = wire.Download[draftRequest]("bulk.pulldraft")
)

// Order comes with every request about a job.
type Order struct {
	Hold catalog.Hold
	// Version is 0 until the job has claimed its table.
	Version mvcc.Timestamp
	Recipe  *plan.Recipe
	// Encoding is the recipe's. Outputs are kept under it.
	Encoding uint64
	// Shared is as in store.Load.
	Shared bool `cbor:",omitempty"`
	// Removals, for a draft, are the unfinished ones that come before its job.
	Removals []order.Removal `cbor:",omitempty"`
	// GlanceAt, for the last pass of a draft, has each task take a lineup.Glimpse.
	GlanceAt *lineup.Sought `cbor:",omitempty"`
	// Local, for the builds of that pass, are the shards whose tasks have made entries for no other.
	Local placement.ShardSet `cbor:",omitempty"`
	// Retiring, unless nil, has the rows that the load removes without deletions.
	Retiring *plan.Retiring `cbor:",omitempty"`
	// Generation is the table's under the claim, if the job shares it and reads none of its rows. A node then need
	// not ask the metas about the job, which on a fleet would be hundreds of calls for each batch.
	Generation uint64 `cbor:",omitempty"`
	// Batch marks such a job with so little to do that it need not give way to statements.
	Batch bool `cbor:",omitempty"`
}

// MostlyRetires reports whether the load adds nothing and retires rows. Its tasks then have little to do, and often no output.
func (o Order) MostlyRetires() bool { return o.Retiring != nil && o.Recipe.Input.Kind == nil }

func (o Order) order() Order { return o }

// Disk is a node's free bytes. Nodes of one machine with the same Device share them.
type Disk struct {
	Device, Free uint64
	Usable       uint64 // what a job may take: the rest of Free is kept for rows
}

// EncodeRequest is what some tasks have in common.
type EncodeRequest struct {
	Order
	// Assignment is the one that is being run.
	Assignment plan.Assignment `cbor:"-"`
	// Owned are the shards whose entries the node is to collect from its Peers meanwhile.
	Owned []int
	Peers []placement.NodeID
	// AllKnown is set once the listing has ended, so that a node which runs out of tasks is probably done.
	AllKnown bool `cbor:",omitempty"`
	// Keepers, for the tasks of shards in a dry run, has the node with each shard's draft.
	Keepers map[int]placement.NodeID `cbor:",omitempty"`
}

// ShardToBuild is what differs between the builds of one round.
type ShardToBuild struct {
	Shard int
	// Owner is the node that has collected for it.
	Owner placement.NodeID
	// SparesOwner has a guest ask the sources instead.
	SparesOwner bool `cbor:",omitempty"`
	// KeepsDraft says that its rows and local indexes are those of its draft.
	KeepsDraft bool `cbor:",omitempty"`
}

// BuildRequest assigns a shard.
type BuildRequest struct {
	Order
	ShardToBuild
	// Owned is as in EncodeRequest.
	Owned []int
	// Manifest is an encoded []plan.Source. It is large, so it is left out for a node that is known to have this round's.
	Manifest []byte
	Round    int
	// Bytes is the size of all outputs, and Longest that of the job's longest row.
	Bytes   int64
	Longest int
	// Snapshot is what a dry run compares its keys with.
	Snapshot mvcc.Snapshot
	// ShunsSlow has the builder give up the outputs of a node that the metas find slow.
	ShunsSlow bool

	// collector is set by buildInline, whose shards share their pulls.
	collector *collector
}

// StageRequest names a shard.
type StageRequest struct {
	Order
	Shard int

	// files are those that this node has built for it, and is to stage.
	files *unstaged
}

// Built is the outcome of a shard.
type Built struct {
	Report verify.Report `cbor:",omitzero"`
	Files  int
	// Retiring counts the shards that have logged the order's retirement.
	Retiring int `cbor:",omitempty"`
	// Repeated keys came twice in the input; Taken keys are in the table already.
	Repeated, Taken [][]byte `cbor:",omitempty"`
	// Rivals are the running jobs that want one of a shared load's keys.
	Rivals []uint64 `cbor:",omitempty"`
	// Takers are the tickets of Order.Removals that may take a stored row with one of a draft's keys.
	Takers []mvcc.Timestamp `cbor:",omitempty"`
	// Unchecked says that the shard's keys are yet to be checked.
	Unchecked bool `cbor:",omitempty"`
	// Missing, if set, says why nothing was built.
	Missing *Missing `cbor:",omitempty"`
	// KeptBy is the node that has the files of a dry run's DraftPass.
	KeptBy placement.NodeID `cbor:",omitempty"`
	// CheckedBy is the replica that has checked the keys, and so has the files.
	CheckedBy placement.NodeID `cbor:",omitempty"`
	// Committed lies at or after the load's entry in the shard's log.
	Committed placement.Position `cbor:",omitzero"`

	// unstaged, if set, are files that are yet to be staged.
	unstaged *unstaged
}

// Merge adds the files of other shards.
func (b *Built) Merge(o Built) {
	b.Report.Merge(o.Report)
	b.Files += o.Files
	b.Retiring += o.Retiring
	b.Rivals, b.Takers = append(b.Rivals, o.Rivals...), append(b.Takers, o.Takers...)
}

// Missing names a worker whose output a builder could not get.
type Missing struct {
	Node placement.NodeID
	// Gone means that the worker itself said so. Otherwise the fault may be the builder's.
	Gone bool
	// Slow means that it has gone because the worker or its link is slow.
	Slow  bool
	Cause string
}

func (m *Missing) Error() string { return m.Cause }

// Err is the failure that m stands for, or nil if m is.
func (m *Missing) Err() error {
	if m == nil {
		return nil
	}
	return fault.New(fault.Unavailable, "pulling task output: %w", m)
}

// LocateRequest asks for the rows that gave Keys, among some of the node's outputs.
type LocateRequest struct {
	Order
	Source plan.Source
	Keys   [][]byte
	// Tasks has those of the outputs, so that a worker need not keep the names of all its files.
	Tasks map[plan.OutputID]plan.Assignment
	// Gone is set if the outputs are, as a draft's or a lost node's. Any node can then answer.
	Gone bool `cbor:",omitempty" since:"7"`
}

// Copy is a row of the input that has one of the keys.
type Copy struct {
	Key   int
	Task  int
	At    format.Error
	Value string
	// Primary is the row's primary key, unless that is hidden or is the duplicate itself.
	Primary string
}

// CheckRequest asks for a shard's report, or with Probe for a closer look.
type CheckRequest struct {
	Table   *schema.Table
	At      mvcc.Timestamp
	Shard   int
	Indexes []int
	Probe   *verify.Probe
	// Constraints has the rows held against the CHECKs too.
	Constraints bool
	// MayCut lets the replica of a large shard answer with Pieces instead. Piece, unless nil, is the one to check.
	MayCut bool   `cbor:",omitempty"`
	Piece  *Piece `cbor:",omitempty"`
}

// Piece is the keys of one index on a shard from Lo up to Hi, which lack their prefix. An empty Hi is no bound.
type Piece struct {
	Index  schema.IndexID
	Lo, Hi []byte
}

// SampleRequest goes to a replica of the shard.
type SampleRequest struct {
	Table  *schema.Table
	At     mvcc.Timestamp
	Shard  int
	Where  schema.Condition
	Enough int
	// EnoughIfLarge, unless 0, is for a table so large that each row which a transaction changes lies on other pages.
	EnoughIfLarge int
}

// Checked answers a CheckRequest.
type Checked struct {
	Report   verify.Report
	Findings verify.Findings
	Problems []string // that the digests don't show
	// Violations counts the rows that break each CHECK. Unjudged are the CHECKs that gave an error.
	Violations map[string]int64
	Unjudged   []string
	// Pieces are yet to be checked. Any replica can check any of them.
	Pieces []Piece `cbor:",omitempty"`
}

// pullRequest asks a worker for some shards' entries: in the given outputs or, with none, in all after the first so many.
type pullRequest struct {
	Job, Encoding uint64
	Shards        []int
	Outputs       []plan.OutputID
	After         int
	// InLull has the worker go on until it has run out of tasks.
	InLull bool `cbor:",omitempty"`
	// Collected asks instead for what the worker has collected from the others, for one shard.
	Collected bool `cbor:",omitempty"`
}

// draftRequest asks for the files that a dry run's DraftPass has built for a shard.
type draftRequest struct {
	Job      uint64
	Snapshot mvcc.Snapshot
	Shard    int
}
