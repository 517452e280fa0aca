package loader

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/bulk/job"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/cluster/placement"
)

const (
	// LongestWait is the one deadline of a batch that has no record, whatever delays it. A tick that has it aboard by then
	// may still end. A job waits for as long as it is not stalled.
	LongestWait = deadline.Stall
	// mostRoutings ends the tries of a batch whose keys many others want too. As a job it has its turn for them.
	mostRoutings = 64
	// After mostLoaders a batch rests, and begins again with the first. More would only tick beside each other.
	mostLoaders = 3
)

// Deliver takes a batch from loader to loader, until it is Published, or must go Alone or Queue for a reason of its own.
// One that is late is refused, since as a job it would only wait longer, and cost more.
// It has changed nothing after any error but one with an unknown outcome. A job's record tells.
func (s *Service) Deliver(ctx context.Context, in *Input) (Answer, error) {
	var failed []placement.NodeID
	var failure *fault.Error
	for tries := 1; !in.isLate() && ctx.Err() == nil; tries++ {
		node := s.nodeFor(in.Table, failed)
		answer, err := s.send(ctx, in, node)
		if err != nil && (ctx.Err() == nil || !in.isJob()) {
			answer, err = s.withdraw(ctx, in, node.ID)
		}
		switch {
		case err != nil:
			return answer, err
		case answer.Outcome == full:
			return Answer{}, admission.ErrOverloaded
		case answer.Outcome == moved:
			s.successions.note(in.Table, node.ID, answer.Successor)
		case answer.Outcome == unlucky:
			failed, failure = append(failed, node.ID), answer.Failure
			if failure != nil && failure.Kind == fault.TooOld { // the snapshot of its lookup has gone
				in.routing = nil
			}
		default:
			return answer, nil
		}
		if len(failed) == mostLoaders {
			failed = nil
		}
		if tries%mostLoaders == 0 {
			wait.Sleep(ctx, job.ReportEvery)
		}
		for s.InOutage() && !in.isLate() && wait.Sleep(ctx, job.ReportEvery) {
		}
	}
	if ctx.Err() != nil {
		return Answer{}, context.Cause(ctx)
	} else if failure == nil {
		return Answer{}, admission.ErrOverloaded
	}
	return Answer{}, fault.New(fault.Unavailable, "the batch could not be loaded in %s, and has changed nothing: %s", LongestWait, failure.Message)
}

// send routes a batch and hands it to a loader, as often as that finds it out of date.
// After an error it may have been published under its Member's Token, or may yet be.
func (s *Service) send(ctx context.Context, in *Input, to placement.Node) (Answer, error) {
	for {
		if in.routing == nil && in.failure == nil {
			s.Route(ctx, in)
		}
		if failure := in.failure; failure != nil {
			in.failure = nil
			return in.answerTo(failure), nil
		}
		answer, err := s.sendOnce(ctx, in, to)
		if in.wasExpected.Store(true); answer.HadStoredKey {
			s.repeaters.note(in.Table)
		}
		if err != nil || answer.Outcome != stale && answer.Outcome != outdated {
			return answer, err
		}
		in.routing, in.wasOutdated = nil, in.wasOutdated || answer.Outcome == outdated
		if in.routings++; in.routings >= mostRoutings {
			return Answer{Outcome: Alone}, nil
		}
	}
}

// sendOnce encloses only a few entries. Others stay here until their tick, so that a backlog costs its loader nothing.
func (s *Service) sendOnce(ctx context.Context, in *Input, to placement.Node) (Answer, error) {
	entries, relays := &in.routing.routed, s.relaysOf(in.Table, in.Shards, to.ID)
	isFew := entries.Size <= enclosedBytes || len(relays) == 1 && entries.Size <= enclosedBytesWithoutRelays
	isEnclosed, began := isFew && !testhook.On("always-relay"), time.Now()
	if !isEnclosed {
		defer s.depot.offer(entries)()
		if len(relays) > 1 {
			s.depositAll(ctx, entries, relays)
		}
	}
	in.Member.Token, in.Member.Since = rand.Text(), entries.Read.At.Revision()
	b := in.batch()
	if b.Insists = s.successions.of(in.Table, to.ID) != 0; isEnclosed {
		b.Enclosed = entries.parcelFor(everyShard(in.Shards))
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	new(goroutines.Group).Go(func() error {
		defer giveUp()
		s.whileAtWork(ctx, &b, to.ID)
		return nil
	})
	defer in.logWait(began, time.Now())
	return loadCall.Call(ctx, s.Client, to.Addr, b)
}

// whileAtWork returns once a loader is stuck: it has begun no tick and ended none for longer than one can take, or it
// has long owed a late batch its answer. To leave one that is only slow would spoil its ticks.
func (s *Service) whileAtWork(ctx context.Context, b *batch, loader placement.NodeID) {
	const looks = 8
	patience := max(s.tickLimit(), b.Patience) * 4 / 3
	var ticks []uint64
	for began, movedAt := time.Now(), time.Now(); wait.Sleep(ctx, patience/looks); {
		var present []uint64
		for _, job := range s.Catalog.Claimed() {
			if job.Kind == fence.Tick && job.Table == b.Table && job.Coordinator == loader {
				present = append(present, job.ID)
			}
		}
		if !slices.Equal(present, ticks) {
			ticks, movedAt = present, time.Now()
		}
		if time.Since(movedAt) >= patience || b.isLateAfter(time.Since(began)-patience) {
			return
		}
	}
}

// withdraw fences a loader that has not answered.
func (s *Service) withdraw(ctx context.Context, in *Input, node placement.NodeID) (Answer, error) {
	testhook.Wait(ctx, "before-withdraw")
	id, err := s.Catalog.LeaveLoader(ctx, in.Table, node, in.Member)
	if in.isJob() { // whose publication needs no fence. After an error those ticks end with their loader's lease.
		id, err = 0, nil
	}
	if id == 0 || err != nil {
		return unluckyFor(fault.New(fault.Unavailable, "its loader did not answer")), err
	}
	job, err := s.Catalog.Job(ctx, id)
	if err != nil {
		return Answer{}, fault.Undecided(err)
	}
	return Answer{Outcome: Published, Job: &job}, nil
}

// unluckyFor passes on only a cause that cannot quote stored data.
func unluckyFor(cause error) Answer {
	failure := fault.From(cause)
	if failure.Kind != fault.Unavailable {
		failure = fault.New(failure.Kind, "its ticks have failed with the cause '%s'", failure.Kind)
	}
	return Answer{Outcome: unlucky, Failure: failure}
}
