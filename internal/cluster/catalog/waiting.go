package catalog

import (
	"context"
	"math/rand/v2"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/catalog/order"
)

// Thousands of jobs and statements may wait on one node. None of them wakes for news that is not its own, or asks the
// metas what another is already asking. Otherwise a backlog would leave the cluster too busy to clear it.

// awaitPoll is how often a waiter asks the metas for what this node's copy may never show.
const awaitPoll = 5 * time.Second

// line lets a few calls at a time go to the metas, in the order in which they came.
type line chan struct{}

// inLine makes a call at its turn. It waits for as long as the metas answer those ahead.
func (c *Catalog) inLine(ctx context.Context, l line, call func() error) error {
	select {
	case l <- struct{}{}:
		defer func() { <-l }()
		return call()
	case <-c.mirror.lost.Receive():
		return errNoMetas
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// pauseAfterLosses comes before each try of a transition. Only one wins a round, and the others' tries slow it down.
func pauseAfterLosses(ctx context.Context, lost int) {
	const longest = 100 * time.Millisecond
	if lost > 1 {
		wait.Sleep(ctx, rand.N(min(time.Duration(lost)*time.Millisecond, longest)))
	}
}

// backOff pauses a loser for up to as long as it has been losing. So however slow the metas are, a crowd of new jobs
// leaves them time for those that are at work.
func backOff(ctx context.Context, losing time.Duration) {
	const longest = time.Second
	wait.Sleep(ctx, rand.N(min(losing, longest)+1))
}

// WhileRunning sleeps for as long as this node's copy shows a job as running. That takes a fraction of Await's stack.
// Like Await, it gives up if it cannot reach the metas.
func (c *Catalog) WhileRunning(ctx context.Context, id uint64) error {
	for state := c.mirror.state.Load(); ctx.Err() == nil && state.Runs(id); state = c.mirror.state.Load() {
		select {
		case <-c.mirror.changeOf(fence.JobKey(id), state):
		case <-c.mirror.lost.Receive():
			return errNoMetas
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// Await returns a job once it has ended. Like any call, it gives up if it cannot reach the metas.
func (c *Catalog) Await(ctx context.Context, id uint64) (Job, error) {
	return c.AwaitThat(ctx, id, func(Job) bool { return false })
}

// AwaitThat is Await that also returns this node's copy of a running job, once that meets a condition.
func (c *Catalog) AwaitThat(ctx context.Context, id uint64, meets func(Job) bool) (Job, error) {
	for {
		state, changed := c.mirror.watch(c.mirror.fence)
		var again <-chan time.Time
		if job, found := state.Job(id); found && !job.Ended() {
			if meets(job) {
				return job, nil
			}
			changed = c.mirror.changeOf(fence.JobKey(id), state)
		} else if job, err := c.Job(ctx, id); err != nil {
			return job, err
		} else if job.Ended() {
			return job, c.keepAllSeen(ctx)
		} else {
			again = time.After(awaitPoll)
		}
		select {
		case <-changed:
		case <-again:
		case <-c.mirror.lost.Receive():
			return Job{}, errNoMetas
		case <-ctx.Done():
			return Job{}, context.Cause(ctx)
		}
	}
}

// restFarBack keeps a waiter that is far back from trying at every change.
const restFarBack = 50 * time.Millisecond

// takeTurn tries until nothing blocks, again each time that the fence changes, and at each poll.
// The deadline is asked once a try has been blocked.
func (c *Catalog) takeTurn(ctx context.Context, deadline func() time.Time, polls <-chan time.Time, try func() (*order.Blocker, error)) error {
	return c.takeTurnAs(ctx, "", deadline, polls, try)
}

// takeTurnAs is takeTurn for the holder of a ticket, which sleeps for as long as it has a pacemaker: see order.Queue.
func (c *Catalog) takeTurnAs(
	ctx context.Context, ticket string, deadline func() time.Time, polls <-chan time.Time, try func() (*order.Blocker, error),
) error {
	var expired <-chan time.Time
	for attending := false; ; {
		changed := c.mirror.fence.Receive()
		blocker, err := try()
		if err != nil || blocker == nil {
			return err
		}
		var dropped <-chan struct{}
		state := c.mirror.state.Load()
		if ahead, found := state.Queue.Pacemaker(ticket); found {
			changed, dropped = c.mirror.changeOf(fence.TicketKey(ahead), state), c.mirror.changeOf(fence.TicketKey(ticket), state)
		}
		if !attending && blocker.Waiters < order.FarBack {
			attending = true
			defer c.mirror.attend()()
		}
		if expired == nil && !deadline().IsZero() {
			expired = time.After(time.Until(deadline()))
		}
		select {
		case <-changed:
		case <-dropped:
		case <-polls:
		case <-expired:
			return fault.New(fault.LockWait, "lock wait timeout exceeded: the table is held by %s; try again", blocker)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if !attending && dropped == nil && !wait.Sleep(ctx, restFarBack) {
			return context.Cause(ctx)
		}
	}
}
