package replica

import (
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// loadGroups reads the stored logs. Those whose state machine is from an earlier time are dropped, unless they have no peers.
func (h *Host) loadGroups() error {
	shards, err := h.logs.Shards()
	if err != nil {
		return err
	}
	for _, shard := range shards {
		g := h.newGroup(shard)
		if err := g.log.Load(func(entry *pb.Entry) error { g.noteEntries(entry); return nil }); err != nil {
			return err
		}
		if g.machineAt, err = h.config.Machine.Applied(shard); err != nil {
			return err
		}
		g.gap = g.machineAt < g.log.Needs
		g.applied, g.openedAt, g.reopened = g.log.Base.Index, g.machineAt, true
		term, _ := g.log.Storage().Term(g.log.Commit) // or 0, which claims nothing
		g.found.Committed = membership.Position{Term: term, Index: g.log.Commit}
		g.found.Applied = membership.Position{Term: g.log.Last.Term, Index: g.log.Commit}
		if g.machineAt <= g.log.Last.Index { // the commit index is saved late, but a snapshot is installed before it is logged
			g.found.Applied.Index = max(g.log.Commit, g.machineAt)
		}
		g.quarantined = g.quarantined || slices.Contains(h.config.Quarantined, shard)
		h.groups[shard] = g
	}
	for _, g := range h.allGroups() {
		alone := slices.Equal(membership.Nodes(g.log.Config.Voters), []placement.NodeID{h.config.Node})
		if g.gap && !alone {
			slog.Warn("dropping a replica whose data is older than its log", "shard", g.shard)
			g.superseded = true // nothing is known yet of the other replicas
			if err := g.erase(); err != nil {
				return err
			}
			delete(h.groups, g.shard)
		}
	}
	return nil
}

// ensureGroup returns the shard's group, starting an empty one if there is none. It may return nil.
func (h *Host) ensureGroup(shard int) *group {
	if g := h.group(shard); g != nil {
		return g
	}
	if layout := h.layout.Load(); shard >= len(layout.Shards) || layout.Nodes[h.config.Node].GivenUp {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.groups[shard] == nil && !h.closed {
		h.groups[shard] = h.newGroup(shard)
		wait.Nudge(h.unsurveyed)
	}
	return h.groups[shard]
}

// followLayout keeps the set of replicas in step with the shard map.
func (h *Host) followLayout() {
	for {
		layout, changed := h.config.Directory.Map()
		var retry <-chan time.Time
		if unborn := h.place(layout); len(unborn) > 0 {
			if err := h.bootstrap(unborn); err != nil && h.ctx.Err() == nil {
				slog.Warn("cannot bootstrap shards yet", "error", err)
			}
			retry = time.After(h.ticks(idleTicks))
		}
		select {
		case <-changed:
		case <-retry:
		case <-h.ctx.Done():
			return
		}
	}
}

// place starts, wakes and removes groups, and returns the shards that this node should bootstrap.
func (h *Host) place(layout *placement.Map) (unborn []int) {
	before, self := h.layout.Swap(layout), h.config.Node
	for shard, place := range layout.Shards {
		if !listed(place, self) {
			continue
		}
		g := h.ensureGroup(shard)
		if g != nil && shard >= len(before.Shards) && len(before.Shards) > 0 {
			g.noteAdded(place)
		}
		if g != nil && !place.Born && midwife(layout, place) == self {
			unborn = append(unborn, shard)
		}
	}
	for _, g := range h.allGroups() {
		g.mu.Lock()
		switch {
		case g.shard >= len(layout.Shards):
		case layout.Nodes[self].GivenUp: // its disk stays as it is, since it may have the only current copy
			g.withdraw()
		case g.removed(layout.Shards[g.shard]):
			g.dropRemoved(layout.Shards[g.shard])
		case g.raft != nil && g.log.Config.Stranded(layout.Nodes):
			g.withdraw()
		case g.shard >= len(before.Shards) || g.affected(before, layout):
			g.wake()
			g.cutOffLapsed(layout)
			wait.Nudge(h.unsurveyed)
		}
		g.mu.Unlock()
	}
	return unborn
}

// midwife is the node that bootstraps a shard.
func midwife(layout *placement.Map, place placement.Shard) placement.NodeID {
	firstLive := slices.IndexFunc(place.Target, func(id placement.NodeID) bool { return layout.Nodes[id].Live })
	return place.Target[max(firstLive, 0)]
}

// noteAdded gives each first member of an added shard the first log, so that any majority of them can start it.
func (g *group) noteAdded(place placement.Shard) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !place.Born || place.ConfIndex == 0 && slices.Contains(place.Replicas, g.host.config.Node) {
		g.fresh = true
		g.seed()
	}
}

func (g *group) seed() {
	if !g.closed && g.raft == nil && g.log.Last.Index == 0 && !g.log.Writing() {
		g.log.Seed()
		g.applied = g.log.Base.Index
	}
}

func listed(place placement.Shard, node placement.NodeID) bool {
	return slices.Contains(place.Target, node) || slices.Contains(place.Replicas, node)
}

// removed reports whether the catalog has a membership without this node that is no older than the replica's own.
func (g *group) removed(place placement.Shard) bool {
	member := g.raft != nil || g.log.Last.Index > 0
	return member && !listed(place, g.host.config.Node) && place.ConfIndex >= g.log.Config.Version
}

// affected reports whether the shard's place changed, or any node that it involves.
func (g *group) affected(before, after *placement.Map) bool {
	was, is := before.Shards[g.shard], after.Shards[g.shard]
	return was.Born != is.Born || !slices.Equal(was.Target, is.Target) ||
		slices.ContainsFunc(g.involved(is), func(id placement.NodeID) bool { return before.Nodes[id] != after.Nodes[id] })
}

// involved lists the nodes that are, were or should be members.
func (g *group) involved(place placement.Shard) []placement.NodeID {
	nodes := slices.Concat(place.Replicas, place.Target, membership.Nodes(g.log.Config.Members()))
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// bootstrap writes the shards' first logs, and only then marks them born. So a born
// shard has had a disk that held it, and finding none means loss, never a fresh start.
func (h *Host) bootstrap(shards []int) error {
	for _, shard := range shards {
		if g := h.group(shard); g != nil {
			g.mu.Lock()
			g.seed()
			g.mu.Unlock()
		}
	}
	if err := h.logs.Sync(h.ctx); err != nil {
		return err
	}
	return h.config.Directory.MarkBorn(h.ctx, shards...)
}

// destroy removes the replica from this node.
func (g *group) destroy() {
	if g.closed {
		return
	}
	g.halt()
	g.mark(0) // which now voids it
	h, files := g.host, g.loggedFiles(g.log.Last.Index)
	h.spawn(func() {
		g.machine.Lock()
		defer g.machine.Unlock()
		held, _ := h.config.Machine.Files(g.shard) // unreleased files only go a little later
		for err := g.erase(); err != nil; err = g.erase() {
			slog.Error("cannot remove a replica", "shard", g.shard, "error", err)
			if !h.pause(h.ticks(stallTicks)) {
				return
			}
		}
		h.files.Release(g.shard, append(files, held...))
		h.mu.Lock()
		delete(h.groups, g.shard)
		h.mu.Unlock()
		if listed(h.layout.Load().Shards[g.shard], h.config.Node) { // wanted again meanwhile
			h.ensureGroup(g.shard)
		}
	})
}

// erase drops the data before the log, so that a crash leaves no data that nothing would clean up.
func (g *group) erase() error {
	if g.superseded {
		if err := g.host.setAside(g.shard, g.log.Last); err != nil {
			return err
		}
	}
	machine := g.host.config.Machine
	if err := machine.Drop(g.shard); err != nil {
		return err
	}
	if err := machine.Sync(); err != nil {
		return err
	}
	g.log.Delete()
	return nil
}

// peers lists a shard's other members, the prompt ones first.
func (h *Host) peers(shard int) []placement.Node {
	layout, g := h.layout.Load(), h.group(shard)
	if shard >= len(layout.Shards) {
		return nil
	}
	members := layout.Shards[shard].Replicas
	if g != nil {
		g.mu.Lock()
		members = g.involved(layout.Shards[shard])
		g.mu.Unlock()
	}
	var prompt, others []placement.Node
	for _, id := range members {
		switch node := layout.Nodes[id]; {
		case id == h.config.Node || node.GivenUp:
		case node.Prompt():
			prompt = append(prompt, node)
		default:
			others = append(others, node)
		}
	}
	return append(prompt, others...)
}
