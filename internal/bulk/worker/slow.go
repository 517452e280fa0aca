package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/slowlink"
)

// longPull is how long a build waits even for a slow node, since its tasks would take time to run again.
const longPull = 500 * time.Millisecond

var (
	errSlowSource = fault.New(fault.Unavailable, "the node is far slower than its peers")
	errLostSource = fault.New(fault.Unavailable, "the node is quiet, and has no lease")
)

// unlessSlow refuses or stops work that would hold the job to the pace of this node's link.
func unlessSlow[Req, Resp any](handle func(*session, context.Context, Req) (Resp, error)) func(*session, context.Context, Req) (Resp, error) {
	return func(s *session, ctx context.Context, req Req) (resp Resp, err error) {
		if s.link.Slow() {
			return resp, slowlink.ErrSlow
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer s.link.WhenSlow(func() { cancel(slowlink.ErrSlow) })()
		resp, err = handle(s, ctx, req)
		return resp, blameSlowness(ctx, err)
	}
}

// whilePrompt ends a long pull from a node that the metas find slow or lost. A build that takes a lost node's place begins
// only once that is silent, and would otherwise wait as long again.
func (s *session) whilePrompt(ctx context.Context, shunsSlow bool, source placement.NodeID) (_ context.Context, stop func()) {
	if !shunsSlow || source == s.Node {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	long := time.AfterFunc(longPull, func() {
		for layout, changed := s.Catalog.Map(); !layout.Nodes[source].Slow; layout, changed = s.Catalog.Map() {
			if node, known := layout.Nodes[source]; known && !node.Live && !s.Client.Liveness(node.Addr).HeardWithin(longPull) {
				cancel(errLostSource)
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		cancel(errSlowSource)
	})
	return ctx, func() { long.Stop(); cancel(nil) }
}

func isSlowness(err error) bool {
	return errors.Is(err, slowlink.ErrSlow) || errors.Is(err, errSlowSource)
}

// blameSlowness names the real cause of a failure, if a slow link, or a slow or lost node, ended ctx.
func blameSlowness(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); err != nil && (isSlowness(cause) || errors.Is(cause, errLostSource)) {
		return cause
	}
	return err
}

// jobMayRun allows for a link so full that the news of a job does not get through.
func (w *Worker) jobMayRun() (bool, <-chan struct{}) {
	jobs, changed := w.Catalog.Unsettled()
	return w.Catalog.Behind() || slices.ContainsFunc(jobs, func(j *catalog.Job) bool { return !j.Ended() && !j.Paused }), changed
}
