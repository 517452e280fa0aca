package replica

import (
	"context"
	"log/slog"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"bulkhead/internal/placement"
	"bulkhead/internal/replica/membership"
)

// follower is what the leader last heard from a member.
type follower struct {
	heardAt int
	fit     bool
}

// keepTime ticks the groups that are awake, and has no timer while none is.
func (h *Host) keepTime() {
	for h.pause(h.config.Tick) {
		h.mu.RLock()
		awake := slices.Collect(maps.Keys(h.awake))
		h.mu.RUnlock()
		for _, g := range awake {
			g.tick()
		}
		if len(awake) == 0 {
			select {
			case <-h.clock:
			case <-h.ctx.Done():
			}
		}
	}
}

// wake keeps the group ticking for a while.
func (g *group) wake() {
	g.busyAt = g.now
	if !g.awake {
		clear(g.followers) // no ticks have passed, but much time may have
		g.setAwake(true)
	}
}

// rouse wakes the other members too. A live leader then resumes its heartbeats, and a dead one is missed by all at once.
func (g *group) rouse() {
	if g.raft != nil && !g.leads() && (!g.awake || g.leader == 0 && g.now == g.ledAt) {
		for _, id := range g.log.Config.Members() {
			if id != g.verdict.ID {
				g.send(&pb.Message{To: new(uint64(id)), From: new(uint64(g.verdict.ID))}, flagWake)
			}
		}
	}
	g.wake()
}

func (g *group) setAwake(awake bool) {
	h := g.host
	g.awake = awake
	h.mu.Lock()
	defer h.mu.Unlock()
	if awake {
		h.awake[g] = struct{}{}
		signal(h.clock)
	} else {
		delete(h.awake, g)
	}
}

// heard notes what a message of the current term says about its sender.
func (g *group) heard(e envelope) {
	from := membership.ID(e.message.GetFrom())
	switch {
	case g.leads():
		g.followers[from] = follower{heardAt: g.now, fit: e.flags&flagFit != 0}
	case from == g.leader:
		g.ledAt, g.truncation.everyoneHas = g.now, e.everyoneHas
		if e.flags&flagSleep == 0 {
			g.wake()
		} else if e.message.GetType() == pb.MsgHeartbeat && g.awake && g.settled() {
			g.setAwake(false)
		}
	}
}

// settled reports whether this replica has nothing left to do.
func (g *group) settled() bool {
	return g.trusted && g.log.Commit == g.log.Last.Index && len(g.proposals) == 0 && g.reads.idle() && g.changed == nil
}

func (g *group) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.awake {
		return
	}
	g.now++
	g.announce()
	if g.raft == nil {
		g.setAwake(false)
		return
	}
	if !g.log.Writing() {
		g.writtenAt = g.now
	}
	g.tickReads()
	if g.leads() {
		g.tickLeader()
	} else {
		g.tickFollower()
	}
	g.advance()
}

func (g *group) tickFollower() {
	if g.now-g.leadingAt > electionTicks {
		g.failProposals()
	}
	if !g.trusted && g.now-g.ledAt > stallTicks && !g.log.Writing() {
		g.withdraw() // the members that vouched for it may have restarted since
		return
	}
	if !g.mayElect(g.log.Last) {
		return
	}
	g.raft.Tick()
	g.campaignIfEager()
	g.standIfCalled()

	// A leader that is cut off from the catalog cannot see that it should hand over.
	layout := g.host.layout.Load()
	if g.leader != 0 && !layout.Nodes[g.leader.Node()].Live && g.fit() && g.now%idleTicks == 0 && g.heir(layout, g.leader) {
		g.raft.TransferLeader(uint64(g.verdict.ID))
	}
}

// heir reports whether this replica comes first among the live voters, leaving one aside.
func (g *group) heir(layout *placement.Map, aside membership.ID) bool {
	for _, node := range slices.Concat(layout.Shards[g.shard].Target, membership.Nodes(g.log.Config.Voters)) {
		if id := g.log.Config.On(node); id != aside && layout.Nodes[node].Live && slices.Contains(g.log.Config.Voters, id) {
			return id == g.verdict.ID
		}
	}
	return false
}

