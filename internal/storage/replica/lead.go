package replica

import (
	"context"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

// follower is what the leader last heard from a member.
type follower struct {
	heardAt           int
	fit, serves, logs bool
	probeAt           int // the earliest tick at which its probe is sent again
}

// heedsHeartbeat rations the answers of a follower whose place in the log Raft is probing for. At each one Raft
// reads and sends a whole message of entries again, and every read causes a heartbeat: the copies would fill
// the link, and the follower's real answer would wait behind them. Answers that a majority needs always count.
func (g *group) heedsHeartbeat(from membership.ID) bool {
	probing := map[membership.ID]bool{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing[membership.ID(id)] = progress.State == tracker.StateProbe
	})
	if !probing[from] {
		return true
	}
	if last := g.followers[from]; g.now >= last.probeAt {
		last.probeAt = g.now + idleTicks
		g.followers[from] = last
		return true
	}
	return !g.log.Config.Majority(func(id membership.ID) bool {
		_, heard := g.followers[id] // within an election's timeout
		return id == g.verdict.ID || !probing[id] && heard
	})
}

func (g *group) tickLeader() {
	g.ledAt, g.leadingAt = g.now, g.now
	layout := g.host.layout.Load()
	fit := map[membership.ID]bool{g.verdict.ID: g.fit()}
	var relief []membership.ID
	inStep := layout.Nodes[g.host.config.Node].Live
	g.truncation.everyoneHas = g.log.Commit
	g.trailers.tick(g.now, g.log.Last.Index)
	g.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		id := membership.ID(raftID)
		g.truncation.everyoneHas = min(g.truncation.everyoneHas, progress.Match)
		if id == g.verdict.ID {
			return
		}
		g.noteProgress(id, progress, layout.Nodes[id.Node()].Slow)
		const closeBehind, lately = 256, 3
		last, heard := g.followers[id]
		keepsUp := heard && g.now-last.heardAt <= lately && progress.State == tracker.StateReplicate && progress.Match+closeBehind >= g.log.Commit
		if fit[id] = keepsUp && last.fit; keepsUp && last.serves && (g.unsound() || g.awaitsRoom()) {
			relief = append(relief, id)
		}
		if _, lags := g.lagsSince[id]; keepsUp {
			delete(g.lagsSince, id)
		} else if !lags {
			g.lagsSince[id] = g.now
		}
		// A member without a lease is not waited for: its return changes the map, which wakes the group.
		inStep = inStep && (fit[id] && progress.Match == g.log.Last.Index || !heard && !layout.Nodes[id.Node()].Live)
		if heard && g.now-last.heardAt > electionTicks {
			delete(g.followers, id)
		}
	})
	moving := g.converge(layout, fit, relief)
	if inStep && !moving && g.settled() && g.now >= g.sleepAt {
		g.setAwake(false) // this tick's heartbeats tell the followers
	}
	heir := g.raft.BasicStatus().LeadTransferee
	g.tickLead()
	g.prolongTransfer(heir)
}

// prolongTransfer renews a transfer that Raft has given up, if this replica's own disk took most of that time over the
// last entries. The heir's is then no slower, and every later try would meet new entries.
func (g *group) prolongTransfer(heir uint64) {
	if g.log.Durable() != g.log.Last {
		g.unsyncedAt = g.now
	}
	if status := g.raft.BasicStatus(); heir != raft.None && status.RaftState == raft.StateLeader &&
		status.LeadTransferee == raft.None && g.now-g.unsyncedAt < electionTicks/2 && g.followers[membership.ID(heir)].fit {
		g.transferTo(heir)
	}
}

// transferTo holds proposals up, so a transfer that fails is not repeated at once.
func (g *group) transferTo(heir uint64) {
	g.handOverAt = g.now + stallTicks
	g.raft.TransferLeader(heir)
}

// converge takes the next step towards the shard's target, and reports whether there was one.
func (g *group) converge(layout *placement.Map, fit map[membership.ID]bool, relief []membership.ID) bool {
	place, config := layout.Shards[g.shard], g.log.Config
	g.record(place)
	members := membership.Group{
		Leader: g.verdict.ID, Config: config, Target: layout.Leaders(g.shard), Nodes: layout.Nodes,
		Fit: func(id membership.ID) bool { return fit[id] }, Relief: relief,
	}
	var step membership.Step
	switch {
	case g.awaitsRoom(): // it can apply no change of members, not even one that is pending
		step = members.HandOver()
	case len(g.pendingConfigs()) > 0:
		return true
	default:
		step = members.Converge()
	}
	switch {
	case step.Action == membership.None:
		return place.ConfIndex < config.Version
	case step.Action == membership.HandOver:
		if g.now >= g.handOverAt && (g.couldElect() || g.mustLeave()) {
			g.transferTo(uint64(step.Member))
		}
	case g.termApplied():
		change, err := raftlog.ConfChange(step)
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

// record tells the catalog of the members, if it has older ones.
func (g *group) record(place placement.Shard) {
	h, config := g.host, g.log.Config
	if g.recording || place.ConfIndex >= config.Version {
		return
	}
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
