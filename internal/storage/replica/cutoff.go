package replica

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/pkg/v3/notify"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
)

// A restarted replica must wait for an absent peer if the two may have committed something without the third.
// So a node that cannot reach a peer cuts it off: it ignores that peer's messages, and records in the catalog where
// its logs ended then. It listens again only once the catalog has dropped the record. See canSpare in package membership.

// closingTicks is all that a Host that closes waits for the catalog, which may be stopping too.
const closingTicks = 5

// pingPeer is answered with whether the disk is too full for rows.
const pingPeer = wire.Method[placement.NodeID, bool]("replica.ping")

func (h *Host) answerPing(_ context.Context, to placement.NodeID) (full bool, _ error) {
	return h.rowRoom.Full(), h.checkAddressee(to)
}

// cutoffs are the peers that a node ignores.
type cutoffs struct {
	// inForce includes all that the catalog may have. It is replaced, never modified.
	inForce atomic.Pointer[placement.Cutoffs]
	due     chan struct{}
	lifted  *notify.Notifier
	probing sync.Map

	mu sync.Mutex
	// wanted has the peers that should be cut off now.
	wanted map[placement.NodeID]bool
}

func newCutoffs(config Config) *cutoffs {
	layout, _ := config.Directory.Map()
	recorded := config.Cutoffs.Spelled(layout, config.Node)
	c := &cutoffs{due: make(chan struct{}, 1), lifted: notify.NewNotifier(), wanted: map[placement.NodeID]bool{}}
	c.inForce.Store(&recorded)
	for node := range recorded {
		c.want(node != placement.Everyone, node)
	}
	return c
}

func (c *cutoffs) ignores(node placement.NodeID) bool {
	inForce := *c.inForce.Load()
	_, cut := inForce[node]
	_, all := inForce[placement.Everyone]
	return cut || all
}

func (c *cutoffs) want(cut bool, node placement.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cut {
		c.wanted[node] = true
	} else {
		delete(c.wanted, node)
	}
	wait.Nudge(c.due)
}

// hears reports whether a peer's message may be acted on, and otherwise has its cutoff lifted for the next.
// The caller holds the lock of the message's group until it has acted.
func (c *cutoffs) hears(node placement.NodeID) bool {
	ignored := c.ignores(node)
	if ignored {
		c.want(false, node)
	}
	return !ignored
}

// listenTo is for a peer that has shown itself. It waits a while for its cutoff to end, so that no vote is dropped.
func (h *Host) listenTo(ctx context.Context, node placement.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, h.ticks(idleTicks))
	defer cancel()
	c := h.cutoffs
	c.want(false, node)
	for lifted := c.lifted.Receive(); ctx.Err() == nil && c.ignores(node); lifted = c.lifted.Receive() {
		select {
		case <-lifted:
		case <-ctx.Done():
		}
	}
}

// cutOffIfAbsent tries a peer in the background, and cuts it off unless it answers.
func (h *Host) cutOffIfAbsent(node placement.NodeID) {
	c := h.cutoffs
	if node == h.config.Node || c.ignores(node) {
		return
	}
	if _, already := c.probing.LoadOrStore(node, true); already {
		return
	}
	h.spawn(func() {
		defer c.probing.Delete(node)
		ctx, cancel := context.WithTimeout(wire.Urgent(h.ctx), h.ticks(electionTicks))
		defer cancel()
		if _, err := pingPeer.Call(ctx, h.config.Client, h.layout.Load().Nodes[node].Addr, node); err != nil {
			c.want(true, node)
		}
	})
}

func (h *Host) startCutoffs() (stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { h.keepCutoffs(ctx) })
	return func() {
		cancel()
		keeping.Wait()
	}
}

// keepCutoffs brings the cutoffs, and the catalog's record of them, in line with what is wanted.
func (h *Host) keepCutoffs(ctx context.Context) {
	for unrecorded := false; ; {
		select {
		case <-h.cutoffs.due:
		case <-ctx.Done():
			return
		}
		testhook.Wait(ctx, "before-cutoff")
		if !unrecorded && h.nextCutoffs(h.cutoffs.wantedNodes()).Equal(*h.cutoffs.inForce.Load()) {
			continue
		}
		err := h.recordCutoffs(ctx)
		unrecorded = err != nil
		if unrecorded && wait.Sleep(ctx, h.ticks(idleTicks)) {
			slog.Warn("cannot record which nodes are cut off yet", "error", err)
			wait.Nudge(h.cutoffs.due)
		}
	}
}

func (c *cutoffs) wantedNodes() []placement.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.wanted))
}

func (h *Host) recordCutoffs(ctx context.Context, also ...placement.NodeID) error {
	c := h.cutoffs
	var next placement.Cutoffs
	// This runs once the catalog has answered, so a node that is itself cut off stays ready to listen.
	err := h.config.Directory.RecordCutoffs(ctx, func() placement.Cutoffs {
		nodes, ignored := append(c.wantedNodes(), also...), placement.Cutoffs{}
		for _, node := range nodes {
			ignored[node] = nil
		}
		maps.Copy(ignored, *c.inForce.Load())
		c.inForce.Store(&ignored) // before the logs' ends are read
		next = h.nextCutoffs(nodes)
		return next
	})
	if err == nil {
		c.inForce.Store(&next)
		c.lifted.Notify()
		slog.Info("recorded which nodes are cut off", "nodes", slices.Sorted(maps.Keys(next)))
	}
	return err
}

// nextCutoffs keeps the positions that are in force for the nodes, and adds those of the replicas that lack one.
// Only a replica that has caught up knows all that it has acknowledged.
func (h *Host) nextCutoffs(nodes []placement.NodeID) placement.Cutoffs {
	next := placement.Cutoffs{}
	for _, node := range nodes {
		next[node] = map[int]placement.Cutoff{}
		for _, g := range h.allGroups() {
			g.mu.Lock()
			if g.trusted && (node == placement.Everyone || g.log.Config.On(node) != 0) {
				next[node][g.shard] = placement.Cutoff{Last: g.log.Last, Term: g.log.Term}
			}
			g.mu.Unlock()
		}
		maps.Copy(next[node], (*h.cutoffs.inForce.Load())[node])
	}
	return next
}

// cutOffAll is for a Host that closes, whose next run then need not wait for a peer that is lost meanwhile.
func (h *Host) cutOffAll() {
	var peers []placement.NodeID
	for _, status := range h.Status() {
		if status.Trusted {
			peers = append(peers, status.Voters...)
		}
	}
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(node placement.NodeID) bool { return node == h.config.Node })
	if len(peers) == 0 {
		return
	}
	peers = append(peers, placement.Everyone)
	ctx, cancel := context.WithTimeout(context.Background(), h.ticks(closingTicks))
	defer cancel()
	// If either step fails, the next run only has to wait for all its peers.
	if h.recordCutoffs(ctx, peers...) == nil {
		_ = h.logs.Sync(ctx)
	}
}

// cutOffLapsed looks at the members that have no lease, since an idle shard would not notice that they are gone.
func (g *group) cutOffLapsed(layout *placement.Map) {
	for _, id := range g.log.Config.Members() {
		if g.host.cutoffs.ignores(id.Node()) {
			wait.Nudge(g.host.cutoffs.due) // this replica may have no position on record yet
		} else if !layout.Nodes[id.Node()].Live {
			g.host.cutOffIfAbsent(id.Node())
		}
	}
}