// suspect starts an election at once if the node leads. A wrong guess costs little: a
// member that still hears the leader refuses the pre-vote, and the next heartbeat undoes it.
func (g *group) suspect(node placement.NodeID) {
	former := g.leader
	if former.Node() != node || g.leads() {
		return
	}
	g.rouse()
	_ = g.raft.ForgetLeader() // a local message, which cannot fail
	if g.heir(g.host.layout.Load(), former) {
		g.campaignEagerly()
	}
	g.advance()
}

// unreachable acts on a broken connection, which is how a killed process shows long before any timeout.
func (h *Host) unreachable(node placement.NodeID) {
	for _, g := range h.allGroups() {
		g.mu.Lock()
		g.suspect(node)
		g.mu.Unlock()
	}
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

func (g *group) tickLeader() {
	g.ledAt, g.leadingAt = g.now, g.now
	layout := g.host.layout.Load()
	fit := map[membership.ID]bool{g.verdict.ID: g.fit()}
	inStep := layout.Nodes[g.host.config.Node].Live
	g.truncation.everyoneHas = g.log.Commit
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := membership.ID(raftID)
		g.truncation.everyoneHas = min(g.truncation.everyoneHas, progress.Match)
		if id == g.verdict.ID {
			return
		}
		const closeBehind, lately = 256, 3
		last, heard := g.followers[id]
		fit[id] = heard && last.fit && g.now-last.heardAt <= lately &&
			progress.State == tracker.StateReplicate && progress.Match+closeBehind >= g.log.Commit
		// A member without a lease is not waited for: its return changes the map, which wakes the group.
		inStep = inStep && (fit[id] && progress.Match == g.log.Last.Index || !heard && !layout.Nodes[id.Node()].Live)
		if heard && g.now-last.heardAt > electionTicks {
			delete(g.followers, id)
		}
	})
	moving := g.converge(layout, fit)
	if inStep && !moving && g.settled() && g.now-g.busyAt >= idleTicks {
		g.setAwake(false) // this tick's heartbeats tell the followers
	}
	g.raft.Tick()
}

// converge takes the next step towards the shard's target, and reports whether there was one.
func (g *group) converge(layout *placement.Map, fit map[membership.ID]bool) bool {
	place, config := layout.Shards[g.shard], g.log.Config
	unrecorded := place.ConfIndex < config.Version
	if unrecorded && !g.recording {
		g.record(config)
	}
	if len(g.pendingConfigs()) > 0 {
		return true
	}
	step := membership.Group{
		Leader: g.verdict.ID, Config: config, Target: place.Target, Nodes: layout.Nodes,
		Fit: func(id membership.ID) bool { return fit[id] },
	}.Converge()
	switch {
	case step.Action == membership.None:
		return unrecorded
	case step.Action == membership.HandOver:
		// Proposals wait during a transfer, so one that fails is not repeated at once.
		if g.now >= g.handOverAt {
			g.handOverAt = g.now + stallTicks
			g.raft.TransferLeader(uint64(step.Member))
		}
	case g.termApplied():
		change, err := encodeChange(step)
		if err == nil {
			err = g.raft.ProposeConfChange(change)
		}
		slog.Debug("changing members", "shard", g.shard, "next", step.Next, "error", err)
	}
	return true
}

// termApplied reports whether an entry of the current term has been applied.
// Until then an earlier leader's change of members may be pending.
func (g *group) termApplied() bool {
	term, err := g.log.Storage().Term(g.applied)
	return err == nil && term == g.log.Term
}

func (g *group) record(config membership.Config) {
	h := g.host
	g.recording = true
	h.spawn(func() {
		ctx, cancel := context.WithTimeout(h.ctx, h.ticks(barrierTicks))
		defer cancel()
		if err := h.config.Directory.RecordReplicas(ctx, g.shard, membership.Nodes(config.Members()), config.Version); err != nil {
			slog.Warn("cannot record a shard's members yet", "shard", g.shard, "error", err)
			h.pause(h.ticks(idleTicks))
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.recording = false
	})
}
