// Package deadline has the waits that lie between a fault and the moment when a job resumes or aborts.
// Its test adds them up against the promise, for the largest cluster.
package deadline

import "time"

// Promised is the most that a fault may hold a job up.
const Promised = 2 * time.Minute

const (
	// Election is how long the metas follow a leader that sends nothing. Replacing it can take twice as long.
	Election = 3 * time.Second
	// MissingMeta is how long metas that have all restarted wait for one that they can do without.
	MissingMeta = 15 * time.Second
	// RollCall, plus Leeway, is how long they then wait for a silent node.
	RollCall = 3 * time.Second

	// Poll is the longest that a meta holds a node's poll.
	Poll = 2 * time.Second
	// Each of a job's Successors leaves a Takeover to the one before it.
	Takeover, Successors = 2 * time.Second, 3

	// Call is how long a call looks for a meta or a replica that serves it.
	Call = 30 * time.Second
	// Task is how long a job's task waits for members that are out of reach.
	Task = 40 * time.Second

	// A coordinator tries all shards at every Probe. Its job is aborted once one has been out for Outage.
	Probe, Outage = 10 * time.Second, 45 * time.Second
	// Stall is how long a job may go without progress, unless the operator says otherwise.
	Stall = time.Minute
	// Look is how often the elected meta compares the jobs with those two.
	Look = 2 * time.Second
)

// Leeway is how much longer than a small cluster's meta one with so many nodes may take to answer.
// It is more often busy than gone, and each call that is repeated or given up makes it busier.
func Leeway(nodes int) time.Duration {
	const perNode, most = 10 * time.Millisecond, 3 * time.Second
	return min(time.Duration(nodes)*perNode, most)
}

// Lease lets a poll be held, and the next go round a meta that is silent. A lease that lapses
// by mistake costs a job its coordinator and shards their leaders, so a crowded cluster gets more.
func Lease(hold time.Duration, nodes int) time.Duration { return hold + Poll + 2*Leeway(nodes) }
