package imports

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A batch needs no record until a tick publishes it. Until then only its gateway knows of it, and it ends with that.
// It becomes a job, which keeps the ticket of its rows, only for a reason of its own: a bad row, a rival, its size, a
// migration or a slow source. A job costs many times as much, and on a busy cluster batches are late together.
// So one that anything else delays waits until its deadline, and is then refused.

const (
	// A batch whose source takes longer than sourcePatience for a step becomes a job, which can be seen and cancelled.
	// On a busy table the node is the likelier cause, so it has busyPatience.
	sourcePatience, busyPatience = 4 * time.Second, loader.LongestWait / 3
	// migrationPatience bounds its wait for a migration.
	migrationPatience = loader.LongestWait / 2
	// mostJobs is the backlog of a table's imports from which no batch adds to it, and mostSlowJobs none whose source is slow.
	mostJobs, mostSlowJobs = 2 * order.Backlog, order.Backlog / 2
)

var errSlowSource = errors.New("the batch's source is slow")

// mayNeedNoRecord goes by the statement alone. A pattern may match a whole night, whose listing must not begin twice.
func (s *Service) mayNeedNoRecord(i Import, record catalog.Job, options plan.Options) bool {
	isPattern := func(url string) bool { return i.Sent == nil && strings.ContainsAny(url, "*?") }
	hasListing := options.Manifest || options.SkipLoaded || options.Dialect.Kind.IsLake() || slices.ContainsFunc(i.URLs, isPattern)
	keepsNoPlace := i.Lender.Turn != "" && !i.Lender.Queued
	if compat.Active() < 8 { // every job is refused
		return false
	}
	return record.MayJoinTick() && !i.Access.Detached && !hasListing && !keepsNoPlace && len(i.URLs) < readAheadFrom &&
		s.prefersTickIn(i.Table, 0, i.Piped.InCompany)
}

// tryUnrecorded returns the batch's job if a tick has published it. Otherwise it readies the record and the spec for Submit.
func (s *Service) tryUnrecorded(ctx context.Context, i Import, record *catalog.Job, spec *plan.Spec) (published *catalog.Job, _ error) {
	if s.isFull(i.Table) {
		return nil, admission.ErrOverloaded
	}
	// An import outlives its connection.
	ctx, cancel := wait.Until(context.WithoutCancel(ctx), s.Life.Done())
	defer cancel()
	first, err := s.Txns.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer first.Rollback()
	now := first.ReadAt()
	if order.NumberAt(now) == 0 {
		return nil, nil
	}
	if i.Lender.Turn == "" {
		if arrival := catalog.ArrivalIn(ctx); record.Sent == 0 {
			record.Sent, record.SentAt = cmp.Or(arrival.NumberIfLate(time.Now()), order.NumberAt(now)), arrival.At
		}
		i.pending.Number(record.Sent)
	}
	batch, err := s.readUnrecorded(ctx, i, *record, spec, first)
	switch spec.StagesAlone = errors.Is(err, errUnsuited); {
	case errors.Is(err, admission.ErrOverloaded):
		return nil, err
	case errors.Is(err, errSlowSource), fault.Is(err, fault.Unavailable):
		return nil, s.checkBacklog(i.Table.ID, mostSlowJobs)
	case err != nil:
		return nil, nil //nolint:nilerr // the job will say what is wrong
	}
	defer batch.Memory.Release()
	answer, err := s.loader.Deliver(ctx, batch)
	if spec.StagesAlone = answer.Outcome == loader.Alone; err == nil && answer.Job == nil {
		err = s.checkBacklog(i.Table.ID, mostJobs)
	}
	return answer.Job, err
}

func (s *Service) checkBacklog(table schema.TableID, most int) error {
	if s.Catalog.UnfinishedImports(table) >= most {
		return admission.ErrOverloaded
	}
	return nil
}

func (s *Service) isTicking(table schema.TableID) bool { return len(s.Catalog.TickingNodes(table)) > 0 }

// fromSource takes a step that waits only for a batch's source. A job waits for as long as that takes.
func fromSource[T any](ctx context.Context, c *importing, step func(context.Context) (T, error)) (T, error) {
	if c.Job.ID != 0 {
		return step(ctx)
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	table := c.Job.Table
	new(goroutines.Group).Go(func() error {
		for began, pause := time.Now(), sourcePatience; wait.Sleep(ctx, pause); pause = time.Second {
			if !c.service.isTicking(table) || time.Since(began) >= busyPatience {
				end(errSlowSource)
			}
		}
		return nil
	})
	result, err := step(ctx)
	if err != nil && !errors.Is(err, errUnsuited) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return result, err
}

func (s *Service) readUnrecorded(
	ctx context.Context, i Import, record catalog.Job, spec *plan.Spec, first *txn.Txn,
) (_ *loader.Input, err error) {
	batch := &loader.Input{SentAt: time.Now(), First: first}
	ctx, cancel := batch.Bound(ctx)
	defer cancel()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	if s.isTicking(i.Table.ID) {
		new(goroutines.Group).Go(func() error {
			if s.loader.IsFull(ctx, i.Table.ID, batch) {
				end(admission.ErrOverloaded)
			}
			return nil
		})
	}
	defer func() {
		if err != nil && !errors.Is(err, errUnsuited) {
			err = cmp.Or(context.Cause(ctx), err)
		}
	}()
	if record, err = s.Complete(job.OnTable(record, i.Table), *spec); err != nil {
		return nil, err
	}
	record.Spec, record.Created = nil, batch.SentAt
	c := &importing{Pipeline: stage.New(s.Unrecorded(record)), service: s}
	c.Spec = *spec
	defer func() { spec.Sent = c.Spec.Sent }() // a job reads the files that were listed
	c.Progress.Enter(job.PhasePlan)
	p, err := fromSource(ctx, c, func(ctx context.Context) (*plan.Plan, error) { return c.planAt(ctx, i.Table, first.ReadAt()) })
	if err != nil {
		return nil, err
	} else if !s.fitsTick(p) {
		return nil, errUnsuited
	}
	if batch.Memory, err = s.unrecorded.Reserve(ctx, weightOf(p)); err != nil {
		return nil, err
	}
	guard := c.newGuard(p)
	guard.startOpening(ctx)
	batch.Member.Record, batch.Member.Place = &c.Job, i.Lender.Turn
	batch.Sender, batch.Patience = fmt.Sprint(s.Node, " ", i.Session), min(migrationPatience, cmp.Or(i.LockWait/2, migrationPatience))
	if batch.Ticket, err = s.Catalog.TicketOf(ctx, batch.Member); err == nil {
		err = c.readBatch(ctx, p, guard, batch)
	}
	if err != nil {
		batch.Memory.Release()
		return nil, err
	}
	return batch, nil
}
