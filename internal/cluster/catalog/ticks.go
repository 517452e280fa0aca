package catalog

import (
	"context"
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// insisting makes a write on which many batches wait.
func (c *Catalog) insisting(ctx context.Context, transition func(*kv.Tx) error) (revision int64, err error) {
	return c.commitThrough(ctx, &prefetcher{Catalog: c, insists: true}, transition)
}

// OpenTick is fence.OpenTick, and returns the job with its Version.
func (c *Catalog) OpenTick(ctx context.Context, r fence.TickRequest) (opened fence.Claimed, _ error) {
	revision, err := c.insisting(ctx, func(tx *kv.Tx) (err error) {
		opened, err = fence.OpenTick(tx, r, time.Now())
		return err
	})
	if err != nil {
		return fence.Claimed{}, err
	}
	opened.Job.FillVersion(revision)
	return opened, nil
}

// Board is fence.Board. The tick may be staged once it has returned.
func (c *Catalog) Board(ctx context.Context, tick Job, members []fence.Member) (fence.Boarding, error) {
	noted := make(chan error, 1)
	go func() { noted <- c.keep(ctx, tick.Version.Revision()) }()
	boarding, err := rehearsedResult(ctx, c, func(tx *kv.Tx) (fence.Boarding, error) { return fence.Board(tx, tick.Hold(), members) })
	if err != nil {
		return boarding, err
	}
	return boarding, <-noted
}

// TicketOf returns the number that Board will give the rows of a batch with no record.
func (c *Catalog) TicketOf(ctx context.Context, m fence.Member) (mvcc.Timestamp, error) {
	if m.Place == "" {
		return m.Record.Sent, nil
	}
	isOwn := func(t *order.Ticket) bool { return t.ID == string(m.Place) }
	for refreshed := false; ; refreshed = true {
		queue := c.mirror.state.Load().Queue
		if i := slices.IndexFunc(queue, isOwn); i >= 0 {
			return queue[i].Number, nil
		} else if refreshed {
			return 0, nil // Board will say what has become of it
		} else if err := c.refresh(ctx); err != nil {
			return 0, err
		}
	}
}

// UnfinishedImports counts those of a table that this node knows to be jobs.
func (c *Catalog) UnfinishedImports(table schema.TableID) (count int) {
	for _, job := range c.mirror.state.Load().Jobs {
		if job.Kind == Import && job.Table == table && !job.Ended() {
			count++
		}
	}
	return count
}

// BatchesAhead counts the batches with earlier tickets that share a job's table, as far as this node knows. It is 0 for a
// job that is no batch. The channel is closed once that may have changed.
func (c *Catalog) BatchesAhead(hold Hold) (ahead int, changed <-chan struct{}) {
	state, changed := c.mirror.watch(c.mirror.fence)
	return state.Queue.BatchesAhead(hold.Ticket()), changed
}

// PublishTick is fence.PublishTick. After fault.Undecided the tick may have been published.
func (c *Catalog) PublishTick(ctx context.Context, hold Hold, t fence.Turnover) (done fence.TurnedOver, _ error) {
	revision, err := c.insisting(ctx, func(tx *kv.Tx) (err error) {
		done, err = fence.PublishTick(tx, hold, t, time.Now())
		return err
	})
	if fault.Is(err, fault.Conflict, fault.Fenced, fault.SchemaChanged) {
		return fence.TurnedOver{}, err
	}
	if err == nil && testhook.On("lose-publish-reply") {
		err = errNoMetas
	} else if err == nil {
		err = c.keep(ctx, revision)
	}
	if err != nil {
		return fence.TurnedOver{}, fault.Undecided(err)
	}
	done.Next.FillVersion(revision)
	return done, nil
}

// CloseTick is fence.CloseTick.
func (c *Catalog) CloseTick(ctx context.Context, unused Hold, linked []uint64) error {
	return c.updateRehearsed(ctx, func(tx *kv.Tx) error { return fence.CloseTick(tx, unused, linked, time.Now()) })
}

// LeaveLoader is fence.AbortTicks, and fence.Withdraw for a batch that has no record.
// After any error that batch may have been published, or may yet be, so it is fault.Undecided.
func (c *Catalog) LeaveLoader(ctx context.Context, table schema.TableID, loader placement.NodeID, batch fence.Member) (job uint64, _ error) {
	leave := func(tx *kv.Tx) (job uint64, err error) {
		if batch.Record != nil {
			job, err = fence.Withdraw(tx, batch)
		}
		if job == 0 && err == nil {
			fence.AbortTicks(tx, table, loader, time.Now())
		}
		return job, err
	}
	err := c.decide(ctx, func(ctx context.Context) (err error) {
		job, err = rehearsedResult(ctx, c, leave)
		return err
	})
	if err != nil && fault.From(err).Code != fault.CodeUnknownOutcome {
		err = fault.Undecided(err)
	}
	return job, err
}

// AreTicks reports whether this node knows all of some jobs to be ticks.
func (c *Catalog) AreTicks(jobs []uint64) bool {
	return !slices.ContainsFunc(jobs, func(id uint64) bool {
		job, _ := c.UnsettledJob(id)
		return job.Kind != fence.Tick
	})
}

// HoldsUp reports whether this node knows of a ticket that waits for a job's. The channel is closed once that may have changed.
func (c *Catalog) HoldsUp(hold Hold) (bool, <-chan struct{}) {
	state, changed := c.mirror.watch(c.mirror.fence)
	return state.Queue.HoldsUp(hold.Ticket()), changed
}

// TickingNodes returns the loaders of a table's unsettled ticks that this node knows of.
func (c *Catalog) TickingNodes(table schema.TableID) (nodes []placement.NodeID) {
	for _, job := range c.Claimed() {
		if job.Kind == fence.Tick && job.Table == table && job.Epoch == 1 {
			nodes = append(nodes, job.Coordinator)
		}
	}
	return nodes
}
