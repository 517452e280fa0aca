package imports

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/loader"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
)

// A batch needs no record until a tick publishes it. Until then nobody else knows of it, and it ends with its gateway.
// So if it takes long, or meets anything unusual, it becomes a job. That keeps the ticket of its rows.

const (
	// readPatience bounds its listing and reading, and migrationPatience its wait for the table.
	readPatience, migrationPatience = 4 * time.Second, 3 * time.Second
	// After loadersPatience it tries no other loader. One that is alive answers long before loaderLimit, even if its
	// ticks fail. To give up on that sooner would only spoil a tick whenever the cluster is slow.
	loadersPatience, loaderLimit = 10 * time.Second, 40 * time.Second
)

// mayNeedNoRecord goes by the statement alone. A pattern may match a whole night, whose listing must not begin twice.
func (s *Service) mayNeedNoRecord(i Import, record catalog.Job, options plan.Options) bool {
	isPattern := func(url string) bool { return i.Sent == nil && strings.ContainsAny(url, "*?") }
	hasListing := options.Manifest || options.SkipLoaded || options.Dialect.Kind.IsLake() || slices.ContainsFunc(i.URLs, isPattern)
	keepsNoPlace := i.Lender.Turn != "" && !i.Lender.Queued
	if compat.Active() < 7 { // every job is refused
		return false
	}
	return record.MayJoinTick() && !i.Access.Detached && !hasListing && !keepsNoPlace && len(i.URLs) < readAheadFrom && s.prefersTick(i.Table, 0)
}

// tryUnrecorded returns the batch's job if a tick has published it. Otherwise it readies the record and the spec for Submit.
func (s *Service) tryUnrecorded(ctx context.Context, i Import, record *catalog.Job, spec *plan.Spec) (published *catalog.Job, _ error) {
	// An import outlives its connection.
	ctx, cancel := wait.Until(context.WithoutCancel(ctx), s.Life.Done())
	defer cancel()
	now, _, err := s.Catalog.Now(ctx)
	if err != nil || order.NumberAt(now) == 0 {
		return nil, err
	}
	if i.Lender.Turn == "" {
		record.Sent = order.NumberAt(now)
	}
	batch, release, err := s.readUnrecorded(ctx, i, *record, *spec, now)
	if spec.StagesAlone = errors.Is(err, errUnsuited); err != nil {
		return nil, nil //nolint:nilerr // the job will say what is wrong
	}
	defer release()
	answer, err := s.handOver(ctx, batch)
	spec.StagesAlone = answer.Outcome == loader.Alone
	return answer.Job, err
}

func (s *Service) readUnrecorded(
	ctx context.Context, i Import, record catalog.Job, spec plan.Spec, now mvcc.Timestamp,
) (batch loader.Batch, release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	if record, err = s.Complete(job.OnTable(record, i.Table), spec); err != nil {
		return batch, nil, err
	}
	record.Spec, record.Created = nil, time.Now()
	c := &importing{Pipeline: stage.New(s.Unrecorded(record)), service: s}
	c.Spec = spec
	c.Progress.Enter(job.PhasePlan)
	p, err := c.planAt(ctx, i.Table, now)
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
	if batch, err = c.readBatch(ctx, p, guard); err != nil {
		s.batches.Release(bytes)
		return batch, nil, err
	}
	batch.Member.Record, batch.Member.Place = &c.Job, i.Lender.Turn
	batch.Sender, batch.Patience = fmt.Sprint(s.Node, " ", i.Session), min(migrationPatience, cmp.Or(i.LockWait/2, migrationPatience))
	return batch, func() { s.batches.Release(bytes) }, nil
}

// handOver refuses a batch for which no loader has room, since a job would only wait longer, and cost more.
// After any other error nobody can say what has become of it.
func (s *Service) handOver(ctx context.Context, batch loader.Batch) (loader.Answer, error) {
	var tried []placement.NodeID
	for began := time.Now(); len(tried) < mostLoaders && time.Since(began) < loadersPatience && ctx.Err() == nil; {
		node := s.loader.NodeFor(batch.Table, tried)
		batch.Member.Token, batch.Insists = rand.Text(), len(tried) == mostLoaders-1
		waiting, cancel := context.WithTimeout(ctx, loaderLimit)
		answer, err := loader.Load.Call(waiting, s.Client, node.Addr, batch)
		if cancel(); err != nil {
			answer, err = s.withdraw(ctx, batch, node.ID)
		}
		switch {
		case answer.Outcome == loader.Full && batch.Insists:
			return answer, admission.ErrOverloaded
		case err != nil || answer.Outcome != loader.Failed && answer.Outcome != loader.Full:
			return answer, err
		}
		tried = append(tried, node.ID)
	}
	return loader.Answer{Outcome: loader.Queue}, nil
}

// withdraw fences a loader that has not answered.
func (s *Service) withdraw(ctx context.Context, batch loader.Batch, node placement.NodeID) (loader.Answer, error) {
	id, err := s.Catalog.LeaveLoader(ctx, batch.Table, node, batch.Member.Token)
	if id == 0 || err != nil {
		return loader.Answer{Outcome: loader.Failed}, err
	}
	job, err := s.Catalog.Job(ctx, id)
	if err != nil {
		return loader.Answer{}, fault.Undecided(err)
	}
	return loader.Answer{Outcome: loader.Published, Job: &job}, nil
}
