package replica

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/durable"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
)

// knownEvidence is the catalog's evidence as the survey last read it.
type knownEvidence struct {
	placement.Evidence
	readAt time.Time
}

// refresh reports whether there is evidence to decide on. Old evidence will do, unless it lacks a given-up node.
func (e *knownEvidence) refresh(h *Host, layout *placement.Map) bool {
	var givenUp []placement.NodeID
	complete := !e.readAt.IsZero()
	for _, place := range layout.Shards {
		for _, node := range place.Replicas {
			if layout.Nodes[node].GivenUp && listed(place, h.config.Node) && !slices.Contains(givenUp, node) {
				_, known := e.GivenUp[node]
				givenUp, complete = append(givenUp, node), complete && known
			}
		}
	}
	if complete && time.Since(e.readAt) < h.ticks(idleTicks) {
		return true
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	if complete {
		defer time.AfterFunc(h.ticks(idleTicks), cancel).Stop()
	}
	evidence, err := h.config.Directory.Evidence(ctx, givenUp)
	if err == nil {
		*e = knownEvidence{evidence, time.Now()}
	}
	return complete || err == nil
}

// MissingLoads returns those of the loads that this node's replica of a shard has never logged.
func (h *Host) MissingLoads(shard int, loads []placement.Load) []placement.Load {
	g := h.group(shard)
	if g == nil {
		return loads
	}
	if h.config.MissingLoads == nil || len(loads) == 0 {
		return nil
	}
	// The log is read first, since entries pass from there to the Machine.
	return h.config.MissingLoads(shard, loads, g.unappliedCommands())
}

func (g *group) unappliedCommands() (commands [][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	after, last := max(g.machineAt, g.log.Base.Index), g.log.Durable().Index
	if g.closed || after >= last {
		return nil
	}
	// If the log is unreadable, the process ends.
	entries, _ := guardedLog{g.log.Storage(), g.host.config.LogFailed}.Entries(after+1, last+1, math.MaxUint64)
	for _, entry := range entries {
		if p := decode(entry); p.isCommand {
			commands = append(commands, p.Command)
		}
	}
	return commands
}

// dropIfForked removes a replica that has committed what its shard has since gone on without. It rejoins empty.
// at and the entries after it are of the log of that term's leader. A deposed one's may differ.
func (g *group) dropIfForked(term uint64, at membership.Position, entries ...*pb.Entry) bool {
	if term < g.log.Term {
		return false
	}
	forked := g.found.Forked(at) || slices.ContainsFunc(entries, func(entry *pb.Entry) bool {
		return g.found.Forked(membership.Position{Term: entry.GetTerm(), Index: entry.GetIndex()})
	})
	if forked {
		g.dropSuperseded()
	}
	return forked
}

// dropSuperseded is destroy for a replica that may hold the only copy of confirmed writes.
func (g *group) dropSuperseded() {
	if g.closed {
		return
	}
	slog.Warn("dropping a replica that its shard went on without, after setting a copy aside", "shard", g.shard)
	g.superseded = true
	g.destroy()
}

// dropRemoved removes a replica that is no longer a member. Only a move has surely taken all its data along.
func (g *group) dropRemoved(place placement.Shard) {
	if g.log.Last.Index > 0 && g.log.Config.SalvagedSince(place) {
		g.dropSuperseded()
	} else {
		g.destroy()
	}
}

// setAside keeps a copy of the node's store before a replica is erased. A returning disk's replicas are
// dropped together, so one copy serves for every replica that has not changed since it was made.
func (h *Host) setAside(shard int, last membership.Position) error {
	h.settingAside.Lock()
	defer h.settingAside.Unlock()
	if h.config.SetAside == nil || h.setAsideAt[shard] == last {
		return nil
	}
	ends := map[int]membership.Position{shard: last}
	for _, g := range h.allGroups() {
		g.mu.Lock()
		ends[g.shard] = g.log.Last
		g.mu.Unlock()
	}
	if err := h.logs.Sync(h.ctx); err != nil {
		return err
	}
	if err := h.config.SetAside(h.checkpoint); err != nil {
		return err
	}
	h.setAsideAt = ends
	return nil
}

// checkpoint makes dir a copy of Config.Dir, mostly of hard links.
func (h *Host) checkpoint(dir string) error {
	if err := h.logs.Checkpoint(logDir(dir)); err != nil {
		return err
	}
	return durable.LinkTree(filesDir(h.config.Dir), filesDir(dir))
}
