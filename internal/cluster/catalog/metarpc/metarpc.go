// Package metarpc is the protocol between the catalog's clients and the metas.
// Any meta takes any call, and relays it to the elected one.
package metarpc

import (
	"cmp"
	"context"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/confirmed"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// Request wraps every call, so that a catalog that is foreign or behind serves none.
type Request[T any] struct {
	// From is the name of the node, if the caller is one.
	From    string `cbor:",omitempty"`
	Seen    topology.Witness
	Relayed bool
	Body    T
}

// Reply wraps every answer.
type Reply[T any] struct {
	Seen topology.Witness
	// Elected is the address of the meta that served the call.
	Elected string
	// Nodes is how many the cluster was made for.
	Nodes int
	// Alone says that some metas were given up. If they still run, an earlier era may go on beside this one.
	Alone bool
	Body  T
}

// Method is a call to the elected meta. Each is safe to send to several metas at once.
type Method[Req, Resp any] struct {
	wire.Method[Request[Req], Reply[Resp]]
}

// The calls that the elected meta serves.
var (
	Read       = Method[kv.Query, kv.Result]{"meta.read"}
	Commit     = Method[kv.Commit, kv.Committed]{"meta.commit"}
	Timestamps = Method[StampRequest, Stamps]{"meta.timestamps"}
	Sync       = Method[Poll, Changes]{"meta.sync"}
	Join       = Method[placement.Node, placement.NodeID]{"meta.join"}
	MarkBorn   = Method[[]int, struct{}]{"meta.born"}
	TakeIDs    = Method[tables.IDRequest, uint64]{"meta.ids"}
	// HaveNoted has a revision noted, for a node that cannot reach enough others.
	HaveNoted = Method[int64, struct{}]{"meta.have-noted"}
	// GatherConfirmed returns what most metas, and any other that answers, have been told by TellConfirmed.
	GatherConfirmed = Method[struct{}, placement.Positions]{"meta.gather-confirmed"}
)

// The calls that each meta answers for itself, with or without a majority.
var (
	Describe = wire.Method[struct{}, Status]("meta.describe")
	GiveUp   = wire.Method[string, struct{}]("meta.give-up")
	// ExcuseSilentNodes takes the operator's word that the nodes which the meta does not hear from are stopped.
	ExcuseSilentNodes = wire.Method[struct{}, struct{}]("meta.excuse-silent-nodes")
	// TellConfirmed has one meta mark the news. With SpreadConfirmed, that meta also tells the others.
	TellConfirmed, SpreadConfirmed = Telling("meta.tell-confirmed"), Telling("meta.spread-confirmed")
	// TryLinks returns those of the named metas that this one cannot reach.
	TryLinks = wire.Method[[]string, []string]("meta.try-links")
	// RunsSteadily reports whether the meta gets its processor.
	RunsSteadily = wire.Method[struct{}, bool]("meta.runs-steadily")
)

// Telling returns how many other metas must be told too.
type Telling = wire.Method[confirmed.News, int]

// Note has a node note a state of the catalog, and reports whether its disk has taken that.
const Note = wire.Method[topology.Witness, bool]("catalog.note")

// SilentNodesFlag is the option of give-up-meta that calls ExcuseSilentNodes.
const SilentNodesFlag = "silent-nodes-are-off"

// AskWitness is answered by every node that has started.
const AskWitness = wire.Method[struct{}, Testimony]("catalog.witness")

// Testimony is what a node has seen.
type Testimony struct {
	From string
	Seen topology.Witness
}

// Sight is answered by every member, with the name of the meta that it reaches at an address, if any.
const Sight = wire.Method[string, string]("meta.sight")

// AnswerSightings has a member answer Sight.
func AnswerSightings(server *wire.Server, client *wire.Client) {
	Sight.Handle(server, func(ctx context.Context, addr string) (string, error) {
		return Ask(ctx, client, []string{addr})[0].Name, nil
	})
}

// StampRequest asks for Count timestamps. Locks, unless it is empty, has an entry for each.
type StampRequest struct {
	Count int
	Locks []RowLocks
	// Schema is the Stamp of the view that the caller has.
	Schema int64 `cbor:",omitempty"`
	// Commits is set if one of them is for a commit.
	Commits bool `cbor:",omitempty"`
	// Writes are the slots of those commits, and Known is the last timestamp that the node has had.
	Writes []Slot `cbor:",omitempty"`
	Known  mvcc.Timestamp
	// Leads is set if one of them is for a shard's new leader.
	Leads bool `cbor:",omitempty"`
	// Noted is a revision that the node knows to be noted: see package notary.
	Noted int64 `cbor:",omitempty"`
}

// RowLocks names, by hashes, what a committing transaction has only locked, and what it has written.
type RowLocks struct {
	Locked, Written []uint32
	// Spans have all that is Locked. Nodes of 0.6.0 send none.
	Spans []locklog.Span `cbor:",omitempty"`
	// Owner is that of the statement's own precedence.Reservation, or 0.
	Owner mvcc.Timestamp `cbor:",omitempty"`
	// Followers are among the Written.
	Followers []Followers `cbor:",omitempty" since:"8"`
}

// Reserved is the LastLocked of a commit that should give way to a precedence.Reservation.
const Reserved = ^mvcc.Timestamp(0)

// Stamps are consecutive timestamps, and the Stamp of the view that goes with them.
type Stamps struct {
	First  mvcc.Timestamp
	Schema int64
	// Schemas is for tables.NextView, if the caller has another view. Each load changes it, for every node.
	Schemas []kv.Entry `cbor:",omitempty"`
	// LastLocked has, for each of the request's Locks, a timestamp after which none of its Written was Locked.
	LastLocked []mvcc.Timestamp
	// Changed has each slot with a commit after the request's Known, unless that was in an earlier revision than First.
	Changed []Slot `cbor:",omitempty"`
	// LastLead is no lower than the timestamps of any earlier request with Leads. It is 0 before cluster version 7.
	LastLead mvcc.Timestamp `cbor:",omitempty"`
	// Noted is the highest of any request in this term.
	Noted int64 `cbor:",omitempty"`
}

// PollTime is the longest that a meta holds a Poll.
const PollTime = deadline.Poll

// FarBehind is the least Poll.Behind that can make a node slow.
const FarBehind = 3 * time.Second

// Poll renews a lease, and waits for the watched keys to change after a revision.
type Poll struct {
	After int64
	Lease topology.Lease
	// Fresh asks for no wait, and for every write that finished before the call.
	Fresh bool
	// Brief is set by a node that coordinates a job, or is a sentry during one.
	// It polls more often, so that its loss shows sooner.
	Brief bool
	// NewsAfter is how long a change of the jobs or the queue alone is no reason to answer.
	NewsAfter time.Duration `cbor:",omitempty"`
	// Rested is how long the node has chosen to wait since its last answer, which is no lag.
	Rested time.Duration `cbor:",omitempty"`
	// SlowLink says that the node has measured its link to be far slower than its peers'.
	SlowLink bool `cbor:",omitempty"`
	// CatchingUp says that some of its replicas are far behind.
	CatchingUp bool `cbor:",omitempty"`
	// Behind is for how long many of its replicas have had entries to apply.
	Behind time.Duration `cbor:",omitempty"`
	// Disk is nil until the node's store is open.
	Disk *placement.Disk `cbor:",omitempty"`
}

// Hold is the longest that a meta holds this poll.
func (p Poll) Hold() time.Duration {
	if p.Brief {
		return PollTime / 8
	}
	return PollTime
}

// Waits reports whether a meta may hold the poll.
func (p Poll) Waits() bool { return !p.Fresh && p.After != 0 }

// Phase is how far a meta has come since it started.
type Phase string

const (
	// Waiting is a meta that does not trust its disk, and has not started etcd.
	Waiting Phase = "waiting"
	// Starting is a meta that is catching up, or founding the catalog again.
	Starting Phase = "starting"
	// Voting is a full member.
	Voting Phase = "voting"
)

// Status is what a meta says of itself.
type Status struct {
	Name, Version string
	// Newest is the latest cluster version that its binary knows.
	Newest compat.Version
	// Process is drawn each time that the meta's process starts.
	Process string
	// Addr, Live and Silence, which says why it is not Live, are filled in by the caller.
	Addr    string
	Live    bool
	Silence string
	// Refused says that nothing listens at its address.
	Refused bool `cbor:"-"`
	// Unreached names the voting metas that this one cannot reach. Only Survey fills it in.
	Unreached []string `cbor:",omitempty"`
	// Starved says that a voting meta runs only in short bursts. Only Survey fills it in.
	Starved bool `cbor:",omitempty"`

	Phase Phase
	// Checking says that its process has just started, and is reading its copy. It will then be Waiting.
	Checking bool `cbor:",omitempty"`
	// Quorate says that the meta votes and has a leader. Elected says that it serves the nodes.
	Quorate, Elected bool
	// Refusal says why an elected meta serves nobody. AwaitsNodes is set if it needs some that are silent.
	Refusal     string `cbor:",omitempty"`
	AwaitsNodes bool   `cbor:",omitempty"`
	// Full says that it waits for room on its disk.
	Full bool
	// CatalogBytes are in use, of the CatalogQuota. The elected meta has Crowding once that is over half.
	CatalogBytes, CatalogQuota int64     `cbor:",omitempty"`
	Crowding                   *Crowding `cbor:",omitempty"`
	// Foreign says that it waits because it holds a catalog that the others' does not continue.
	Foreign bool
	// Peers has every meta's address, by name. GivenUp names those that nobody waits for.
	Peers   map[string]string
	GivenUp []string
	// RosterVersion and Added are as in fence.Roster.
	RosterVersion uint64   `cbor:",omitempty"`
	Added         []string `cbor:",omitempty"`
	// Outsiders names the metas that are no members of its etcd, while that runs.
	Outsiders []string `cbor:",omitempty"`
	// Misses names the metas that a waiting one has not reached for a good while.
	Misses []string `cbor:",omitempty"`
	// Stopping says that it has been told to stop.
	Stopping bool `cbor:",omitempty"`
	// Spares names the metas without which this one can found the catalog, since it has run on and has every write.
	Spares []string `cbor:",omitempty"`
	Mark   Mark

	// Wait is drawn anew each time that the meta begins to wait, and Copy is what its disk holds then.
	// A meta that votes gives only its Origin and Cluster.
	Wait string
	Copy
}

// Crowding is a catalog's lack of room. It is Full once jobs are refused.
type Crowding struct {
	Full bool
	// Problem has the size, and what takes most of it.
	Problem string
}

// Mark is how far a meta knows the log to be confirmed, whatever its disk says. It is zero after a reboot.
type Mark struct {
	// Era and Member are those of the meta's last session.
	Era    string
	Member uint64
	Log    LogPosition
	// RanOn says that the same process has run since.
	RanOn bool `json:"-" cbor:"RanOn"`
}

// Copy describes the catalog on a waiting meta's disk.
type Copy struct {
	// Log is zero for a copy that is missing or damaged. Damage then says what is wrong with it.
	Log    LogPosition
	Damage string
	// Committed is an index up to which the log is known to have been confirmed.
	Committed uint64
	// Sums has the digests at its last revisions, if it has no checksums that prove it whole.
	Sums map[int64]uint64

	// Origin is etcd's id of the cluster, which every copy and founding keeps. It is 0 if no log can be read.
	Origin uint64
	// Members has the id of each of etcd's members, by its URL.
	Members map[string]uint64 `cbor:",omitempty"`
	// Nodes has the addresses of the nodes that were not given up, by name. The meta keeps them to itself.
	Nodes map[string]string `cbor:"-"`
	// Unused says that no node has joined this catalog, as when metas have started without their disks.
	Unused bool
	// Cluster is the line of descent at the log's end. Seen is the state that the database has applied.
	Cluster topology.Cluster
	Seen    topology.Witness
}

// LogPosition is the end of a Raft log. It is zero for an empty disk.
type LogPosition struct {
	LastTerm, LastIndex uint64
	// Term is the highest term that the member has heard of.
	Term uint64
}

// Compare orders two logs of one history, as Raft's elections do.
func (p LogPosition) Compare(o LogPosition) int {
	return cmp.Or(cmp.Compare(p.LastTerm, o.LastTerm), cmp.Compare(p.LastIndex, o.LastIndex))
}
