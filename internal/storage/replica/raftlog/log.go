package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/storage/replica/membership"
)

// State is all that is stored of a log apart from its entries.
type State struct {
	_                  struct{} `cbor:",toarray"`
	Term, Vote, Commit uint64
	// The entries are those after Base, up to Last. Keys beyond Last are overwritten leftovers.
	Base, Last membership.Position
	// Needs is the least applied index that the state machine must have for this log to continue it.
	Needs  uint64
	Config membership.Config
}

// Log is one shard's log. Its owner's lock guards every method, and is held during callbacks.
type Log struct {
	// State includes the writes that are still queued. The owner may change
	// Term, Vote and Config, which the next write stores.
	State

	store *Store
	shard int
	owner sync.Locker

	// Raft reads only what has been written.
	base   membership.Position
	last   uint64
	terms  []membership.Position // the first entry of each term
	bytes  int64
	queued int
	tail   tail
}

// New starts an empty log for a shard that has none.
func (s *Store) New(shard int, owner sync.Locker) *Log {
	return &Log{store: s, shard: shard, owner: owner}
}

// Load reads a stored log into a new one, and shows each entry to visit.
func (l *Log) Load(visit func(*pb.Entry) error) error {
	if err := l.store.get(stateKey(l.shard), func(b []byte) error { return wire.Unmarshal(b, &l.State) }); err != nil {
		return err
	}
	l.base, l.last = l.Base, l.Base.Index
	get, done := l.getterFor(l.last+1, l.Last.Index+1)
	defer done()
	for l.last < l.Last.Index {
		entry, _, err := l.read(get, l.last+1)
		if err != nil {
			return err
		}
		l.written([]*pb.Entry{entry})
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) get(key []byte, decode func([]byte) error) error {
	value, closer, err := s.db.Get(key)
	if err == nil {
		err = errors.Join(decode(value), closer.Close())
	}
	return unreadable(key, err)
}

func unreadable(key []byte, err error) error {
	if err != nil {
		return fault.New(fault.Corrupt, "read key %x of the Raft logs: %w", key, err)
	}
	return nil
}

type getter func(key []byte, decode func([]byte) error) error

// getterFor is for the entries from lo to before hi. A log that was kept for an absent member is long, and a lookup
// for each entry would hold up a start, or the leader that sends them, for seconds.
func (l *Log) getterFor(lo, hi uint64) (get getter, done func()) {
	const few = 16
	if hi <= lo+few {
		return l.store.get, func() {}
	}
	iter, err := l.store.db.NewIter(&pebble.IterOptions{LowerBound: entryKey(l.shard, lo), UpperBound: entryKey(l.shard, hi)})
	if err != nil {
		return l.store.get, func() {}
	}
	return func(key []byte, decode func([]byte) error) error {
		if !iter.SeekGE(key) || !bytes.Equal(iter.Key(), key) {
			return unreadable(key, cmp.Or(iter.Error(), pebble.ErrNotFound))
		}
		value, err := iter.ValueAndErr()
		if err == nil {
			err = decode(value)
		}
		return unreadable(key, err)
	}, func() { _ = iter.Close() } // get has returned any error
}

// OnlyCommit takes a MsgStorageAppend in place of Append, if all before it is written and it changes no more
// than the commit index. That need not be durable, and so goes with the next write.
func (l *Log) OnlyCommit(m *pb.Message) (taken bool) {
	if l.Writing() || len(m.GetEntries()) > 0 || m.GetSnapshot() != nil || l.changesVote(m) {
		return false
	}
	l.Commit = max(l.Commit, m.GetCommit())
	return true
}

func (l *Log) changesVote(m *pb.Message) bool {
	return m.GetTerm() != 0 && (m.GetTerm() != l.Term || m.GetVote() != l.Vote)
}

// Append stores what a MsgStorageAppend asks for, and calls done once it is durable.
func (l *Log) Append(m *pb.Message, done func()) {
	entries, sync := m.GetEntries(), len(m.GetEntries()) > 0 || l.changesVote(m)
	if m.GetTerm() != 0 {
		l.Term, l.Vote, l.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	reset := m.GetSnapshot() != nil
	if reset {
		at := m.GetSnapshot().GetMetadata()
		l.Base = membership.Position{Term: at.GetTerm(), Index: at.GetIndex()}
		l.Last = l.Base
	}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		l.Last = membership.Position{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	base := l.Base
	l.write(sync || reset, func(b *pebble.Batch) error {
		if reset {
			if err := l.deleteThrough(b, math.MaxUint64-1); err != nil {
				return err
			}
		}
		return l.put(b, entries)
	}, func() {
		if reset {
			l.base, l.last, l.terms, l.bytes, l.tail = base, base.Index, nil, 0, tail{}
		}
		l.written(entries)
		if len(entries) > 0 {
			l.tail.add(entries)
		}
		done()
	})
}

// Seed gives an empty log the position that every shard is born with.
func (l *Log) Seed() {
	birth := membership.Birth
	l.Append(&pb.Message{
		Term: &birth.Term, Commit: &birth.Index,
		Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &birth.Term, Index: &birth.Index}},
	}, func() {})
}

// Save stores State, and calls done once it is durable.
func (l *Log) Save(done func()) {
	l.write(true, func(*pebble.Batch) error { return nil }, done)
}

// Truncate drops the entries up to index, which the state machine has durably applied.
func (l *Log) Truncate(index, needs uint64) {
	if index <= l.Base.Index || index > l.last {
		return
	}
	l.bytes = l.bytes * int64(l.last-index) / int64(l.last-l.base.Index)
	l.Base, l.Needs = membership.Position{Term: l.termOf(index), Index: index}, needs
	l.base = l.Base
	for len(l.terms) > 1 && l.terms[1].Index <= index {
		l.terms = l.terms[1:]
	}
	l.write(false, func(b *pebble.Batch) error { return l.deleteThrough(b, index) }, func() {})
}

// Skip drops every entry, applied or not, so that the log continues a state machine that has applied so much.
func (l *Log) Skip(applied uint64) {
	l.Commit, l.Needs = l.Last.Index, applied
	l.Truncate(l.Last.Index, applied)
	l.Save(func() {})
}

// Delete removes the log from the store. It must not be used again.
func (l *Log) Delete() {
	l.store.enqueue(write{sync: true, done: func() {}, fill: func(b *pebble.Batch) error {
		return errors.Join(l.deleteThrough(b, math.MaxUint64-1), b.Delete(stateKey(l.shard), nil))
	}})
}

func (l *Log) write(sync bool, fill func(*pebble.Batch) error, done func()) {
	state := l.State
	l.queued++
	l.store.enqueue(write{
		sync: sync,
		fill: func(b *pebble.Batch) error {
			encoded, err := wire.Marshal(state)
			return errors.Join(err, fill(b), b.Set(stateKey(l.shard), encoded, nil))
		},
		done: func() {
			l.owner.Lock()
			defer l.owner.Unlock()
			l.queued--
			done()
		},
	})
}

func (l *Log) deleteThrough(b *pebble.Batch, index uint64) error {
	return b.DeleteRange(entryKey(l.shard, 0), entryKey(l.shard, index+1), nil)
}

// written shows entries to Raft, in place of any from their first index on.
func (l *Log) written(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	l.terms = slices.DeleteFunc(l.terms, func(p membership.Position) bool { return p.Index >= entries[0].GetIndex() })
	for _, entry := range entries {
		if len(l.terms) == 0 || l.terms[len(l.terms)-1].Term != entry.GetTerm() {
			l.terms = append(l.terms, membership.Position{Term: entry.GetTerm(), Index: entry.GetIndex()})
		}
		l.last = entry.GetIndex()
		l.bytes += int64(len(entry.GetData()))
	}
}

func (l *Log) termOf(index uint64) uint64 {
	for _, first := range slices.Backward(l.terms) {
		if first.Index <= index {
			return first.Term
		}
	}
	return l.base.Term
}

// Durable is the end of what has reached the disk.
func (l *Log) Durable() membership.Position {
	return membership.Position{Term: l.termOf(l.last), Index: l.last}
}

// Bytes estimates the size of the entries.
func (l *Log) Bytes() int64 { return l.bytes }

// Writing reports whether any write is still queued.
func (l *Log) Writing() bool { return l.queued > 0 }
