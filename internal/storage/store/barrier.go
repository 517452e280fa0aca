package store

import (
	"context"
	"sync"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/store/remote"
)

// barriers remembers how far this node's replicas are known to have caught up, so that
// a read of keys which nobody has written since need not ask a majority again.
type barriers struct {
	mu  sync.Mutex
	era string
	// heard is the highest timestamp that a reader has shown. A barrier that begins now comes after it was given out.
	heard  mvcc.Timestamp
	shards map[int]*caughtUp
}

type caughtUp struct {
	incarnation replica.Incarnation
	// since is what had been heard when its last barrier began.
	since mvcc.Timestamp
	// ledSince is the same for the last that began in tenure.
	tenure   replica.Tenure
	ledSince mvcc.Timestamp
	// missed is the last change for which GetHere had to decline, and warming is set while it has a barrier running.
	missed  mvcc.Timestamp
	warming bool
}

// need is what a reader asks of a replica, as remote.Key has it. If lastChange is 0, that is all confirmed writes.
type need struct{ at, lastChange, lastLead mvcc.Timestamp }

func needOf(key remote.Key) need { return need{key.Snapshot.At, key.LastChange, key.LastLead} }

// standing is what a replica says of itself.
type standing struct {
	incarnation replica.Incarnation
	tenure      replica.Tenure
	settled     bool
}

// check reports whether a replica is known to meet a need. If not, pass records a barrier that began after the call.
func (b *barriers) check(era string, id int, is standing, n need) (met bool, pass func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shards == nil || b.era != era {
		b.era, b.heard, b.shards = era, 0, map[int]*caughtUp{}
	}
	known := b.shards[id]
	if known == nil || known.incarnation != is.incarnation {
		known = &caughtUp{incarnation: is.incarnation}
		b.shards[id] = known
	}
	b.heard = max(b.heard, n.at)
	unrivalled := n.lastLead != 0 && known.ledSince >= min(n.lastLead, n.at)
	if known.since >= n.lastChange || is.settled && is.tenure == known.tenure && unrivalled {
		return true, nil
	}
	heard := b.heard
	return false, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		known.since, known.tenure, known.ledSince = max(known.since, heard), is.tenure, heard
	}
}

// startWarming reports whether a barrier is worth running for later reads, as it is once two have missed one change.
func (b *barriers) startWarming(id int, n need) (done func(), ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	known := b.shards[id]
	if known == nil || known.warming {
		return nil, false
	}
	known.warming, known.missed = known.missed == n.lastChange, n.lastChange
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		known.warming = false
	}, known.warming
}

// meets is check for this node's replica. pass is nil if that is unfit, or the reader needs all confirmed writes.
func (s *Store) meets(id int, n need) (met bool, pass func()) {
	if n.lastChange == 0 {
		return false, nil
	}
	incarnation, fit := s.host.Incarnation(id)
	if !fit {
		return false, nil
	}
	is := standing{incarnation: incarnation}
	is.tenure, is.settled = s.host.Tenure(id)
	return s.barriers.check(s.catalog.Era(), id, is, n)
}

// catchUp returns once this node's replicas have applied all that was committed before the call.
func (s *Store) catchUp(ctx context.Context, shards []int) error {
	return s.catchUpFor(ctx, shards, func(int) need { return need{} })
}

// catchUpFor returns once this node's replica of each shard meets the need at that position.
func (s *Store) catchUpFor(ctx context.Context, shards []int, needAt func(position int) need) error {
	behind := map[int]func(){}
	for i, id := range shards {
		if _, listed := behind[id]; listed {
			continue
		} else if met, pass := s.meets(id, needAt(i)); !met {
			behind[id] = pass
		}
	}
	barrier := func(ctx context.Context, id int) error {
		err := s.host.ReadBarrier(ctx, id)
		if err == nil && behind[id] != nil {
			behind[id]()
		}
		return err
	}
	if len(behind) <= 1 {
		for id := range behind {
			return barrier(ctx, id)
		}
		return nil
	}
	barriers, ctx := goroutines.NewGroup(ctx)
	for id := range behind {
		barriers.Go(func() error { return barrier(ctx, id) })
	}
	return barriers.Wait()
}

// GetHere implements remote.Local.
func (s *Store) GetHere(ctx context.Context, key remote.Key) (item remote.Item, ok bool) {
	s.noteStatement(codec.IndexOf(key.Key)) // even if another answers: a node that leads nothing still has clients
	id, n := codec.ShardOf(key.Key), needOf(key)
	met, pass := s.meets(id, n)
	if !met && pass == nil || !s.enter() {
		return item, false
	}
	defer s.users.Done()
	if met {
		values, err := s.machine.GetSome(ctx, key.Snapshot, key.Fields, [][]byte{key.Key})
		if err != nil { // the usual route waits for a lock, and reports a failure
			return item, false
		}
		return remote.Item{Value: values[0], Found: values[0] != nil}, admitRow(ctx, values[0]) == nil
	}
	if done, ok := s.barriers.startWarming(id, n); ok {
		s.users.Go(func() {
			defer done()
			if s.host.ReadBarrier(s.life, id) == nil {
				pass()
			}
		})
	}
	return item, false
}
