package store

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
	"bulkhead/internal/storage/store/resolver"
)

// abandoned is how long a primary hears nothing from a transaction whose
// locks are waited for before it rolls it back. Too short a time costs retries,
// never a right answer: the first decision in the primary's log stands.
const abandoned = 6 * remote.KeepAlive

func (s *Store) replica(id int) resolver.Replica {
	return resolver.Replica{Shard: id, Machine: s.machine, Peers: peers{s.remote, s}}
}

// peers implements resolver.Peers.
type peers struct {
	*remote.Client
	store *Store
}

func (p peers) ReadBarrier(ctx context.Context, id int) error {
	return p.store.host.ReadBarrier(ctx, id)
}

// inquiriesApart is the least time between two that a node makes for the readers behind one transaction's locks. A hot
// row has hundreds of those when its commit is slow, and their questions would make that slower.
const inquiriesApart = 100 * time.Millisecond

// sharedInquiry has its answer once done is closed.
type sharedInquiry struct {
	done    chan struct{}
	outcome shard.Outcome
	err     error
}

func (p peers) Status(ctx context.Context, q remote.Inquiry) (shard.Outcome, error) {
	if !q.ForReader {
		return p.Client.Status(ctx, q)
	}
	s := p.store
	known, isAsked := s.inquiries.LoadOrStore(q.Txn.Start, &sharedInquiry{done: make(chan struct{})})
	shared := known.(*sharedInquiry)
	if !isAsked {
		goroutines.Go(func() {
			shared.outcome, shared.err = p.Client.Status(s.life, q)
			if s.life.Err() != nil {
				shared.err = fault.New(fault.Unavailable, "the node is shutting down")
			}
			close(shared.done)
			if shared.err == nil {
				wait.Sleep(s.life, inquiriesApart)
			}
			s.inquiries.Delete(q.Txn.Start)
		})
	}
	select {
	case <-shared.done:
		return shared.outcome, shared.err
	case <-ctx.Done():
		return shard.Outcome{}, ctx.Err()
	}
}

func (p peers) LoadOutcome(ctx context.Context, load shard.LoadID) (shard.End, error) {
	return p.store.outcome(ctx, load)
}

func (peers) Await(ctx context.Context, done <-chan struct{}, limit time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(limit):
	case <-ctx.Done():
	}
	return false
}

// status answers for a transaction's primary.
func (s *Store) status(ctx context.Context, q remote.Inquiry) (shard.Outcome, error) {
	id := q.Txn.Primary
	if q.Own {
		s.idleTimes.reset(q.Txn.Start)
	}
	if err := s.host.ReadBarrier(ctx, id); err != nil {
		return shard.Outcome{}, err
	}
	if !s.host.Leads(id) { // only the leader hears the keep-alives
		return shard.Outcome{}, fault.New(fault.NotLeader, "this node doesn't lead shard %d", id)
	}
	outcome, err := s.machine.Outcome(id, q.Txn.Start)
	if err != nil || outcome.Decided || s.idleTimes.length(q.Txn.Start) < abandoned || q.Patient {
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
		if err := s.replica(id).Sweep(ctx, req.Before); err != nil {
			return none, err
		}
	}
	return none, nil
}

// lingerCheck is how often a shard's leader looks for locks that are still there.
const lingerCheck = 2 * remote.KeepAlive

// resolveLingering asks about all lasting locks of the shards that this node leads, side by side. A primary times
// a silence from the first question, so a scan that met a lost node's commits in turn would wait for each anew.
func (s *Store) resolveLingering() {
	type shardOwner struct {
		shard int
		start mvcc.Timestamp
	}
	var waits sync.WaitGroup
	defer waits.Wait()
	var awaited sync.Map
	for before := map[shardOwner]bool{}; wait.Sleep(s.life, lingerCheck); {
		present := map[shardOwner]bool{}
		for _, id := range s.host.Shards() {
			if !s.host.Leads(id) {
				continue
			}
			owners, _ := s.machine.LockOwners(id, math.MaxUint64) // a dropped shard has none
			for _, owner := range owners {
				key := shardOwner{id, owner.Start}
				if present[key] = true; !before[key] {
					continue
				} else if _, is := awaited.LoadOrStore(key, true); !is {
					waits.Go(func() {
						defer awaited.Delete(key)
						_ = s.replica(id).Inquire(s.life, owner) // the next look tries again
					})
				}
			}
		}
		before = present
	}
}

// idleTimes times the undecided transactions that this node has been asked about.
type idleTimes struct {
	mu    sync.Mutex
	since map[mvcc.Timestamp]time.Time
}

func (s *idleTimes) reset(start mvcc.Timestamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.since, start)
}

func (s *idleTimes) length(start mvcc.Timestamp) time.Duration {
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
func (s *idleTimes) forgetOld() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.since, func(_ mvcc.Timestamp, since time.Time) bool { return time.Since(since) > 100*abandoned })
}
