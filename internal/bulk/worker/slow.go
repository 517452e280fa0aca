package worker

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/storage/slowlink"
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
		return resp, blameLink(ctx, err)
	}
}

// blameLink names the real cause of a failure, if a slow link ended ctx.
func blameLink(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), slowlink.ErrSlow) {
		return slowlink.ErrSlow
	}
	return err
}

func (w *Worker) jobRuns() (bool, <-chan struct{}) {
	jobs, changed := w.Catalog.Unsettled()
	return slices.ContainsFunc(jobs, func(j catalog.Job) bool { return !j.Ended() }), changed
}
