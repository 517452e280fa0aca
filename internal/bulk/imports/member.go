package imports

import (
	"context"
	"errors"
	"slices"
	"time"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/schema"
)

// This is how a job that has claimed its table joins a tick: see package loader. Most batches do so before they are jobs: see unrecorded.go.

const (
	// A tick pays once it may spare so many shards a load.
	leastSparedShards = 96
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
	return isBusy || company || testhook.On("always-group")
}

// tryInTick reports whether a tick has published the job. If not, it has its turn to go on by itself.
func (c *importing) tryInTick(ctx context.Context, p *plan.Plan, guard *reloadGuard) (published bool, err error) {
	if c.Job.MayJoinTick() && !c.Spec.StagesAlone && c.ahead == nil && c.service.fitsTick(p) && c.service.prefersTick(p.Table, c.Job.ID) {
		if published, err = c.joinTick(ctx, p, guard); published || err != nil {
			return published, err
		}
	}
	return false, c.awaitTurnAlone(ctx, p.Table)
}

func (c *importing) joinTick(ctx context.Context, p *plan.Plan, guard *reloadGuard) (published bool, err error) {
	waiting, done := context.WithCancel(ctx)
	defer done()
	new(goroutines.Group).Go(func() error { return c.watchFellows(waiting, p.Table.ID) })
	batch := &loader.Input{Ticket: c.Job.Ticket, SentAt: time.Now()}
	batch.Member.Hold, batch.Patience = c.Hold, jobsPatience
	if batch.Memory = c.service.reserveForJob(ctx, p); batch.Memory == nil {
		return false, context.Cause(ctx)
	}
	defer batch.Memory.Release()
	if c.readBatch(ctx, p, guard, batch) != nil { // it is read again, by the steps that know what to do about each failure
		return false, ctx.Err()
	}
	defer c.service.delivering.enter(p.Table.ID)()
	answer, _ := c.service.loader.Deliver(ctx, batch) // which fails only as ctx ends
	return answer.Outcome == loader.Published || errors.Is(context.Cause(ctx), job.ErrPublished), context.Cause(ctx)
}

// watchFellows counts it as a waiting batch's progress whenever one of those is done that shared its table as it began.
func (c *importing) watchFellows(ctx context.Context, table schema.TableID) error {
	fellows := c.Catalog.Batches(table)
	for wait.Sleep(ctx, c.StallLimit()/30) {
		present, before := c.Catalog.Batches(table), len(fellows)
		if fellows = slices.DeleteFunc(fellows, func(job uint64) bool { return !slices.Contains(present, job) }); len(fellows) < before {
			c.Progress.Beat()
		}
	}
	return nil
}

// awaitTurnAlone bounds the batches of a table that stage their own rows, on all nodes. Each costs the shards as much as a
// tick does, and is compared with every other. Those with the earliest tickets go first. But they may be waiting for
// their source or for another job, so more are let in whenever none has ended for a while.
func (c *importing) awaitTurnAlone(ctx context.Context, table *schema.Table) error {
	const shardLoadsPerNode, least = 256, 4
	atOnce := max(shardLoadsPerNode*len(c.Participants.Active)/table.Shards, least)
	lapse := c.StallLimit() / 12
	for allowed, before, lapsed := atOnce, 0, time.After(lapse); ; {
		ahead, changed := c.Catalog.BatchesAhead(c.Hold)
		if ahead < allowed {
			return nil
		} else if ahead < before {
			c.Progress.Beat()
			lapsed = time.After(lapse)
		}
		select {
		case <-changed:
		case <-lapsed:
			c.Progress.Beat()
			allowed, lapsed = allowed+atOnce, time.After(lapse)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		before = ahead
	}
}
