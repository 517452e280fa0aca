package store

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"bulkhead/internal/fault"
	"bulkhead/internal/mvcc"
	"bulkhead/internal/shard"
	"bulkhead/internal/store/remote"
)

const (
	// grace is how long a lock is left to its owner before the primary is asked.
	grace = 25 * time.Millisecond
	// abandoned is how long a primary hears nothing from a transaction that
	// others wait for before it rolls it back. Too short a time costs retries,
	// never a right answer: the first decision in the primary's log stands.
	abandoned = 6 * remote.KeepAlive
)

// waiter is a read or a command that may be blocked.
type waiter struct {
	shard int
	// writer is the start of the transaction, if it holds locks or is taking them.
	writer mvcc.Timestamp
}

// unblocked repeats try, and between tries settles what it was blocked on.
func (s *Store) unblocked(ctx context.Context, w waiter, try func() error) error {
	for {
		err := try()
		blocked, ok := errors.AsType[*shard.Blocked](err)
		switch {
		case !ok:
			return err
		case blocked.Load != nil:
			err = s.awaitLoad(ctx, w.shard, blocked)
		default:
			err = s.awaitLocks(ctx, w, blocked.Holders)
		}
		if err != nil {
			return err
		}
	}
}

// awaitLocks returns once the holders have no locks on this replica. A writer
// waits only for younger transactions, and gives way to older ones, so waits
// cannot form a circle.
func (s *Store) awaitLocks(ctx context.Context, w waiter, holders []shard.Holder) error {
	ask := time.Now().Add(grace)
	for _, h := range holders {
		for pause := grace; !released(ctx, h, ask); ask, pause = time.Now().Add(pause), min(2*pause, 10*grace) {
			outcome, err := s.remote.Status(ctx, remote.Inquiry{Txn: h.Txn})
			switch {
			case err != nil:
				return err
			case outcome.Decided:
				resolve := shard.Command{Resolve: &shard.Resolve{Start: h.Start, Commit: outcome.Commit}}
				if err := s.proposeAndCatchUp(ctx, remote.Proposal{Shard: w.shard, Command: resolve}); err != nil {
					return err
				}
			case w.writer > h.Start:
				return fault.New(fault.Conflict, "an older transaction is committing the same key")
			}
		}
	}
	return nil
}

func released(ctx context.Context, h shard.Holder, until time.Time) bool {
	select {
	case <-h.Released:
		return true
	default:
	}
	select {
	case <-h.Released:
		return true
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
	return false
}

// proposeAndCatchUp returns once this replica has applied the command, wherever the leader is.
func (s *Store) proposeAndCatchUp(ctx context.Context, p remote.Proposal) error {
	if _, err := s.remote.Propose(ctx, p); err != nil {
		return err
	}
	return s.host.ReadBarrier(ctx, p.Shard)
}

// status answers for a transaction's primary.
func (s *Store) status(ctx context.Context, q remote.Inquiry) (shard.Outcome, error) {
	id := q.Txn.Primary
	if q.Own {
		s.silences.reset(q.Txn.Start)
	}
	if err := s.host.ReadBarrier(ctx, id); err != nil {
		return shard.Outcome{}, err
	}
	if !s.host.Leads(id) { // only the leader hears the keep-alives
		return shard.Outcome{}, fault.New(fault.NotLeader, "this node doesn't lead shard %d", id)
	}
	outcome, err := s.machine.Outcome(id, q.Txn.Start)
	if err != nil || outcome.Decided || s.silences.length(q.Txn.Start) < abandoned {
		return outcome, err
	}
	rollBack := shard.Command{Decide: &shard.Decide{Start: q.Txn.Start}}
	result, err := s.propose(ctx, remote.Proposal{Shard: id, Command: rollBack})
	return result.Outcome, err
}

// sweep resolves old locks, whether or not anybody has met them.
func (s *Store) sweep(ctx context.Context, req remote.Sweep) (none struct{}, err error) {
	if err := s.catchUp(ctx, req.Shards); err != nil {
		return none, err
	}
	for _, id := range req.Shards {
		holders, err := s.machine.Holders(id, req.Before)
		if err == nil {
			err = s.awaitLocks(ctx, waiter{shard: id}, holders)
		}
		if err != nil {
			return none, err
		}
	}
	return none, nil
}

// silences times the undecided transactions that this node has been asked about.
type silences struct {
	mu    sync.Mutex
	since map[mvcc.Timestamp]time.Time
}

func (s *silences) reset(start mvcc.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.since, start)
}

func (s *silences) length(start mvcc.Timestamp) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	since, known := s.since[start]
	if known {
		return time.Since(since)
	}
	if s.since == nil {
		s.since = map[mvcc.Timestamp]time.Time{}
	}
	s.since[start] = time.Now()
	return 0
}

// forgetOld drops transactions that nobody can still be waiting for.
func (s *silences) forgetOld() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.since, func(_ mvcc.Timestamp, since time.Time) bool { return time.Since(since) > 100*abandoned })
}
