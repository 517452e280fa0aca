package imports

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// This is how a job that has claimed its table joins a tick: see package loader. Most batches do so before they are jobs: see unrecorded.go.

const (
	// A tick pays once it may spare so many shards a load.
	leastSparedShards = 96
	// After mostLoaders have failed a batch, the cause is probably its own.
	mostLoaders = 3
	// aloneAtOnce bounds a node's batches that give up on the loaders. Each costs the shards as much as a tick does.
	aloneAtOnce = 4
	// jobsPatience bounds a job's wait for a tick to be opened. It has had its turn, and can go on by itself.
	jobsPatience = 3 * time.Second
)

// prefersTick reports whether a batch should go to its table's loader. On a few shards it does so only in company.
// A long job counts as that, since it needs the cores.
func (s *Service) prefersTick(table *schema.Table, own uint64) bool {
	return s.prefersTickIn(table, own, false)
}

// prefersTickIn is for a caller that may know of company which the catalog does not show yet.
func (s *Service) prefersTickIn(table *schema.Table, own uint64, company bool) bool {
	loads := 1
	for _, job := range s.Catalog.Claimed() {
		if job.ID != own && job.Table == table.ID && !job.Ended() && !job.Paused {
			loads++
		}
	}
	isBusy := loads*table.Shards >= leastSparedShards || len(s.Catalog.TickingNodes(table.ID)) > 0 || s.Catalog.SeatsAreTaken(table)
	return (isBusy || company || testhook.On("always-group")) && s.Catalog.Settings().RateLimit <= 0
}

// tryInTick reports whether a tick has published the job. If not, it goes on by itself.
func (c *importing) tryInTick(ctx context.Context, p *plan.Plan, guard *reloadGuard) (published bool, _ error) {
	if !c.Job.MayJoinTick() || c.Spec.StagesAlone || c.ahead != nil || !c.service.fitsTick(p) || !c.service.prefersTick(p.Table, c.Job.ID) {
		return false, nil
	}
	release, hasRoom := c.service.tryRoomFor(p)
	if !hasRoom {
		return false, nil
	}
	defer release()
	batch := &loader.Input{Ticket: c.Job.Ticket, SentAt: time.Now()}
	batch.Member.Hold, batch.Patience = c.Hold, jobsPatience
	if c.readBatch(ctx, p, guard, batch) != nil { // it is read again, by the steps that know what to do about each failure
		return false, ctx.Err()
	}
	return c.apply(ctx, batch)
}

// apply goes from loader to loader. Those that fail during an outage don't count, since the batch would fail alone too.
func (c *importing) apply(ctx context.Context, batch *loader.Input) (published bool, _ error) {
	var failed []placement.NodeID
	for len(failed) < mostLoaders {
		node := c.service.loader.NodeFor(batch.Table, failed)
		waiting, giveUp := context.WithCancel(ctx)
		go c.watchFellows(waiting, batch.Table, giveUp)
		answer, err := c.service.loader.Send(waiting, batch, node)
		giveUp()
		if err == nil && answer.Outcome != loader.Failed || ctx.Err() != nil {
			return answer.Outcome == loader.Published || errors.Is(context.Cause(ctx), job.ErrPublished), context.Cause(ctx)
		}
		c.Log.Info("applying to another loader", "answered", err == nil)
		if err != nil {
			_, _ = c.Catalog.LeaveLoader(ctx, batch.Table, node.ID, batch.Member) // or its ticks end with its lease
		}
		if !c.InOutage() {
			failed = append(failed, node.ID)
		}
		for again := true; again; again = c.InOutage() {
			if !wait.Sleep(ctx, job.ReportEvery) {
				return false, ctx.Err()
			}
		}
	}
	waiting, done := context.WithCancel(ctx)
	defer done()
	go c.watchFellows(waiting, batch.Table, func() {})
	return false, c.service.awaitTurnAlone(ctx, c.Hold)
}

// watchFellows counts it as a waiting batch's progress whenever one of those is done that now share its table.
// It calls stuck if none is for a long time, and no outage explains that.
func (c *importing) watchFellows(ctx context.Context, table schema.TableID, stuck func()) {
	fellows := c.Catalog.Batches(table)
	for moved := time.Now(); wait.Sleep(ctx, c.StallLimit()/30); {
		present, before := c.Catalog.Batches(table), len(fellows)
		fellows = slices.DeleteFunc(fellows, func(job uint64) bool { return !slices.Contains(present, job) })
		switch {
		case len(fellows) < before:
			c.Progress.Beat()
			moved = time.Now()
		case c.InOutage():
			moved = time.Now()
		case time.Since(moved) > c.StallLimit()/2:
			stuck()
		}
	}
}

// awaitTurnAlone returns once a batch may stage its own rows. Its turn lasts until it has ended or begins again,
// but not so long that one which is stuck would stall the others.
func (s *Service) awaitTurnAlone(ctx context.Context, hold catalog.Hold) error {
	select {
	case s.alone <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	go func() {
		defer func() { <-s.alone }()
		turn, cancel := context.WithTimeout(s.Life, s.StallLimit()/3)
		defer cancel()
		_, _ = s.Catalog.AwaitThat(turn, hold.Job, func(job catalog.Job) bool { return job.Epoch > hold.Epoch })
	}()
	return nil
}
