package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// ErrAbandoned ends a commit which has stalled.
var ErrAbandoned = fault.New(fault.Conflict, "the transaction was rolled back because it seemed abandoned").Because(fault.Abandoned)

var errOverwritten = fault.New(fault.Conflict, "another transaction or an import wrote the same key first").Because(fault.Overwritten)

func tooOld(at, safe mvcc.Timestamp) error {
	return fault.New(fault.TooOld, "the snapshot (revision %d) is older than the oldest that is kept (revision %d)", at.Revision(), safe.Revision())
}

// prewrite locks the keys if none has a version that the transaction could not
// see, is locked by another, or belongs to a prepared load.
func (c *change) prewrite(p *Prewrite) (_ Result, err error) {
	s := c.state
	if p.Txn.Start < s.header.Safe {
		return Result{Err: tooOld(p.Txn.Start, s.header.Safe)}, nil
	}
	if p.Txn.Primary == s.id {
		if outcome, err := c.outcome(p.Txn.Start); err != nil || outcome.Decided {
			return Result{Err: ErrAbandoned}, err
		}
	}
	iter, err := c.data()
	if err != nil {
		return Result{}, err
	}
	iter.ShowRetired()
	staged := c.m.newStaged(s.id)
	defer func() { err = errors.Join(err, iter.Close(), staged.close()) }()

	set := &lockSet{Txn: p.Txn, Entry: c.index}
	var inTheWay []lock
	for _, m := range p.Mutations {
		if l, locked := s.locks.byKey.Get(lock{key: m.Key}); locked {
			if l.owner.txn.Start != p.Txn.Start {
				inTheWay = append(inTheWay, l)
			}
			continue
		}
		table := codec.TableOf(m.Key)
		snapshot := mvcc.Snapshot{At: max(p.Txn.Start, p.ReadAt), LastLoad: p.LastLoad[table]}
		if refusal := s.safe.checkAge(table, snapshot.At); refusal != nil {
			return Result{Err: refusal}, nil
		}
		if blocked := s.header.unlinkedExcept(table, snapshot, guardsItsKeys); blocked != nil {
			return Result{Err: blocked}, nil
		}
		newest, live, err := newestVersion(iter, m.Key, snapshot)
		if err != nil {
			return Result{}, err
		}
		if newest != 0 && !snapshot.Sees(newest) {
			return Result{Err: errOverwritten}, nil
		}
		if p.Follows != nil && newest != p.Follows.Commit && bytes.Equal(m.Key, p.Follows.Key) {
			return Result{Err: fault.New(fault.Conflict, "the row's last writer has not committed as it meant to")}, nil
		}
		if p.Vacant && live {
			return Result{Err: fault.New(fault.Conflict, "a key that was taken for vacant is in use")}, nil
		}
		if live && p.takesUnfinishedValue(&m) {
			return Result{Err: fault.New(fault.Conflict, "an index build has stored the same value for another row")}, nil
		}
		for i := range s.header.Prepared {
			load := &s.header.Prepared[i].Load
			refused, err := staged.refuses(load, &m, newest)
			if live && !refused && err == nil {
				refused, err = load.wouldEnd(iter)
			}
			if refused || err != nil {
				return Result{Err: &Blocked{Load: new(load.ID())}}, err
			}
		}
		set.Mutations = append(set.Mutations, m)
		set.Replaces = append(set.Replaces, newest != 0)
	}
	if len(inTheWay) > 0 {
		return Result{Err: &Blocked{LockOwners: ownersOf(inTheWay)}}, nil
	}
	if len(set.Mutations) > 0 {
		c.set(stateKey(s.id, kindLocks, uint64(p.Txn.Start), set.Entry), encode(set))
		c.mirror = append(c.mirror, func() { s.locks.add(set) })
	}
	return Result{}, nil
}

// takesUnfinishedValue reports whether m adds an entry to an unfinished unique index, where it found the key vacant.
// A slice that was linked since may have filled that key, at a version that the transaction's snapshot sees.
func (p *Prewrite) takesUnfinishedValue(m *Mutation) bool {
	return m.Op == Put && len(m.Releases) == 0 && slices.Contains(p.Unfinished, indexOf(m.Key))
}

