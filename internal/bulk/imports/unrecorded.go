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
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A batch needs no record until a tick publishes it. Until then nobody else knows of it, and it ends with its gateway.
// If it meets anything unusual it becomes a job, which keeps the ticket of its rows. So does one that is late, so that it
// can be seen and cancelled. But a job costs many times as much, and on a busy table batches are late together.
// There they go on waiting, and are refused once the loader is full or the table has a backlog of jobs.

const (
	// readPatience bounds its listing and reading, unless the table is busy.
	readPatience = 4 * time.Second
	// longestWait does so then, and also bounds its wait for a migration, and for a loader whose ticks succeed.
	longestWait = 30 * time.Second
	// A loader that is alive answers before loaderLimit, even if its ticks fail. To give up on that sooner would only
	// spoil a tick whenever the cluster is slow.
	loaderLimit = 2*longestWait + 10*time.Second
	// mostJobs is the backlog of a table's imports from which no batch adds to it, and mostLateJobs none that is only late.
	mostJobs, mostLateJobs = 2 * order.Backlog, order.Backlog / 2
)

var errLate = errors.New("the batch is late")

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
	if s.loader.WasFull(i.Table.ID) {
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
		record.Sent = cmp.Or(record.Sent, order.NumberAt(now))
	}
	batch, release, err := s.readUnrecorded(ctx, i, *record, spec, first)
	switch spec.StagesAlone = errors.Is(err, errUnsuited); {
	case errors.Is(err, admission.ErrOverloaded):
		return nil, err
	case errors.Is(err, errLate):
		return nil, s.checkBacklog(i.Table.ID, mostLateJobs)
	case err != nil:
		return nil, nil //nolint:nilerr // the job will say what is wrong
	}
	defer release()
	answer, err := s.handOver(ctx, batch)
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

// watchReading ends the reading of a batch that is late, or that its loader would have no room for.
func (s *Service) watchReading(ctx context.Context, table schema.TableID, batch *loader.Input, end context.CancelCauseFunc) {
	isBusy := func() bool { return len(s.Catalog.TickingNodes(table)) > 0 }
	began := time.Now()
	asking, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	if isBusy() && s.loader.IsFull(asking, table, batch) {
		end(admission.ErrOverloaded)
	}
	<-asking.Done()
	for isBusy() && time.Since(began) < longestWait && wait.Sleep(ctx, time.Second) {
	}
	end(errLate)
}

func (s *Service) readUnrecorded(
	ctx context.Context, i Import, record catalog.Job, spec *plan.Spec, first *txn.Txn,
) (batch *loader.Input, release func(), err error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	batch = new(loader.Input)
	go s.watchReading(ctx, i.Table.ID, batch, end)
	defer func() {
		if err != nil && !errors.Is(err, errUnsuited) {
			err = cmp.Or(context.Cause(ctx), err)
		}
	}()
	if record, err = s.Complete(job.OnTable(record, i.Table), *spec); err != nil {
		return batch, nil, err
	}
	record.Spec, record.Created = nil, time.Now()
	c := &importing{Pipeline: stage.New(s.Unrecorded(record)), service: s}
	c.Spec = *spec
	defer func() { spec.Sent = c.Spec.Sent }() // a job reads the files that were listed
	c.Progress.Enter(job.PhasePlan)
	p, err := c.planAt(ctx, i.Table, first.ReadAt())
	if err != nil {
		return batch, nil, err
	} else if !s.fitsTick(p) {
		return batch, nil, errUnsuited
	}
	bytes := s.memoryFor(p)
	if err := s.batches.Acquire(ctx, bytes); err != nil {
		return batch, nil, err
	}
	guard := c.newGuard(p)
	guard.startOpening(ctx)
	batch.SentAt, batch.First = record.Created, first
	batch.Member.Record, batch.Member.Place = &c.Job, i.Lender.Turn
	batch.Sender, batch.Patience = fmt.Sprint(s.Node, " ", i.Session), min(longestWait, cmp.Or(i.LockWait/2, longestWait))
	if batch.Ticket, err = s.Catalog.TicketOf(ctx, batch.Member); err == nil {
		err = c.readBatch(ctx, p, guard, batch)
	}
	if err != nil {
		s.batches.Release(bytes)
		return nil, nil, err
	}
	buffers := min(readerBytes, bytes) // are free again while it waits for its tick
	s.batches.Release(buffers)
	return batch, func() { s.batches.Release(bytes - buffers) }, nil
}

// handOver refuses a batch for which the loader has no room, since a job would only wait longer, and cost more.
// After any other error nobody can say what has become of it.
func (s *Service) handOver(ctx context.Context, batch *loader.Input) (loader.Answer, error) {
	var tried []placement.NodeID
	for began := time.Now(); time.Since(began) < longestWait && ctx.Err() == nil; {
		node := s.loader.NodeFor(batch.Table, tried)
		waiting, cancel := context.WithTimeout(ctx, loaderLimit)
		answer, err := s.loader.Send(waiting, batch, node)
		if cancel(); err != nil {
			answer, err = s.withdraw(ctx, batch, node.ID)
		}
		switch {
		case answer.Outcome == loader.Full:
			return answer, admission.ErrOverloaded
		case err != nil || answer.Outcome != loader.Failed:
			return answer, err
		}
		if tried = append(tried, node.ID); len(tried) == mostLoaders {
			tried = nil
			wait.Sleep(ctx, job.ReportEvery)
		}
	}
	return loader.Answer{Outcome: loader.Queue}, s.checkBacklog(batch.Table, mostLateJobs)
}

// withdraw fences a loader that has not answered.
func (s *Service) withdraw(ctx context.Context, batch *loader.Input, node placement.NodeID) (loader.Answer, error) {
	testhook.Wait(ctx, "before-withdraw")
	id, err := s.Catalog.LeaveLoader(ctx, batch.Table, node, batch.Member)
	if id == 0 || err != nil {
		return loader.Answer{Outcome: loader.Failed}, err
	}
	job, err := s.Catalog.Job(ctx, id)
	if err != nil {
		return loader.Answer{}, fault.Undecided(err)
	}
	return loader.Answer{Outcome: loader.Published, Job: &job}, nil
}
