package replica

import (
	"cmp"
	"fmt"
	"slices"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// ShardStatus describes one replica on this node.
type ShardStatus struct {
	Shard                 int
	Leader                placement.NodeID // 0 if none is known
	Voters, Learners      []placement.NodeID
	Term, Commit, Applied uint64
	// Trusted says that the replica has caught up since the node started.
	Trusted bool
	// Stalled says that it cannot take new entries, so that the shard depends on the others.
	Stalled bool
	Asleep  bool
	// Awaits are the nodes without whose answer it cannot take part.
	Awaits []placement.NodeID
	// Lost says that no replica has all that the shard has confirmed.
	Lost bool
	// Behind are the voters that have not kept up with this replica for a while, if it leads.
	Behind []placement.NodeID
	// Problem says what is wrong with the replica, or is empty.
	Problem string
}

// Status describes this node's replicas, by shard. It wakes none of them.
func (h *Host) Status() []ShardStatus {
	var all []ShardStatus
	for _, g := range h.allGroups() {
		g.mu.Lock()
		all = append(all, ShardStatus{
			Shard: g.shard, Leader: g.leader.Node(),
			Voters: membership.Nodes(g.log.Config.Voters), Learners: membership.Nodes(g.log.Config.Learners),
			Term: g.log.Term, Commit: g.log.Commit, Applied: g.applied, Lost: g.verdict.Outcome == membership.Lost,
			Trusted: g.trusted, Stalled: g.stuck() || h.rowRoom.Full(), Asleep: !g.awake, Problem: g.problem(), Behind: g.behind(),
			Awaits: g.verdict.Missing,
		})
		g.mu.Unlock()
	}
	slices.SortFunc(all, func(a, b ShardStatus) int { return cmp.Compare(a.Shard, b.Shard) })
	return all
}

// Reached returns, by shard, how far this node holds or has held the committed log.
func (h *Host) Reached() map[int]placement.Position {
	positions := map[int]placement.Position{}
	for _, g := range h.allGroups() {
		g.mu.Lock()
		index := min(g.log.Commit, g.log.Durable().Index)
		term, _ := g.log.Storage().Term(index) // or 0, which claims nothing
		positions[g.shard] = g.reached
		if now := (placement.Position{Term: term, Index: index}); now.Covers(g.reached) {
			positions[g.shard] = now
		}
		g.mu.Unlock()
	}
	return positions
}

func (g *group) behind() (nodes []placement.NodeID) {
	for _, id := range g.log.Config.Voters {
		if since, lags := g.lagsSince[id]; lags && g.now-since > stallTicks {
			nodes = append(nodes, id.Node())
		}
	}
	return nodes
}

func (g *group) problem() string {
	switch {
	case g.closed:
		return "it is being removed"
	case g.verdict.Outcome == membership.Lost:
		return "no replica has all that it confirmed: bring back a current disk, or run bulkhead accept-loss"
	case g.verdict.Outcome == membership.Outside:
		return "it waits to be made a member"
	case g.raft == nil && len(g.verdict.Missing) > 0:
		var names []string
		for _, id := range g.verdict.Missing {
			names = append(names, g.host.layout.Load().Nodes[id].Name)
		}
		return fmt.Sprintf("it has restarted, and waits for %v to return or be given up", names)
	case g.raft == nil:
		return "it is starting"
	case g.host.Full():
		return "its disk is full"
	case g.quarantined:
		return "it differs from the other replicas"
	case g.applyErr != nil:
		return "it cannot apply: " + g.applyErr.Error()
	case g.leader == 0:
		return "it has no leader"
	case !g.trusted || g.lacksFiles || g.catchingUp():
		return "it is catching up"
	case g.logStuck():
		return "it cannot write its log"
	case g.applyStuck():
		return "it applies nothing of its log"
	}
	return ""
}

// Leader is a hint: the shard's leader as this node last knew it, or 0.
func (h *Host) Leader(shard int) placement.NodeID {
	g := h.group(shard)
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader.Node()
}

// LastApplied is the last entry that this process has applied to a shard.
func (h *Host) LastApplied(shard int) placement.Position {
	g := h.group(shard)
	if g == nil {
		return placement.Position{}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lastApplied
}

// Leads reports whether this node believes that it leads the shard.
func (h *Host) Leads(shard int) bool { return h.Leader(shard) == h.config.Node }

// Shards lists the shards that have a replica here, in order.
func (h *Host) Shards() []int {
	var shards []int
	for _, g := range h.allGroups() {
		shards = append(shards, g.shard)
	}
	slices.Sort(shards)
	return shards
}