// newestVersion returns 0 for a key that has none. So it does for one that the snapshot sees a load
// delete, since some replicas may have purged that, and all must answer alike.
func newestVersion(iter *packed.Iter, key []byte, snapshot mvcc.Snapshot) (ts mvcc.Timestamp, live bool, err error) {
	if !seekKey(iter, key) {
		return 0, false, iter.Error()
	}
	ts = iter.ChangedAt()
	if live, err = isLive(iter); !live && ts.IsLoad() && snapshot.Sees(ts) {
		ts = 0
	}
	return ts, live, err
}

// decide records a transaction's outcome, unless it has one, and resolves its locks here.
func (c *change) decide(d *Decide) (Result, error) {
	s := c.state
	outcome, err := c.outcome(d.Start)
	if err != nil || outcome.Decided {
		return Result{Outcome: outcome}, err
	}
	if s.locks.owners[d.Start] == nil && !outcome.Decided {
		switch {
		case d.Commit != 0:
			// It was decided so long ago that the record is gone, and may have gone either way.
			return Result{Err: tooOld(d.Start, s.header.Safe)}, nil
		case d.Commit == 0 && d.Start < s.header.Safe:
			// It can no longer commit, but may have. A record of a rollback would tell its owner that it hadn't.
			return Result{Outcome: Outcome{Decided: true}}, nil
		}
	}
	c.set(stateKey(s.id, kindRecord, uint64(d.Start)), encode(d))
	s.lastDecided = max(s.lastDecided, d.Start)
	c.resolve(Resolve{d.Start, d.Commit})
	return Result{Outcome: Outcome{Decided: true, Commit: d.Commit}}, nil
}

// resolve turns all of a transaction's locks on this shard into versions, or drops them.
func (c *change) resolve(r Resolve) {
	s := c.state
	h := s.locks.owners[r.Start]
	if h == nil {
		return
	}
	if r.Commit != 0 {
		c.noteCommit(h, r.Commit)
	}
	var key, value []byte
	for _, set := range h.sets {
		c.delete(stateKey(s.id, kindLocks, uint64(r.Start), set.Entry))
		for i, m := range set.Mutations {
			if r.Commit == 0 || m.Op == Lock {
				continue
			}
			key = mvcc.AppendVersion(append(key[:0], m.Key...), r.Commit)
			value = m.version().appendTo(value[:0])
			c.note(c.batch.Set(key, value, nil))
			if set.Replaces[i] || m.Op == Delete || len(m.Releases) > 0 {
				c.enqueue(r.Commit, m.Key)
			}
		}
	}
	c.mirror = append(c.mirror, func() { s.locks.release(h) })
}

// Outcome returns what a transaction's primary has recorded.
func (m *Machine) Outcome(primary int, start mvcc.Timestamp) (Outcome, error) {
	s := m.shard(primary)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return m.outcome(primary, start)
}

// outcome spares the store the usual cases. A decision takes the primary's locks away, and keeps new ones out.
func (c *change) outcome(start mvcc.Timestamp) (Outcome, error) {
	if start > c.state.lastDecided || c.state.locks.owners[start] != nil {
		return Outcome{}, nil
	}
	return c.m.outcome(c.state.id, start)
}

func (m *Machine) loadLastDecided(s *state) error {
	iter, err := m.db.NewIter(kindSpan(s.id, kindRecord).options())
	if err != nil {
		return err
	}
	s.lastDecided = 0
	if iter.Last() {
		key, _ := mvcc.Decode(iter.Key())
		s.lastDecided = mvcc.Timestamp(binary.BigEndian.Uint64(key[len(key)-8:]))
	}
	return iter.Close()
}

func (m *Machine) outcome(primary int, start mvcc.Timestamp) (Outcome, error) {
	stored, err := m.get(stateKey(primary, kindRecord, uint64(start)))
	if stored == nil || err != nil {
		return Outcome{}, err
	}
	var record Decide
	err = wire.Unmarshal(stored, &record)
	return Outcome{Decided: true, Commit: record.Commit}, err
}

// LockOwners returns the transactions that began before the given time and have locks on the shard.
func (m *Machine) LockOwners(shard int, before mvcc.Timestamp) ([]LockOwner, error) {
	s := m.shard(shard)
	s.mu.RLock()
	defer s.mu.RUnlock()
	var locks []lock
	for start, h := range s.locks.owners {
		if start < before {
			locks = append(locks, lock{owner: h})
		}
	}
	return ownersOf(locks), s.present()
}
