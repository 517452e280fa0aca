package worker

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/placement"
)

const (
	// goodPull is the size of a pull that is well worth its call.
	goodPull = 384 << 10
	// smallPull is the size below which a call costs more than the memory for its bytes.
	smallPull = 256 << 10
	// leastRound keeps a few nodes from pulling after every task, and mostRound lets hundreds pull at all.
	leastRound, mostRound = 8 << 20, 96 << 20
	// spareShare is how much of its time a machine must have been idle for a round.
	spareShare = 0.25
	// After longDial a dial goes on by itself, and the next one begins.
	longDial = 2 * time.Second
)

// collector fills a session's inbox from the other workers. While tasks run it does so in rounds, whenever this
// node's own outputs suggest that the others have enough to send. Nothing depends on it: a build pulls what is lacking.
//
// Among a few nodes a round also needs time to spare, or the memory of an inbox costs more than the overlap gains.
// In a fleet a busy machine collects too. It then gets fewer tasks, which is cheaper than losing shards to guests.
type collector struct {
	*session
	inbox *exchange.Inbox

	begin   sync.Once
	ending  chan struct{} // a task's
	stopped atomic.Bool
	peers   sync.Map // of *peer, by node
}

// peer admits one pull into the inbox at a time, so that none brings what another does.
type peer struct {
	turn chan struct{}
	// collected is how many of its outputs have come, in the order in which it sealed them.
	collected int
}

// collectorOf returns the session's. The shards that the first coordinator dealt it stay.
func (s *session) collectorOf(owned []int) *collector {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.collector == nil {
		owned = slices.DeleteFunc(slices.Clone(owned), func(shard int) bool { return shard >= s.recipe.Table.Shards })
		s.collector = &collector{session: s, inbox: exchange.NewInbox(s.kept, owned), ending: make(chan struct{}, 1)}
	}
	return s.collector
}

func (c *collector) peer(id placement.NodeID) *peer {
	p, ok := c.peers.Load(id)
	if !ok {
		p, _ = c.peers.LoadOrStore(id, &peer{turn: make(chan struct{}, 1)})
	}
	return p.(*peer)
}

// duringTask notes that a task runs, until the function that it returns is called.
func (c *collector) duringTask(peers []placement.NodeID) (ended func()) {
	if len(c.inbox.Shards()) > 0 {
		c.begin.Do(func() { c.calls.Go(func() { c.run(c.timeline.Attach(c.yielding(c.ended)), peers) }) })
	}
	return func() { wait.Nudge(c.ending) }
}

func (c *collector) run(ctx context.Context, peers []placement.NodeID) {
	width, round := make(chan struct{}, pullsAtOnce), min(max(int64(len(peers))*goodPull, leastRound), mostRound)
	callAll := func(call func(context.Context, placement.NodeID)) {
		defer timeline.Begin(ctx, "collect")()
		// Each node begins after itself, so that few pairs dial each other at once.
		for i, first := 1, slices.Index(peers, c.Node); i < len(peers) && !c.stopped.Load() && ctx.Err() == nil; i++ {
			width <- struct{}{}
			c.calls.Go(func() {
				call(yield.Fork(ctx), peers[(first+i+len(peers))%len(peers)])
				<-width
			})
		}
	}
	isFleet := round > leastRound
	if isFleet { // its handshakes take seconds, and the build should not begin with them
		callAll(func(ctx context.Context, id placement.NodeID) {
			layout, _ := c.Catalog.Map()
			ctx, cancel := context.WithTimeout(ctx, longDial)
			defer cancel()
			_ = c.Client.Connect(ctx, layout.Nodes[id].Addr) // a pull will try again
		})
	}
	for last, meter := int64(0), newIdleMeter(); !c.stopped.Load() && !c.inbox.Full(); {
		select {
		case <-c.ending:
		case <-ctx.Done():
			return
		}
		if sealed := c.outputs.Bytes(); sealed-last >= round {
			last = sealed
			if isFleet || meter.idleShare() >= spareShare {
				callAll(c.collectNew)
			}
		}
	}
}

// collectNew leaves a peer alone whose last pull has not ended.
func (c *collector) collectNew(ctx context.Context, id placement.NodeID) {
	p := c.peer(id)
	select {
	case p.turn <- struct{}{}:
		ctx, stop := c.whilePrompt(ctx, true, id)
		defer stop()
		n, _ := c.collect(ctx, id, pullRequest{After: p.collected}) // a build will meet the fault again, and name it
		p.collected += n
		<-p.turn
	default:
	}
}

// complete waits for a pull that is under way. If a source then has only a little left for the shard, it gets
// that for all of this node's shards in one pull. More than that comes sooner in a pull for each.
func (c *collector) complete(ctx context.Context, source plan.Source, shard int, perOutput int64) error {
	if len(c.inbox.Lacks(source.Outputs, shard)) == 0 {
		return nil
	}
	p := c.peer(source.Producer.Node)
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	lacking := c.inbox.Lacks(source.Outputs, shard)
	if len(lacking) == 0 || int64(len(lacking))*perOutput >= smallPull || c.inbox.Full() {
		return nil
	}
	if _, err := c.collect(ctx, source.Producer.Node, pullRequest{Outputs: lacking}); !errors.Is(err, exchange.ErrFull) {
		return err
	}
	return nil
}

func (c *collector) collect(ctx context.Context, from placement.NodeID, req pullRequest) (outputs int, err error) {
	req.Shards = c.inbox.Shards()
	err = c.pull(ctx, from, req, func(r io.Reader) (err error) {
		outputs, err = c.inbox.Collect(r, func(int) error { return yield.Pause(ctx) })
		return err
	})
	return outputs, err
}
