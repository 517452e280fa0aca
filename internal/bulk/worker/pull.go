package worker

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"bulkhead/internal/base/delay"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/timeline"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/exchange"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/placement"
)

// pullsAtOnce hides round trips without calling every worker at the same moment.
const pullsAtOnce = 8

// mostRoundTrips is how many a build waits for in turn, however many workers there are. Statements would wait behind
// so many pulls at once, so beside them it is twice as many.
const mostRoundTrips = 8

// missingFor is how long a failed pull speaks for those that were queued behind
// it, so that each of them doesn't wait in turn for the same silent worker.
const missingFor = time.Second

type failedPull struct {
	Missing
	at time.Time
}

type manifestKey struct {
	epoch uint64
	round int
}

// manifest returns the outputs that the request's coordinator has accepted, one for each task.
func (s *session) manifest(req BuildRequest) ([]plan.Source, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := manifestKey{req.Hold.Epoch, req.Round}
	sources, ok := s.manifests[key]
	if ok {
		return sources, nil
	}
	if req.Manifest == nil {
		return nil, fault.New(fault.Unavailable, "this node restarted, and needs the job's sources again")
	}
	if err := wire.Unmarshal(req.Manifest, &sources); err != nil {
		return nil, err
	}
	for _, p := range s.idle { // the encoding is over, or nearly
		p.Close()
	}
	s.manifests[key], s.idle = sources, nil
	return sources, nil
}

// gather gives receive a shard's entries in every output of the manifest, from at most width sources at once, but
// one call at a time. The wave may be nil. It fails with *Missing if a source is to blame.
func (s *session) gather(ctx context.Context, req BuildRequest, wave *collector, width int, receive exchange.Receiver) error {
	sources, err := s.manifest(req)
	if err != nil {
		return err
	}
	defer delay.Begin(ctx, delay.Peers)()
	defer timeline.Begin(ctx, "gather")()
	c, outputs := s.collectorOf(req.Owned), 0
	c.stopped.Store(true)
	for _, source := range sources {
		outputs += len(source.Outputs)
	}
	sources = req.withoutOthersLocal(sources)
	g := &shardPull{session: s, collectors: []*collector{c}, shard: req.Shard, receive: receive, perOutput: req.Bytes / int64(max(outputs, 1)*s.recipe.Table.Shards)}
	if req.collector != nil {
		g.collectors = nil
	}
	if wave != nil {
		g.collectors = append(g.collectors, wave)
	}
	pull := func(ctx context.Context, source plan.Source) error {
		pulling, stop := s.whilePrompt(ctx, req.ShunsSlow, source.Producer.Node)
		defer stop()
		err := blameSlowness(pulling, g.from(pulling, source))
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		return s.blame(source.Producer.Node, err)
	}
	if len(sources) == 1 {
		err := pull(ctx, sources[0])
		return cmp.Or(err, g.err)
	}
	roundTrips := mostRoundTrips
	if yield.BesideStatements(ctx) {
		roundTrips *= 2
	}
	group, ctx := goroutines.NewGroup(ctx)
	group.SetLimit(min(width, max(pullsAtOnce, len(sources)/roundTrips)))
	// In any common order, all builders would call the same worker at once.
	for _, i := range rand.Perm(len(sources)) {
		group.Go(func() error { return pull(ctx, sources[i]) })
	}
	return cmp.Or(group.Wait(), g.err)
}

func (s *session) blame(node placement.NodeID, err error) *Missing {
	if missing, ok := errors.AsType[*Missing](err); ok {
		return missing
	}
	missing := Missing{Node: node, Gone: fault.Is(err, fault.NotFound, fault.Corrupt), Cause: err.Error()}
	if isSlowness(err) {
		missing.Gone, missing.Slow = true, true
	}
	if !missing.Gone || missing.Slow {
		s.lastMissing.Store(&failedPull{missing, time.Now()})
	}
	return &missing
}

// shardPull lets pulls that run side by side fill one shard.
type shardPull struct {
	*session
	// collectors are asked in turn for what is lacking.
	collectors []*collector
	shard      int
	perOutput  int64
	receive    exchange.Receiver

	mu   wait.Mutex
	pace exchange.Pace
	err  error // after which the rest is thrown away
}

func (g *shardPull) from(ctx context.Context, source plan.Source) (err error) {
	// It fails only if ctx has ended, so that no worker is blamed for a full disk here.
	take := func(e exchange.Entries) error {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.advance(uint64(len(e.Data))); g.err == nil {
			g.err = g.receive(e)
		}
		pool.SweepAfter(len(e.Data))
		return g.pace.After(e, func() error { return yield.Pause(ctx) }) // under the lock, so that all pulls take one turn
	}
	shards := []int{g.shard}
	if source.Producer.Node == g.Node {
		return g.outputs.Deliver(source.Outputs, shards, take)
	}
	for _, c := range g.collectors {
		if !slices.Contains(c.inbox.Shards(), g.shard) {
			continue
		}
		if err = c.complete(yield.Fork(ctx), source, g.shard, g.perOutput); err != nil {
			return err
		}
		if source.Outputs, err = c.inbox.Deliver(source.Outputs, g.shard, take); err != nil || len(source.Outputs) == 0 {
			return err
		}
	}
	return g.pull(ctx, source.Producer.Node, pullRequest{Shards: shards, Outputs: source.Outputs}, func(r io.Reader) error {
		return exchange.Receive(r, shards, take)
	})
}

func (s *session) pull(ctx context.Context, from placement.NodeID, req pullRequest, read func(io.Reader) error) (err error) {
	if recent := s.lastMissing.Load(); recent != nil && recent.Node == from && time.Since(recent.at) < missingFor {
		return &recent.Missing
	}
	layout, _ := s.Catalog.Map()
	req.Job, req.Encoding = s.job, s.encoding
	stream, err := pull.Open(wire.Greedy(ctx), s.Client, layout.Nodes[from].Addr, req)
	if err == nil {
		defer stream.Close()
		err = read(stream)
	}
	if errors.Is(err, wire.ErrUnreachable) {
		return s.blame(from, err)
	}
	return err
}

// servePull needs no epoch. An output is the same for every coordinator, and only a build's prepare can make it count.
func (w *Worker) servePull(ctx context.Context, req pullRequest, out io.Writer) error {
	testhook.Wait(ctx, "before-output")
	w.mu.Lock()
	s := w.sessions[sessionKey{req.Job, req.Encoding}]
	if s == nil {
		w.mu.Unlock()
		return fault.New(fault.NotFound, "this worker has no output for job %d", req.Job)
	}
	s.calls.Add(1)
	w.mu.Unlock()
	defer s.calls.Done()
	if req.InLull && s.lulls.coming() != nil {
		return s.outputs.SendAround(out, req.After, req.Shards, func() { s.lulls.await(ctx, lullPatience) })
	}
	if req.Collected {
		return s.forward(ctx, out, req.Shards[0])
	} else if len(req.Outputs) == 0 {
		req.Outputs = s.outputs.Since(req.After)
	}
	return s.outputs.Send(out, req.Outputs, req.Shards)
}
