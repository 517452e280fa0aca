package catalog

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Sharers lists, linearizably, the jobs that share a table.
func (c *Catalog) Sharers(ctx context.Context, table schema.TableID) ([]uint64, error) {
	return rehearsedResult(ctx, c, func(tx *kv.Tx) ([]uint64, error) { return fence.Sharers(tx, table), nil })
}

// RemovalsAhead lists the unfinished removals from a job's table that have earlier tickets, and perhaps some that have just ended.
func (c *Catalog) RemovalsAhead(ctx context.Context, job Job) ([]order.Removal, error) {
	for {
		if removals, known := c.mirror.state.Load().RemovalsAhead(job); known {
			return removals, nil
		}
		if err := c.refresh(ctx); err != nil {
			return nil, err
		}
	}
}

// UnsettledNow is Unsettled, with every job that had been accepted before the call.
func (c *Catalog) UnsettledNow(ctx context.Context) ([]*Job, error) {
	err := c.refresh(ctx)
	jobs, _ := c.Unsettled()
	return jobs, err
}

// WaitingRemovals is that of order.Queue. It asks the metas only if this node's copy has any, or is older than the ticket.
func (c *Catalog) WaitingRemovals(ctx context.Context, table Name, ticket mvcc.Timestamp) ([]schema.Condition, error) {
	if state := c.mirror.state.Load(); state.Revision >= ticket.Revision()-1 && state.Queue.WaitingRemovals(table, ticket) == nil {
		return nil, nil
	}
	err := c.refresh(ctx)
	return c.mirror.state.Load().Queue.WaitingRemovals(table, ticket), err
}

// seatKeptFor is how long a batch waits for a rival before it frees its seat. Another batch is usually published by then,
// and to leave costs it all the work that it has done.
const seatKeptFor = time.Second

// Contend lets those of a sharer's rivals go first that must, and waits until they have ended. It reports whether the
// job must look for rivals again. It is fault.Fenced if the job begins again instead, and fault.LockWait after the limit,
// unless that is 0.
func (c *Catalog) Contend(ctx context.Context, hold Hold, met fence.Met, limit time.Duration) (again bool, _ error) {
	again, err := rehearsedResult(ctx, c, func(tx *kv.Tx) (bool, error) { return fence.Contend(tx, hold, met) })
	if err != nil || !again {
		return false, err
	}
	began := time.Now()
	deadline := noDeadline
	if limit > 0 {
		deadline = func() time.Time { return began.Add(limit) }
	}
	var got fence.Outwaited
	err = c.takeTurn(ctx, deadline, time.After(seatKeptFor), func() (_ *order.Blocker, err error) {
		overdue := time.Since(began) >= seatKeptFor
		got, err = rehearsedResult(ctx, c, func(tx *kv.Tx) (fence.Outwaited, error) { return fence.Outwait(tx, hold, overdue) })
		return got.Blocker, err
	})
	if err == nil && got.BeginsAgain {
		err = fault.New(fault.Fenced, "job %d begins again behind an earlier one that wants the same keys or files", hold.Job)
	}
	return true, err
}
