package worker

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/idle"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/placement"
)

const (
	// goodPull is the size of a pull that is well worth its call.
	goodPull = 640 << 10
	// smallPull is the size below which a call costs more than the memory for its bytes.
	smallPull = 256 << 10
	// leastRound keeps a few nodes from pulling after every task, and mostRound lets hundreds pull at all.
	leastRound, mostRound = 8 << 20, 96 << 20
	// leastFleet is how many nodes make one.
	leastFleet = 22
	// The last round has room for a pull that waits for the first bytes of one of so many peers. All at once would flood the links.
	peersPerLaggard = 16
	// lullPatience is how long a pull may wait for its source to run out of tasks.
	lullPatience = 3 * time.Second
	// spareShare is how much of its time a machine must have been idle for a round.
	spareShare = 0.25
	// In a fleet, such a machine begins a round that is earlyBy times smaller, since its store sets its pace meanwhile.
	earlyBy = 3
	// But none whose pulls would be below earlyPull, which cost both ends more for the call than for the bytes.
	earlyPull = 160 << 10
	// After longDial a dial goes on by itself, and the next one begins.
	longDial = 2 * time.Second
)

// collector fills a session's inbox from the other workers. While tasks run it does so in rounds, whenever this
// node's own outputs suggest that the others have enough to send. Nothing depends on it: a build pulls what is lacking.
//
// Among a few nodes a round also needs time to spare, or the memory of an inbox costs more than the overlap gains.
// In a fleet a busy machine collects too. It then gets fewer tasks, which is cheaper than losing shards to guests.
// A fleet's last round begins when the node has run out of tasks. A source that has not sends what it has, and
// the rest when it has too. So little is left to move once the slowest tasks have ended.
type collector struct {
	*session
	inbox *exchange.Inbox

	begin   sync.Once
	ending  chan struct{} // a task's
	stopped atomic.Bool
	// allKnown is set once a task has come with EncodeRequest.AllKnown.
	allKnown atomic.Bool
	peers    sync.Map // of *peer, by node
	// called counts the turns of all rounds, so that one which is cut short leaves its place to the next.
	called int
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
func (c *collector) duringTask(req EncodeRequest) (ended func()) {
	done := c.lulls.during()
	if req.AllKnown {
		c.allKnown.Store(true)
	}
	if req.Recipe.Pass != plan.FinalPass {
		c.start(req.Peers)
	}
	return func() {
		done()
		wait.Nudge(c.ending)
	}
}

// start does nothing the second time. A correction's last pass waits with it until a task has entries for other shards.
func (c *collector) start(peers []placement.NodeID) {
	if len(c.inbox.Shards()) > 0 {
		c.begin.Do(func() { c.calls.Go(func() { c.run(c.timeline.Attach(c.yielding(c.ended)), peers) }) })
	}
}

func (c *collector) run(ctx context.Context, peers []placement.NodeID) {
	round := min(max(int64(len(peers))*goodPull, leastRound), mostRound)
	isFleet := len(peers) >= leastFleet || testhook.On("guests-ask-owners")
	if isFleet { // its handshakes take seconds, and the build should not begin with them
		c.callAll(ctx, peers, pullsAtOnce, nil, c.connect)
	}
	var lull <-chan struct{}
	for last, meter := int64(0), idle.NewMeter(); !c.stopped.Load() && !c.inbox.Full(); {
		select {
		case <-c.ending:
		case <-lull:
		case <-ctx.Done():
			return
		}
		if isFleet && c.allKnown.Load() {
			if lull = c.lulls.coming(); lull == nil {
				c.lastRound(ctx, peers, func(ctx context.Context, id placement.NodeID, answered func()) { c.collectNew(ctx, id, true, answered) })
				return
			}
		}
		sealed := c.outputs.Bytes()
		isDue := sealed-last >= round
		if !isDue && (!isFleet || sealed-last < max(round/earlyBy, int64(len(peers))*earlyPull)) {
			continue
		}
		begins := isFleet && isDue || meter.Share() >= spareShare
		if isDue || begins {
			last = sealed
		}
		if begins {
			c.callAll(ctx, peers, pullsAtOnce, lull, func(ctx context.Context, id placement.NodeID, _ func()) { c.collectNew(ctx, id, false, func() {}) })
		}
	}
}

// lastRound begins the next pull when one has its first bytes, since the rest may wait for the source's tasks. So hundreds
// can be under way, which fill the core and the link however often each pauses. Beside statements a pull keeps its place.
func (c *collector) lastRound(ctx context.Context, peers []placement.NodeID, pull func(_ context.Context, _ placement.NodeID, answered func())) {
	c.callAll(ctx, peers, 2*pullsAtOnce+len(peers)/peersPerLaggard, nil, func(ctx context.Context, id placement.NodeID, makeWay func()) {
		pull(ctx, id, func() {
			if !yield.BesideStatements(ctx) {
				makeWay()
			}
		})
	})
}

// callAll returns once the last call has begun, or cut is closed. A call may give up its place among those at once before its end.
// Each node begins after itself, so that few pairs dial each other at once.
func (c *collector) callAll(
	ctx context.Context, peers []placement.NodeID, atOnce int, cut <-chan struct{}, call func(_ context.Context, _ placement.NodeID, makeWay func()),
) {
	defer timeline.Begin(ctx, "collect")()
	width, own := make(chan struct{}, atOnce), slices.Index(peers, c.Node)
	for left := len(peers) - 1; left > 0 && !c.stopped.Load() && ctx.Err() == nil; left-- {
		select {
		case width <- struct{}{}:
		case <-cut:
			return
		}
		id, makeWay := peers[(own+1+c.called%(len(peers)-1))%len(peers)], sync.OnceFunc(func() { <-width })
		c.called++
		c.calls.Go(func() {
			defer makeWay()
			call(yield.Fork(ctx), id, makeWay)
		})
	}
}

func (c *collector) connect(ctx context.Context, id placement.NodeID, _ func()) {
	layout, _ := c.Catalog.Map()
	ctx, cancel := context.WithTimeout(ctx, longDial)
	defer cancel()
	_ = c.Client.Connect(ctx, layout.Nodes[id].Addr) // a pull will try again
}

// collectNew leaves a peer alone whose last pull has not ended.
func (c *collector) collectNew(ctx context.Context, id placement.NodeID, inLull bool, answered func()) {
	p := c.peer(id)
	select {
	case p.turn <- struct{}{}:
		ctx, stop := c.whilePrompt(ctx, true, id)
		defer stop()
		n, _ := c.collect(ctx, id, pullRequest{After: p.collected, InLull: inLull}, answered) // a build will meet the fault again, and name it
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
	if _, err := c.collect(ctx, source.Producer.Node, pullRequest{Outputs: lacking}, func() {}); !errors.Is(err, exchange.ErrFull) {
		return err
	}
	return nil
}

// collect calls answered when the first bytes have come.
func (c *collector) collect(ctx context.Context, from placement.NodeID, req pullRequest, answered func()) (outputs int, err error) {
	req.Shards = c.inbox.Shards()
	err = c.pull(ctx, from, req, func(r io.Reader) (err error) {
		answered()
		outputs, err = c.inbox.Collect(r, func() error { return yield.Pause(ctx) })
		return err
	})
	return outputs, err
}
