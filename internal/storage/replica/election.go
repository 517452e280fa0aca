package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

// call asks a replica to end a term with an election, until some tick.
type call struct {
	term  uint64
	until int
}

// candidateEnd is the end of the log of the replica that asks for a vote.
func candidateEnd(m *pb.Message) membership.Position {
	return membership.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
}

// successor reports whether this replica comes first among the live voters, leaving one aside. Slow ones come last.
func (g *group) successor(layout *placement.Map, aside membership.ID) bool {
	var firstSlow membership.ID
	for _, node := range slices.Concat(layout.Leaders(g.shard), membership.Nodes(g.log.Config.Voters)) {
		switch id := g.log.Config.On(node); {
		case id == aside || !layout.Nodes[node].Live || !slices.Contains(g.log.Config.Voters, id):
		case !layout.Nodes[node].Slow:
			return id == g.verdict.ID
		case firstSlow == 0:
			firstSlow = id
		}
	}
	return firstSlow != 0 && firstSlow == g.verdict.ID
}

// shareMembers passes a committed change of members on through the catalog, when its leader was lost before all
// heard of it. A removed voter neither stands nor keeps its replica, so those who still count on it may elect nobody.
func (g *group) shareMembers() {
	place := g.host.layout.Load().Shards[g.shard]
	g.record(place)
	if step := g.log.Config.RecordedRemoval(place); step.Action != membership.None {
		if change, err := raftlog.ConfChange(step); err == nil {
			g.changeMembers(payload{change: change, config: &step.Next})
		}
	}
}

// suspect starts an election at once if the node leads. A wrong guess costs little: a
// member that still hears the leader refuses the pre-vote, and the next heartbeat undoes it.
func (g *group) suspect(node placement.NodeID) {
	former := g.leader
	if former.Node() != node || g.leads() {
		return
	}
	g.wakeAll()
	_ = g.raft.ForgetLeader() // a local message, which cannot fail
	if g.successor(g.host.layout.Load(), former) {
		g.campaignEagerly()
	} else {
		g.wakeOthers() // a successor that noticed first was refused here, and asks again
	}
	g.advance()
}

// unreachable acts on a broken connection or an overdue peer, which is how a lost process shows long before any timeout.
func (h *Host) unreachable(node placement.NodeID) {
	h.cutOffIfAbsent(node)
	for _, g := range h.allGroups() {
		g.mu.Lock()
		g.suspect(node)
		g.mu.Unlock()
	}
}

// hasSlowLeader reports whether the metas call the leader slow, while most voters are prompt and could do without it.
func (g *group) hasSlowLeader() bool {
	return g.leader != 0 && !g.leads() && g.host.layout.Load().Nodes[g.leader.Node()].Slow && g.hasPromptMajority()
}

func (g *group) hasPromptMajority() bool {
	nodes := g.host.layout.Load().Nodes
	return g.log.Config.Majority(func(id membership.ID) bool { return nodes[id.Node()].Prompt() })
}

// deposeIfSlow stands against a slow leader that has had time to hand over. The verdict and the hand-over must both
// cross its link, and from there no follower may seem to keep up. A pre-vote that fails changes nothing.
func (g *group) deposeIfSlow() {
	layout := g.host.layout.Load()
	if !g.hasSlowLeader() || !g.fit() || !layout.Nodes[g.host.config.Node].Prompt() || !slices.Contains(g.log.Config.Voters, g.verdict.ID) {
		g.slowlyLedFor = 0
		return
	}
	patience := idleTicks
	if !g.successor(layout, g.leader) { // or the two would split the vote
		patience += idleTicks / 2
	}
	if g.slowlyLedFor++; g.slowlyLedFor >= patience {
		g.slowlyLedFor = 0
		g.forgetLeader()
		g.campaignEagerly()
	}
}

// forgetLeader lets this replica vote again, until it next hears from a leader.
func (g *group) forgetLeader() {
	_ = g.raft.ForgetLeader() // a local message, which cannot fail
	g.advance()
}

// noteCandidacy allows more time after each election that has failed, or a voter that is always a timeout late would never
// count. It spreads the timeouts wider too. Raft's own spread is lost in the time that a slow disk takes, so that two
// replicas could split the vote again and again.
func (g *group) noteCandidacy() {
	const mostTimeouts = 3
	g.stoodAt, g.rest = g.now, (1<<min(g.candidacies, mostTimeouts)-1)*electionTicks
	if spread := min(g.candidacies, mostTimeouts) * electionTicks; spread > 0 && !g.successor(g.host.layout.Load(), 0) {
		g.rest += rand.N(2 * spread)
	}
	g.candidacies++
}

// tickLead ticks a leader's Raft, which steps down after one timeout without answers. The first of those take as long
// as the votes did, so until then it only sends the heartbeats. One that needs a slow node allows it several timeouts,
// since an election would need that node too, and three times in turn.
func (g *group) tickLead() {
	const slowTimeouts = 8
	if g.rest > 0 {
		g.rest--
	} else if g.now%slowTimeouts == 0 || !g.needsSlowNode() {
		g.raft.Tick()
		return
	}
	_ = g.raft.Step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}) // a local message, which cannot fail
}

// needsSlowNode is for a leader. Raft also times its transfers by its ticks, so it is false during one.
func (g *group) needsSlowNode() bool {
	nodes := g.host.layout.Load().Nodes
	return !g.hasPromptMajority() && nodes[g.host.config.Node].Prompt() && g.raft.BasicStatus().LeadTransferee == raft.None &&
		g.log.Config.Majority(func(id membership.ID) bool { return nodes[id.Node()].Live })
}

// campaignEagerly skips the election timeout, when it is known that there is no leader.
func (g *group) campaignEagerly() {
	g.eagerUntil = g.now + electionTicks
	g.campaignIfEager()
}

func (g *group) campaignIfEager() {
	status := g.raft.BasicStatus()
	if g.now < g.eagerUntil && status.Lead == raft.None && status.RaftState != raft.StateCandidate && g.mayElect(g.log.Last) {
		_ = g.raft.Campaign() // a local message, which cannot fail
	}
}

// standIfCalled starts an election that the followers cannot ignore. It is tried on
// every tick, because Raft silently declines while a change of members is unapplied.
func (g *group) standIfCalled() {
	if g.now < g.called.until && g.raft.BasicStatus().GetTerm() == g.called.term {
		_ = g.raft.Step(&pb.Message{Type: pb.MsgTimeoutNow.Enum()}) // a local message, which cannot fail
	}
}
