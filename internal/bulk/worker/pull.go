package worker

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/shuffle"
	"bulkhead/internal/storage/slowlink"
)

// pullsAtOnce hides round trips without opening a connection to every worker at the same moment.
const pullsAtOnce = 8

// missingFor is how long a failed pull speaks for those that were queued behind
// it, so that each of them doesn't wait in turn for the same silent worker.
const missingFor = time.Second

type failedPull struct {
	Missing
	at time.Time
}

type manifestKey struct {
	epoch  uint64
	serial int
}

// manifest returns the outputs that the request's coordinator has accepted, one for each task.
func (s *session) manifest(req BuildRequest) ([]plan.Source, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := manifestKey{req.Hold.Epoch, req.Serial}
	sources, ok := s.manifests[key]
	if ok {
		return sources, nil
	}
	if req.Sources == nil {
		return nil, fault.New(fault.Unavailable, "this node restarted, and needs the job's sources again")
	}
	if err := wire.Unmarshal(req.Sources, &sources); err != nil {
		return nil, err
	}
	s.manifests[key] = sources
	return sources, nil
}

// intake lets pulls that run side by side fill one sorter or output.
type intake struct {
	session *session
	add     shuffle.Receiver

	mu  sync.Mutex
	err error // after which the rest is thrown away
}

// receive fails only if ctx has ended, so that no worker is blamed for a full disk here.
func (in *intake) receive(ctx context.Context, frame shuffle.Frame) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.session.work.Add(uint64(len(frame.Entries)))
	if in.err == nil {
		in.err = in.add(frame)
	}
	pool.SweepAfter(len(frame.Entries))
	return yield.Pause(ctx) // under the lock, so that all pulls take one turn
}

// pullAll gets the shards' entries from every source, at most width at once. It fails with *Missing if a source is to blame.
func (s *session) pullAll(ctx context.Context, sources []plan.Source, shards []int, width int, receive shuffle.Receiver) error {
	if recent := s.lastMissing.Load(); recent != nil && time.Since(recent.at) < missingFor &&
		slices.ContainsFunc(sources, func(source plan.Source) bool { return source.Holder.Node == recent.Node }) {
		return &recent.Missing
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(width, pullsAtOnce))
	// In any common order, all builders would call the same worker at once.
	for _, i := range rand.Perm(len(sources)) {
		group.Go(func() error {
			err := s.pullOne(ctx, sources[i], shards, receive)
			if err == nil || ctx.Err() != nil {
				return ctx.Err()
			}
			missing := Missing{Node: sources[i].Holder.Node, Gone: fault.Is(err, fault.NotFound, fault.Corrupt), Cause: err.Error()}
			if errors.Is(err, slowlink.ErrSlow) {
				missing.Gone, missing.Slow = true, true
			}
			if !missing.Gone || missing.Slow {
				s.lastMissing.Store(&failedPull{missing, time.Now()})
			}
			return &missing
		})
	}
	return group.Wait()
}

func (s *session) pullOne(ctx context.Context, source plan.Source, shards []int, receive shuffle.Receiver) (err error) {
	if source.Holder == s.holder {
		return s.outputs.Deliver(source.Outputs, shards, receive)
	}
	// The source cannot end the pull itself, since all its bytes may be in its socket already.
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() { err = blameLink(ctx, err); cancel(nil) }()
	defer s.link.WhenPeerIsSlow(ctx, source.Holder.Node, func() { cancel(slowlink.ErrSlow) })()
	layout, _ := s.Catalog.Map()
	peer := layout.Nodes[source.Holder.Node]
	// Within a machine, moving a byte costs less than packing it away.
	req := shuffle.Request{Outputs: source.Outputs, Shards: shards, Packed: peer.Machine != layout.Nodes[s.Node].Machine}
	stream, err := pull.Open(ctx, s.Client, peer.Addr, pullRequest{s.job, s.version, source.Holder, req})
	if err != nil {
		return err
	}
	defer stream.Close()
	return shuffle.Receive(stream, receive)
}

func (w *Worker) servePull(_ context.Context, req pullRequest, out io.Writer) error {
	w.mu.Lock()
	s := w.sessions[sessionKey{req.Job, req.Version}]
	if s == nil || s.holder != req.Holder {
		w.mu.Unlock()
		return fault.New(fault.NotFound, "this worker no longer has its output for job %d", req.Job)
	}
	s.calls.Add(1)
	w.mu.Unlock()
	defer s.calls.Done()
	return s.outputs.Send(out, req.Request)
}
