package meta

import (
	"context"
	"time"

	"bulkhead/internal/cluster/catalog/locklog"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/precedence"
	"bulkhead/internal/cluster/catalog/rowqueue"
)

func (t *term) takeRows(ctx context.Context, r rowqueue.Request) (rowqueue.Outcome, error) {
	return t.rows.Take(ctx, r), nil
}

func (t *term) leaveRows(_ context.Context, d rowqueue.Departure) (struct{}, error) {
	t.rows.Leave(d)
	return struct{}{}, nil
}

func (t *term) findLocks(ctx context.Context, q locklog.Query) (locklog.Set, error) {
	// The oracle proves that no successor had recorded locks when the call came.
	if _, err := t.timestamps(ctx, metarpc.StampRequest{}); err != nil {
		return nil, err
	}
	return t.oracle.locks.Find(q), nil
}

func (t *term) reserveRows(_ context.Context, r precedence.Reservation) (struct{}, error) {
	t.oracle.reserved.Put(r, time.Now())
	return struct{}{}, nil
}
