// Package health tells an operator how the cluster is, and whether the next member may be restarted.
package health

import (
	"fmt"
	"time"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/scrub"
)

// Report is the cluster at one moment. It is what `bulkhead status --json` prints.
type Report struct {
	// Serving says that every shard has a majority, and Healthy that nothing at all is wrong.
	Serving bool `json:"serving"`
	Healthy bool `json:"healthy"`
	// SafeToRestart says that no member is down, catching up, stalled or starved, and the catalog has room, so one may go. Unsafe says why not.
	SafeToRestart bool              `json:"safe_to_restart"`
	Unsafe        string            `json:"unsafe,omitempty"`
	Problems      []string          `json:"problems"`
	Metas         []Meta            `json:"metas"`
	Nodes         []Node            `json:"nodes"`
	Shards        []ShardState      `json:"shards"` // by shard number
	Fences        []Fence           `json:"fences"`
	Upgrade       placement.Upgrade `json:"upgrade"`
	// CatalogBytes are in use on the elected meta, of its CatalogQuota.
	CatalogBytes int64 `json:"catalog_bytes,omitempty"`
	CatalogQuota int64 `json:"catalog_quota_bytes,omitempty"`
	// LostShards are the unavailable shards of which no replica has all that they confirmed.
	LostShards []int `json:"lost_shards,omitempty"`
	// StoppedTables fail their statements, since their replicas are in dispute or their indexes await a check.
	StoppedTables []string `json:"stopped_tables,omitempty"`
}

// Meta is one member of the catalog.
type Meta struct {
	Addr    string      `json:"addr"`
	Name    string      `json:"name"`
	State   MemberState `json:"state"`
	Elected bool        `json:"elected"`
	Version string      `json:"version,omitempty"`
}

// MemberState is a word for how a member is.
type MemberState string

const (
	Up         MemberState = "up"
	CatchingUp MemberState = "catching_up" // some of its replicas don't count yet
	Draining   MemberState = "draining"
	Drained    MemberState = "drained" // it holds nothing, and may be switched off
	Down       MemberState = "down"
	GivenUp    MemberState = "given_up"
	Added      MemberState = "added" // a meta that has yet to join
)

// Node is one node.
type Node struct {
	Name     string      `json:"name"`
	Zone     string      `json:"zone,omitempty"`
	Machine  string      `json:"machine"`
	SQLAddr  string      `json:"sql_addr"`
	State    MemberState `json:"state"`
	Replicas int         `json:"replicas"`
	Leads    int         `json:"leads"`
	DiskFree uint64      `json:"disk_free_bytes"`
	Version  string      `json:"version"`
	// Draining says that it is to hold no replica, which State does not show while it is down or catching up.
	Draining bool `json:"draining,omitempty"`
	// RebuiltAt is when it last emptied its store because of damage.
	RebuiltAt time.Time      `json:"rebuilt_at,omitzero"`
	Scrub     scrub.Progress `json:"scrub"`
	// SetAside are folders with earlier states of its store, which may hold the only copy of some data.
	SetAside []string `json:"set_aside,omitempty"`
}

// Place is the node's machine, after its zone if it has one.
func (n Node) Place() string {
	if n.Zone == "" {
		return n.Machine
	}
	return n.Zone + "/" + n.Machine
}

// ShardState is a word for how a shard is.
type ShardState string

const (
	Whole       ShardState = "whole"
	Moving      ShardState = "moving"   // whole, and on its way to other nodes
	Degraded    ShardState = "degraded" // a replica is missing or catching up
	Unavailable ShardState = "unavailable"
)

// Fence is a table that is held or waited for.
type Fence struct {
	Table   string   `json:"table"`
	Holder  uint64   `json:"holder_job,omitempty"`
	Upload  bool     `json:"held_by_upload,omitempty" since:"8"`
	Waiters []Waiter `json:"waiters"` // in the order that they will be served
}

// Waiter is a job or a schema change in a table's queue.
type Waiter struct {
	Job   uint64    `json:"job,omitempty"`
	What  string    `json:"what"`
	Since time.Time `json:"since"`
}

func (w Waiter) String() string {
	if w.Job != 0 {
		return fmt.Sprintf("job %d", w.Job)
	}
	return w.What
}

// Answer is what a node says of itself.
type Answer struct {
	// Node is who answers, since a dead node's address may have gone to another.
	Node placement.NodeID
	// Unreached are the nodes that share a shard with it, and did not answer it just now.
	Unreached []placement.NodeID
	// MissesMetas says that some of its metas did not answer it just now. ReachedMetas names those that did.
	MissesMetas  bool
	ReachedMetas []string
	// Starved says that it ran only in short bursts just now.
	Starved  bool
	Version  string
	DiskFree uint64
	// NoRoomForJobs says that its disk is down to the reserve that jobs leave.
	NoRoomForJobs bool
	Replicas      []Replica
	// Damage, unless empty, names a damaged file or replica, and what its repair waits for.
	Damage    string
	RebuiltAt time.Time
	Scrub     scrub.Progress
	SetAside  []string
	// HoldsFiles says that a job may need a file which a client has sent, and this node keeps.
	HoldsFiles bool `cbor:",omitempty"`
}

// Replica is a node's copy of a shard.
type Replica struct {
	Shard int
	// Counts says that it votes, and has caught up since its node started.
	Counts, Leads bool
	// Voters is how many it knows of. The map lists learners too.
	Voters int
	// Stalled says that it takes no new writes, for the reason in Problem.
	Stalled bool
	Problem string
	// Awaits are the nodes that it waits for since its restart.
	Awaits []placement.NodeID
	// Lost says that it has found its shard lost.
	Lost bool
	// Behind are the voters that do not keep up with it, if it leads.
	Behind []placement.NodeID
}

// Count is the number of shards in a state.
func (r *Report) Count(state ShardState) (n int) {
	for _, s := range r.Shards {
		if s == state {
			n++
		}
	}
	return n
}
