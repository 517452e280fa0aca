package replica

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// CheckRoom gives fault.NoSpace if most of the shard's disks are too full for new rows.
// Were those proposed, they would wait for room, or for a leader that nobody can elect.
func (h *Host) CheckRoom(shard int) error {
	g := h.group(shard)
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	// Disks often fill together, and idle peers have had no occasion to say so. Rows must not use up their overdraft.
	if voters := g.log.Config.Voters; slices.ContainsFunc(voters, h.wasFull) {
		g.mu.Unlock()
		for _, id := range voters {
			h.askAboutRoom(id)
		}
		g.mu.Lock()
	}
	return g.checkRoom()
}

// wasFull is also true once a peer's word has grown too old for hasRoom, since an idle peer has had no occasion to
// repeat it.
func (h *Host) wasFull(member membership.ID) bool {
	_, said := h.fullPeers.Load(member.Node())
	return said || !h.hasRoom(member)
}

// askAboutRoom asks a peer that seems to have room, unless it was asked lately.
func (h *Host) askAboutRoom(member membership.ID) {
	const patience = 3 // ticks
	peer := h.layout.Load().Nodes[member.Node()]
	askedAt, asked := h.roomAskedAt.Load(peer.ID)
	if peer.ID == h.config.Node || !peer.Prompt() || !h.hasRoom(member) || asked && time.Since(askedAt.(time.Time)) < h.ticks(stallTicks) {
		return
	}
	h.roomAskedAt.Store(peer.ID, time.Now())
	ctx, cancel := context.WithTimeout(h.ctx, h.ticks(patience))
	defer cancel()
	if full, err := pingPeer.Call(ctx, h.config.Client, peer.Addr, peer.ID); err == nil && full {
		h.noteRoom(peer.ID, flagFull)
	} else if err == nil {
		h.noteRoom(peer.ID, 0)
	}
}

func (g *group) checkRoom() error {
	h := g.host
	if len(g.log.Config.Voters) == 0 || g.log.Config.Majority(h.hasRoom) {
		return nil
	}
	var names []string
	for _, id := range g.log.Config.Voters {
		if !h.hasRoom(id) {
			names = append(names, h.layout.Load().Nodes[id.Node()].Name)
		}
	}
	return fault.New(fault.NoSpace, "the disk is full on %v: free some space or drop a table, and try again", names)
}

// couldElect keeps a leader to confirm reads, since full disks record no votes. Disks
// often fill together, so one that has only just done so waits for news of the others.
func (g *group) couldElect() bool {
	const news = 3
	return (g.roomAt == g.now || g.now-g.roomAt > news) && g.checkRoom() == nil
}

// mustLeave reports whether this leader holds up a move or cannot log one, and most disks can still record a vote. Moves are a way out of full disks.
func (g *group) mustLeave() bool {
	return (g.log.Config.Leaving == g.verdict.ID || g.awaitsRoom()) && g.log.Config.Majority(func(id membership.ID) bool {
		return g.followers[id].logs || id == g.verdict.ID && !g.host.logs.Full()
	})
}

// hasRoom goes by a peer's last message, on any shard.
func (h *Host) hasRoom(member membership.ID) bool {
	if member.Node() == h.config.Node {
		return !h.rowRoom.Full()
	}
	saidAt, full := h.fullPeers.Load(member.Node())
	return !full || time.Since(saidAt.(time.Time)) > h.ticks(stallTicks)
}

func (h *Host) noteRoom(peer placement.NodeID, flags byte) {
	if flags&flagFull != 0 {
		h.fullPeers.Store(peer, time.Now())
	} else if _, was := h.fullPeers.Load(peer); was {
		h.fullPeers.Delete(peer)
	}
}

// Full reports whether the disk is too full for rows, or has lately refused a file.
func (h *Host) Full() bool { return h.rowRoom.Full() || h.files.Full() }

// degraded reports whether this node's disk or link is a reason for others to lead.
func (h *Host) degraded() bool {
	const lately = 5
	stuckAt := h.logStuckAt.Load() // all logs share the disk, so one speaks for those that have not yet tried
	return stuckAt != nil && time.Since(*stuckAt) < h.ticks(lately) || h.Full() || h.files.Behind() || h.link.Slow()
}

// tickDisk times the log's writes. Files or commands that take long may be waiting for a disk that hangs, so it then makes one.
func (g *group) tickDisk() {
	if !g.host.rowRoom.Full() {
		g.roomAt = g.now
	}
	if g.logStuck() {
		g.host.logStuckAt.Store(new(time.Now()))
	}
	if g.log.Writing() {
		return
	}
	g.writtenAt = g.now
	if g.now%idleTicks == 0 && (g.applying || g.gathering.Load() > 0) {
		g.log.Save(func() {})
	}
}

// awaitsRoom reports whether this replica's writes are held up by a full disk.
func (g *group) awaitsRoom() bool { return (g.applying || g.log.Writing()) && g.host.logs.Full() }

// ExpectDrops names the shards whose logs will drop data that their replicas here still hold.
func (h *Host) ExpectDrops(shards []int) { h.dropping.Store(&shards) }

// reserve lets a replica take the files or the snapshot that stand between it and a drop, or it would never get that room back.
func (h *Host) reserve(shard int) headroom.Reserve {
	if shards := h.dropping.Load(); shards != nil && slices.Contains(*shards, shard) {
		return headroom.ForCatchingUp()
	}
	return headroom.ForFiles()
}
