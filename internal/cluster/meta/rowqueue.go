package meta

import (
	"context"

	"bulkhead/internal/cluster/catalog/rowqueue"
)

func (t *term) takeRows(ctx context.Context, r rowqueue.Request) (rowqueue.Outcome, error) {
	return t.rows.Take(ctx, r), nil
}

func (t *term) leaveRows(_ context.Context, d rowqueue.Departure) (struct{}, error) {
	t.rows.Leave(d)
	return struct{}{}, nil
}
