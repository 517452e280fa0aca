package replica

import (
	"math"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/cluster/placement"
)

// LoggedMembers is the version of the latest members in a shard's log, committed or not.
func (h *Host) LoggedMembers(shard int) (version uint64) {
	g := h.group(shard)
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, config := range append(g.pendingConfigs(), g.log.Config) {
		version = max(version, config.Version)
	}
	return version
}

// SlowLog makes each write of the logs wait, for as long as the Host runs. It must not be opened again.
func (h *Host) SlowLog(delay time.Duration) {
	const noShard = 1 << 20
	log := h.logs.New(noShard, new(sync.Mutex))
	var hold func()
	hold = func() {
		log.Save(hold)
		h.pause(delay)
	}
	h.logs.New(noShard, new(sync.Mutex)).Save(hold)
}

// HearLateAnswer delivers what a member answers to an append of an earlier term, and returns whether this replica leads.
func (h *Host) HearLateAnswer(shard int, from placement.NodeID) bool {
	g := h.group(shard)
	g.mu.Lock()
	leads := g.leads()
	m := &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(g.log.Config.On(from))), To: new(uint64(g.verdict.ID)), Term: new(g.log.Term)}
	g.mu.Unlock()
	g.receive(envelope{shard: shard, message: m})
	return leads
}

// SetLayout gives the host a map whose arrival it has missed.
func (h *Host) SetLayout(layout *placement.Map) { h.layout.Store(layout) }

// SeemSlow makes the Host one that would rather not lead.
func (h *Host) SeemSlow() { h.logStuckAt.Store(new(time.Now().Add(time.Hour))) }

// PauseHandOvers is the pause after a transfer, on ticks that come a little late.
func (h *Host) PauseHandOvers(shard int) {
	g := h.group(shard)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.handOverAt = g.now + stallTicks + 5
}

// CutOffAll is the first step of Close.
func (h *Host) CutOffAll() {
	h.stopCutoffs()
	h.cutOffAll()
}

// Age makes it seem that the logs have been held back for an hour, and reports whether any is.
func (h *Host) Age() (held bool) {
	for _, g := range h.allGroups() {
		g.mu.Lock()
		if t := &g.truncation; !t.heldSince.IsZero() {
			t.heldSince, held = t.heldSince.Add(-time.Hour), true
		}
		g.mu.Unlock()
	}
	return held
}

// CanKeepLogs reports whether the logs take no more than so many bytes of the disk.
func (h *Host) CanKeepLogs(allowed int64) bool { return h.canKeepLogs(allowed) }

// LoggedFiles counts the files that a shard's log names.
func (h *Host) LoggedFiles(shard int) int {
	g := h.group(shard)
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.loggedFiles(math.MaxUint64))
}

// LoseLeader has a replica find, in the tick in which it last heard its leader, that there is none.
func (h *Host) LoseLeader(shard int) {
	g := h.group(shard)
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.raft.ForgetLeader()
	g.ledAt = g.now
	g.campaignEagerly()
	g.advance()
}
