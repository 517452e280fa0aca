package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/replica/membership"
	"bulkhead/internal/storage/replica/raftlog"
)

const askCopies = wire.Method[copiesRequest, map[int]membership.Copy]("replica.copies")

type copiesRequest struct {
	To     placement.NodeID
	Shards []int
	// Read has every byte of the shards read first, since damage shows only then.
	Read bool
}

// CheckRedundant returns nil if the node's replicas can all be rebuilt from the other nodes, which read theirs through to be sure.
// It is for a node whose Host is not open, and needs no Machine or Server. logsRun says that OpenLogs may work.
func CheckRedundant(ctx context.Context, c Config, logsRun bool) error {
	ends, _ := raftlog.Ends(logDir(c.Dir)) // without them, all the others must answer
	return inquiry{Config: c, ends: ends, logsRun: logsRun}.askTwice(ctx)
}

// CheckRedundant is the same for a node that runs. What it finds may no longer be so: Retire has the last word.
func (h *Host) CheckRedundant(ctx context.Context) error {
	return inquiry{Config: h.config, host: h}.askTwice(ctx)
}

// Retire calls condemn if the replicas are still redundant, after which the process must end.
// It stops answering others who ask before it asks them, so of two at once at most one goes.
func (h *Host) Retire(ctx context.Context, condemn func() error) error {
	h.retiring.Store(true)
	err := inquiry{Config: h.config, host: h}.ask(ctx)
	if err == nil {
		err = condemn()
	}
	h.retiring.Store(err == nil)
	return err
}

// inquiry asks a node's peers whether its replicas are redundant.
type inquiry struct {
	Config
	// ends are those of the node's logs, if they have stopped growing.
	ends    map[int]membership.Position
	logsRun bool
	// host is set if they have not.
	host *Host
	// read has the peers read their shards through.
	read bool
}

// askTwice has the peers read only once nothing else stands in the way.
func (q inquiry) askTwice(ctx context.Context) error {
	if err := q.ask(ctx); err != nil {
		return err
	}
	q.read = true
	return q.ask(ctx)
}

func (q inquiry) ask(ctx context.Context) error {
	layout, _ := q.Directory.Map()
	reached, bases := map[int]*membership.Position{}, map[int]uint64{}
	if q.host != nil {
		for _, g := range q.host.allGroups() {
			own := g.describe()
			reached[g.shard], bases[g.shard] = &own.Last, own.Base
		}
	}
	questions := map[placement.NodeID][]int{}
	for shard, place := range layout.Shards {
		for _, node := range place.Replicas {
			if node != q.Node && listed(place, q.Node) && !layout.Nodes[node].GivenUp {
				questions[node] = append(questions[node], shard)
			}
		}
	}
	answers := askEach(questions, func(node placement.NodeID, shards []int) (map[int]membership.Copy, error) {
		return askCopies.Call(ctx, q.Client, layout.Nodes[node].Addr, copiesRequest{node, shards, q.read})
	})
	for shard, place := range layout.Shards {
		redundancy := membership.Redundancy{
			Self: q.Node, Place: place, Nodes: layout.Nodes, Copies: answers[shard],
			Reached: reached[shard], LogOnly: q.host != nil && q.host.logsOnly(), LogRuns: q.host != nil || q.logsRun,
			Recorded: q.Reached[shard], Base: bases[shard],
		}
		if end, known := q.ends[shard]; known {
			redundancy.Stopped = &end
		}
		if err := redundancy.Check(); err != nil && listed(place, q.Node) {
			return fmt.Errorf("for shard %d, %w", shard, err)
		}
	}
	return nil
}

// askEach asks nodes about their shards, all at once, and sorts the answers by shard. A node that fails is missing from them.
func askEach[T any](questions map[placement.NodeID][]int, ask func(placement.NodeID, []int) (map[int]T, error)) map[int]map[placement.NodeID]T {
	var mu sync.Mutex
	var calls sync.WaitGroup
	answers := map[int]map[placement.NodeID]T{}
	for node, shards := range questions {
		calls.Go(func() {
			byShard, err := ask(node, shards)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for shard, answer := range byShard {
				if answers[shard] == nil {
					answers[shard] = map[placement.NodeID]T{}
				}
				answers[shard][node] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

func (h *Host) answerCopies(ctx context.Context, req copiesRequest) (map[int]membership.Copy, error) {
	if err := h.checkAddressee(req.To); err != nil || !h.enter() {
		return nil, cmp.Or(err, h.checkOpen())
	}
	defer h.tasks.Done()
	ctx, cancel := wait.Until(ctx, h.ctx.Done())
	defer cancel()
	copies := map[int]membership.Copy{}
	for _, shard := range req.Shards {
		copies[shard] = membership.Copy{}
		if g := h.group(shard); g != nil {
			if req.Read {
				g.readThrough(ctx)
			}
			copies[shard] = g.describe()
		}
	}
	if h.retiring.Load() {
		return nil, fault.New(fault.Unavailable, "node %d is about to discard its replicas", h.config.Node)
	}
	return copies, ctx.Err()
}

func (g *group) describe() membership.Copy {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return membership.Copy{}
	}
	return membership.Copy{
		Base: g.log.Base.Index, Commit: g.log.Commit, Last: g.log.Last, Version: g.log.Config.Version,
		Lagging: g.raft != nil && !g.trusted || g.logStuck() || g.host.rowRoom.Full(),
		Waiting: g.raft == nil,
		Damaged: g.unsound(),
	}
}

// readThrough reads all that a snapshot would send.
func (g *group) readThrough(ctx context.Context) {
	g.machine.Lock()
	snapshot, err := g.host.config.Machine.Snapshot(g.shard)
	g.machine.Unlock()
	if err == nil {
		err = errors.Join(snapshot.Write(discard{ctx}), snapshot.Close())
	}
	if err != nil && ctx.Err() == nil {
		slog.Error("cannot read a replica through", "shard", g.shard, "error", err)
		g.host.NoteDamage(g.shard)
	}
}

type discard struct{ ctx context.Context }

func (d discard) Write(p []byte) (int, error) { return len(p), d.ctx.Err() }
