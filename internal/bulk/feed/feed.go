package feed

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/schema"
)

// Service is one node's part in changefeeds. It is their standing.Kind.
type Service struct {
	*job.Service
	// writing counts the steps that this node is gathering.
	writing atomic.Int64
}

// New returns the Service for a node's runner of jobs. A feed uses its workers, but is no job.
func New(runner *job.Service) *Service { return &Service{Service: runner} }

// running is one attempt at a feed's work.
type running struct {
	*Service
	run   *standing.Run
	spec  Spec
	saved progress
	// tries counts the names that it has given to writers.
	tries atomic.Uint64
	// looked is the last snapshot that the shards were asked about, seen the table as of then, and lookedAt the time.
	looked   position
	seen     *schema.Table
	lookedAt time.Time
	// savedAt is when the feed's pin last moved.
	savedAt time.Time
	// sweptAt is by step.
	sweptAt map[uint64]time.Time
}

// An idle feed asks the shards after so long, and then lets go of the past.
const idleLook = time.Minute

// Run writes a feed's steps until ctx ends.
func (s *Service) Run(ctx context.Context, run *standing.Run) error {
	r := &running{Service: s, run: run, sweptAt: map[uint64]time.Time{}, savedAt: time.Now()}
	if err := wire.UnmarshalStrict(run.Task.Spec, &r.spec); err != nil {
		return err
	}
	if err := r.open(ctx); err != nil {
		return err
	}
	if r.saved.Failure == "" {
		if err := r.checkFolder(ctx); err != nil {
			return err
		}
	}
	for due := time.Now(); r.saved.Failure == ""; {
		if err := r.mark(ctx); err != nil {
			return err
		}
		r.sweep(ctx)
		if began := time.Now(); !began.Before(due) {
			caughtUp, err := r.advance(ctx)
			if err != nil {
				return err
			} else if !caughtUp {
				continue
			}
			run.CaughtUp(began)
			due = began.Add(r.spec.Every)
		}
		run.Moved()
		if wait.Sleep(ctx, min(time.Until(due), firstSweeps)); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return standing.ForGood(fault.New(fault.BadInput, "%s. Drop the changefeed, and create another in an empty folder", r.saved.Failure))
}

// Clean lets go of the past that a dropped feed has held, and removes the files of a step that it had not finished.
func (s *Service) Clean(ctx context.Context, task tasks.Task) error {
	r := &running{Service: s}
	err := s.Catalog.UpdateAsOwner(ctx, task, func(tx *kv.Tx) error {
		past.UnpinFeed(tx, task.ID)
		tx.Get(progressKey(task), &r.saved)
		return wire.UnmarshalStrict(task.Spec, &r.spec)
	})
	if err != nil || r.saved.Attempt == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	r.saved.Attempt, r.saved.Draft = r.saved.Attempt+1, nil
	if err := r.sweepStep(ctx, r.saved.Decided+1); err != nil { // the store may be gone for good
		slog.Warn("cannot remove the unfinished step of a dropped changefeed", "task", task.String(), "error", err)
	} else if place, err := r.placeAt(r.spec.URL); err == nil && !source.IsRemote(r.spec.URL) {
		_ = place.Remove(ctx, stepFolder(r.saved.Decided+1)) // which stays unless it is empty
	}
	return nil
}

// advance writes at most one step. It reports whether the feed then has all that came before the call.
func (r *running) advance(ctx context.Context) (caughtUp bool, _ error) {
	if idle, err := r.isIdle(ctx); idle || err != nil {
		return idle, err
	}
	l, err := r.plan(ctx)
	if err != nil {
		return false, err
	}
	next, resumed := r.saved, r.saved.Draft != nil
	if l.end != "" {
		next.Failure = l.end
		return false, r.save(ctx, next)
	}
	var step written
	if !l.ignored {
		if step, err = r.write(ctx, l); err != nil {
			return false, r.giveUp(ctx, l, err)
		}
	}
	r.looked, r.seen, r.lookedAt = l.to, l.table, time.Now()
	next.Last, next.Whole, next.HeedsMigrations, next.Draft = l.to, false, false, nil
	if len(step.parts) > 0 {
		next.Decided, next.Unmarked = next.Decided+1, step.parts
		if step.doubtful {
			next = next.withDoubt(next.Decided)
		}
		testhook.Wait(ctx, "before-feed-decision")
	} else if !l.short && !resumed && !r.saved.HeedsMigrations && l.from.SameButForLoads(l.table) && l.from.LastLoad == l.table.LastLoad && time.Since(r.savedAt) < idleLook {
		return true, nil // each write to the catalog costs every node something, and the next look is as cheap from the old snapshot
	}
	if err := r.save(ctx, next); err != nil {
		return false, err
	}
	r.savedAt = time.Now()
	return !l.short && !resumed, r.mark(ctx)
}

// isIdle goes by what comes with each timestamp, and so asks no shard. It only puts off a look: no snapshot moves by it.
func (r *running) isIdle(ctx context.Context) (bool, error) {
	if r.seen == nil || time.Since(r.lookedAt) >= idleLook {
		return false, nil
	}
	_, view, err := r.Catalog.Now(ctx)
	if err != nil {
		return false, err
	}
	now, found := view.TableByID(r.seen.ID)
	same := found && now.Generation == r.seen.Generation && now.LastLoad == r.seen.LastLoad
	return same && !r.Catalog.MayHaveCommits(now, r.looked.At), nil
}

// plan chooses the next snapshot. A draft has chosen it already.
func (r *running) plan(ctx context.Context) (l leg, err error) {
	draft := r.saved.Draft
	var moment past.Moment
	if draft != nil {
		moment = past.Moment{At: draft.To.At, Time: draft.To.Time}
	} else if moment, err = r.Catalog.Present(ctx); err != nil {
		return l, err
	}
	if err := r.run.Check(ctx); err != nil { // so no step has a change that followed a REVOKE
		return l, err
	}
	err = r.Catalog.ReadTasks(ctx, func(tx *kv.Tx) (err error) {
		l, err = r.nextLeg(tx, moment)
		return err
	})
	switch {
	case err != nil || l.end != "":
	case draft != nil && l.to.At == draft.To.At:
		l.to = draft.To
	case draft != nil:
		err = fault.New(fault.Internal, "the changefeed's unfinished step no longer ends where it did")
	case l.ignored: // which has no step
		l.to.Time = r.saved.Last.Time
	case l.short:
		l.to.Time, err = r.Catalog.TimeBefore(ctx, l.to.At+1, r.saved.Last.Time)
	default:
		l.to.Settled, err = r.Catalog.SettledAt(ctx, l.table.ID, l.to.At)
	}
	return l, err
}

// giveUp follows a step's failure. It lets go of the step's snapshot if that would fail again.
func (r *running) giveUp(ctx context.Context, l leg, failure error) error {
	next := r.saved
	if !fault.Is(failure, fault.BadInput) {
		return failure
	}
	if fault.From(failure).Stored { // which those who see the feed may not read
		const cause = "a row has a value that an export refuses, such as a zero date, or JSON's null in JSON Lines"
		if l.final { // so no later change can mend the row
			next.Failure = cause
			return r.save(ctx, next)
		} else if l.short {
			next.HeedsMigrations, next.Draft = true, nil
			return r.save(ctx, next)
		}
		failure = fault.New(fault.BadInput, "%s. The feed goes on once that row is changed or deleted. An EXPORT of the table in the same format says more", cause)
	}
	if next.Draft == nil {
		return failure
	}
	next.Draft = nil
	return cmp.Or(r.save(ctx, next), failure)
}
