package events

import (
	"context"
	"fmt"
	"strings"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/data/timezone"
)

const (
	// latest is how long after its due time a run may still begin. That outlasts a takeover.
	latest = deadline.Promised
	// longestSleep lets an event follow a clock that has been set.
	longestSleep = time.Minute
	// These are the numbers that a client would get.
	codeUnavailable, codeInterrupted = 1297, 1317
	// longestError bounds a run's record.
	longestError = 1 << 10
)

// Kind is a standing.Kind.
type Kind struct {
	Catalog *catalog.Catalog
	// Execute runs a statement as the event's creator, to its end and that of its job. Its error has MySQL's number.
	Execute func(ctx context.Context, run *standing.Run, statement string) error
	// Finish does what a lost run has left under DecidedKey.
	Finish func(ctx context.Context, run *standing.Run) error
	// MayQuoteRows reports whether an error is only for those who may read the tables.
	MayQuoteRows func(*fault.Error) bool
}

// SpecOf decodes an event's definition, and the zone of its schedule.
func SpecOf(t tasks.Task) (spec Spec, zone *time.Location, err error) {
	if err := wire.UnmarshalStrict(t.Spec, &spec); err != nil {
		return spec, nil, err
	}
	zone, err = timezone.Load(t.Session.TimeZone)
	return spec, zone, err
}

// Clean has nothing to do.
func (Kind) Clean(context.Context, tasks.Task) error { return nil }

// event is one under one owner.
type event struct {
	Kind
	Spec
	run  *standing.Run
	zone *time.Location
	at   Position
}

// Run makes Kind a standing.Kind. Every error ends the epoch, so that a write whose outcome is unknown is settled.
func (k Kind) Run(ctx context.Context, run *standing.Run) (err error) {
	e := &event{Kind: k, run: run}
	if e.Spec, e.zone, err = SpecOf(run.Task); err == nil {
		err = e.follow(ctx)
	}
	if err != nil {
		return standing.Anew(err)
	}
	return nil
}

// settle sees to it that a lost run can have no further effect.
func (e *event) settle(ctx context.Context) error {
	var isDecided bool
	err := e.update(ctx, func(tx *kv.Tx, p *Position) {
		if isDecided = tx.Get(DecidedKey(e.run.Task), nil); p.Last.State == Running {
			p.put(tx, e.run.Task, p.Last.lost())
		}
	})
	if err != nil || !isDecided {
		return err
	}
	if err := e.Finish(ctx, e.run); err != nil {
		return fmt.Errorf("it cannot finish what its last run has begun: %w", err)
	}
	return e.update(ctx, func(tx *kv.Tx, _ *Position) { tx.Delete(DecidedKey(e.run.Task)) })
}

func (e *event) follow(ctx context.Context) error {
	err := e.settle(ctx)
	for err == nil && ctx.Err() == nil {
		e.run.Report(e.trouble())
		due, found := e.Schedule.Next(e.from(e.at), e.zone)
		if !found {
			return e.complete(ctx)
		}
		if e.run.CaughtUp(due); time.Now().Before(due) {
			wait.Sleep(ctx, min(time.Until(due), longestSleep))
		} else {
			err = e.takeDue(ctx)
		}
	}
	return err
}

// from is the earliest that the next due time can be. Those at which the event was disabled do not count, unless it has only one.
func (e *event) from(p Position) time.Time {
	from := p.Due.Add(time.Second)
	if e.Schedule.Since.After(from) {
		from = e.Schedule.Since
	}
	if e.Schedule.Recurs() && e.enabledAt().After(from) {
		from = e.enabledAt()
	}
	return from
}

func (e *event) enabledAt() time.Time { return e.run.Task.Resumed.Truncate(time.Second) }

// update is for a change that does nothing if it finds itself made. It waits for the metas, so that a run's outcome is not lost with them.
func (e *event) update(ctx context.Context, change func(*kv.Tx, *Position)) error {
	metasAreAway := func(err error) bool { return fault.Is(err, fault.Unavailable) }
	return wait.Backoff{First: time.Second, Longest: time.Second}.Retry(ctx, metasAreAway, func() error {
		return e.run.Update(ctx, func(tx *kv.Tx) error {
			e.at = ReadPosition(tx, e.run.Task)
			change(tx, &e.at)
			return nil
		})
	})
}

