package replica

import (
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// keepTime ticks the groups that are awake, and has no timer while none is.
func (h *Host) keepTime() {
	for h.pause(h.config.Tick) {
		h.mu.RLock()
		awake := slices.Collect(maps.Keys(h.awake))
		h.mu.RUnlock()
		missed := map[placement.NodeID]bool{}
		h.logs.Cork.Hold() // so that all heartbeats to a peer share a packet
		for _, g := range awake {
			if leader := g.tick(); leader != 0 {
				missed[leader] = true
			}
		}
		h.logs.Cork.Release()
		// Raft's own timeout allows for a leader whose disk stalls. One whose whole process is quiet gets less.
		for leader := range missed {
			if h.config.Client.Liveness(h.layout.Load().Nodes[leader].Addr).Overdue() {
				h.unreachable(leader)
			}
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
func (g *group) wake() { g.wakeFor(idleTicks) }

// wakeForRequest lets a leader go back to sleep at the next tick, if all are in step by then. In a large cluster a shard's
// requests lie far apart, and a second of heartbeats would cost more than the request.
func (g *group) wakeForRequest() {
	if g.leads() {
		g.wakeFor(1)
	} else {
		g.wakeAll()
	}
}

func (g *group) wakeFor(ticks int) {
	g.sleepAt = max(g.sleepAt, g.now+ticks)
	if !g.awake {
		clear(g.followers) // no ticks have passed, but much time may have
		g.setAwake(true)
	}
}

// wakeAll wakes the other members too. A live leader then resumes its heartbeats, and a dead one is missed by all at once.
// One that is awake does so only once: an eager member answers by asking for votes, which would have this one wake it again.
func (g *group) wakeAll() {
	if g.raft != nil && !g.leads() && (!g.awake || g.leader == 0 && g.now == g.ledAt && g.now >= g.wakesAgainAt) {
		g.wakesAgainAt = g.now + 1
		g.wakeOthers()
	}
	g.wake()
}

func (g *group) wakeOthers() {
	for _, id := range g.log.Config.Members() {
		if id != g.verdict.ID {
			g.send(&pb.Message{To: new(uint64(id)), From: new(uint64(g.verdict.ID))}, flagWake)
		}
	}
}

func (g *group) setAwake(awake bool) {
	h := g.host
	g.awake = awake
	h.mu.Lock()
	defer h.mu.Unlock()
	if awake {
		h.awake[g] = struct{}{}
		wait.Nudge(h.clock)
	} else {
		delete(h.awake, g)
	}
}

// heard notes what a message of the current term says about its sender.
func (g *group) heard(e envelope) {
	from := membership.ID(e.message.GetFrom())
	switch {
	case g.leads():
		g.followers[from] = follower{heardAt: g.now, fit: e.flags&flagFit != 0, serves: e.flags&flagServes != 0, logs: e.flags&flagLogFull == 0, probeAt: g.followers[from].probeAt}
	case from == g.leader:
		g.ledAt, g.truncation.everyoneHas = g.now, e.everyoneHas
		g.hearOfLog(e.flags&flagTrails != 0)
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

// tick returns the leader's node if its heartbeat is late, or else 0.
func (g *group) tick() (missed placement.NodeID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.awake {
		return 0
	}
	g.now++
	g.announce()
	if g.raft == nil {
		if !g.log.Writing() { // or a replica that waits for its peers would seem stuck, and no damaged one could go
			g.writtenAt, g.roomAt = g.now, g.now
		}
		g.setAwake(false)
		return 0
	}
	g.tickDisk()
	g.tickReads()
	g.tickProposals()
	if g.leads() {
		g.tickLeader()
	} else {
		g.tickFollower()
	}
	g.advance()
	if g.raft == nil || g.leads() || g.now-g.ledAt <= 1 {
		return 0
	}
	return g.leader.Node()
}

func (g *group) tickFollower() {
	if g.now-g.leadingAt > electionTicks {
		g.failProposals()
	}
	if g.now-g.ledAt > electionTicks {
		// The map's last change may have come before this replica, which a late message can start again.
		if place := g.host.layout.Load().Shards[g.shard]; g.removed(place) {
			g.dropRemoved(place)
			return
		}
		g.shareMembers()
	}
	if g.adrift() || g.now%idleTicks == 0 && g.bypassed() {
		wait.Nudge(g.host.unsurveyed)
	}
	// Raft is not ticked on a replica that may not stand, and refuses every vote for as long as it remembers a leader.
	if !g.mayElect(g.log.Last) && g.leader != 0 && g.now-g.ledAt >= electionTicks {
		_ = g.raft.ForgetLeader() // a local message, which cannot fail
	}
	// A vote counts only once it is on the disk. Were that time counted, slow disks would end every election before its result.
	if !g.mayElect(g.log.Last) || g.leader == 0 && g.log.Writing() {
		return
	}
	if g.rest > 0 {
		g.rest--
	} else {
		g.raft.Tick()
	}
	g.campaignIfEager()
	g.standIfCalled()
	g.deposeIfSlow()

	// A leader that is cut off from the catalog cannot see that it should hand over.
	layout := g.host.layout.Load()
	if g.leader != 0 && !layout.Nodes[g.leader.Node()].Live && g.fit() && g.now%idleTicks == 0 && g.successor(layout, g.leader) {
		g.raft.TransferLeader(uint64(g.verdict.ID))
	}
}
