package worker

import "context"

// forEachShard serves a list of shards, about each of which a request asks the same.
func forEachShard[Req interface{ order() Order }, Resp any](
	w *Worker, handle func(*session, context.Context, Req, int) (Resp, error),
) func(context.Context, Req, int, func() error) (Resp, error) {
	return func(ctx context.Context, req Req, shard int, _ func() error) (Resp, error) {
		return inSession(w, unlessSlow(func(s *session, ctx context.Context, req Req) (Resp, error) {
			return handle(s, ctx, req, shard)
		}))(ctx, req)
	}
}