// trouble is what the event's status says of its last run.
func (e *event) trouble() error {
	last := e.at.Last
	if last.Error == nil {
		return nil
	}
	cause := last.Error.Message
	if e.MayQuoteRows(last.Error) {
		cause = fmt.Sprintf("error %d: see information_schema.event_runs", last.Error.Code)
	}
	return fmt.Errorf("its run of %s UTC %s: %s", last.Due.UTC().Format(time.DateTime), strings.Replace(string(last.State), string(Unknown), "has an unknown outcome", 1), cause)
}

// takeDue runs the latest due time if it may, and skips those before it.
func (e *event) takeDue(ctx context.Context) error {
	t := e.run.Task
	layout, _ := e.Catalog.Map()
	err := e.update(ctx, func(tx *kv.Tx, p *Position) {
		if p.Last.State == Running {
			return
		}
		now := time.Now()
		all := e.Schedule.Between(e.from(*p), now, e.zone, keptRuns)
		for i, due := range all {
			run := Run{Due: due, State: Skipped}
			switch {
			case due.Before(e.enabledAt()):
				run.Error = fault.New(fault.Unavailable, "the event was disabled").WithCode(codeUnavailable)
			case !due.After(p.Last.Ended):
				run.Error = fault.New(fault.Unavailable, "the last run had not ended").WithCode(codeUnavailable)
			case i < len(all)-1 || now.Sub(due) > latest:
				run.Error = fault.New(fault.Unavailable, "no node could run the event in time").WithCode(codeUnavailable)
			default:
				run.State, run.Started, run.Epoch, run.Node = Running, now, t.Epoch, layout.Nodes[t.Owner.Node].Name
			}
			p.add(tx, t, run)
		}
	})
	if err != nil || e.at.Last.State != Running {
		return err
	}
	if next, found := e.Schedule.Next(e.from(e.at), e.zone); found {
		e.run.CaughtUp(next)
	}
	return e.execute(ctx, e.at.Last)
}

func (e *event) execute(ctx context.Context, run Run) error {
	_, failure := goroutines.Try("running an event", func() (any, error) { return nil, e.Execute(ctx, e.run, e.Statement) })
	if run.State, run.Ended = Succeeded, time.Now(); failure != nil {
		cause := *fault.From(failure)
		run.Creator = e.run.Task.Creator
		cause.Message = strings.ToValidUTF8(cause.Message[:min(len(cause.Message), longestError)], "\uFFFD")
		if run.State, run.Error = Failed, &cause; cause.Code == fault.CodeUnknownOutcome {
			run.State = Unknown
		} else if ctx.Err() != nil {
			run.Error = fault.New(fault.Cancelled, "it was interrupted, since the event was changed or its node stopped").WithCode(codeInterrupted)
		} else if cause.Kind == fault.Fenced {
			run.Error = fault.New(fault.Unavailable, "its node was out of touch").WithCode(codeUnavailable)
		}
	}
	// The outcome is worth recording even if the event is to stop.
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(deadline.Poll, cancel) })()
	err := e.update(lasting, func(tx *kv.Tx, p *Position) {
		if p.Last.State == Running {
			p.put(tx, e.run.Task, run)
		}
		if run.State != Unknown {
			tx.Delete(DecidedKey(e.run.Task))
		}
	})
	if err == nil && run.Error != nil && (run.State == Unknown || fault.Is(run.Error, fault.Unavailable, fault.SourceDown)) { // another node may do better
		return e.trouble()
	}
	return err
}

// complete disables or drops an event that has no due time left.
func (e *event) complete(ctx context.Context) error {
	return e.update(ctx, func(tx *kv.Tx, p *Position) {
		switch t, _ := tasks.Get(tx, e.run.Task.ID); {
		case t.Stopping: // by this write, or by a statement that may have given it more
		case e.Preserve:
			tasks.SetPaused(tx, t, true, time.Now())
		default:
			noteCompleted(tx, t, *p)
			tasks.Drop(tx, t)
		}
	})
}
