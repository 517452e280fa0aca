package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// Each table has a garbage queue on each shard. A commit that overwrites or deletes a key adds an entry to it, so
// collecting never looks at a key that was written only once.

// queueEntry is the state key of such an entry. It ends with the table, the commit's timestamp and the user key.
type queueEntry []byte

func newQueueEntry(shard int, commit mvcc.Timestamp, key []byte) queueEntry {
	return append(stateKey(shard, kindGarbage, uint64(codec.TableOf(key)), uint64(commit)), key...)
}

func (e queueEntry) table() schema.TableID { return codec.TableOf(e.key()) }

func (e queueEntry) commit() mvcc.Timestamp {
	return mvcc.Timestamp(binary.BigEndian.Uint64(e[stateKeyLen+8:]))
}

func (e queueEntry) key() []byte { return e[stateKeyLen+16:] }

// compareCommits orders the entries of all tables, oldest first.
func compareCommits(a, b queueEntry) int { return bytes.Compare(a[stateKeyLen+8:], b[stateKeyLen+8:]) }

func queueEntryOf(stored []byte) queueEntry {
	entry, _ := mvcc.Decode(stored)
	return bytes.Clone(entry)
}

// queueFrom is a table's queue from a timestamp on.
func queueFrom(shard int, table schema.TableID, from mvcc.Timestamp) Span {
	return Span{stateKey(shard, kindGarbage, uint64(table), uint64(from)), stateKey(shard, kindGarbage, uint64(table)+1)}
}

func (c *change) enqueue(commit mvcc.Timestamp, key []byte) {
	s := c.state
	entry := newQueueEntry(s.id, commit, key)
	c.set(entry, nil)
	c.mirror = append(c.mirror, func() {
		if head := s.queueHeads[entry.table()]; head == nil || bytes.Compare(entry, head) < 0 {
			s.queueHeads[entry.table()] = entry
		}
	})
}

// dueHeads returns the first entry of each queue that has one below its table's safe point. The caller holds mu,
// or applies.
func (s *state) dueHeads(safe func(schema.TableID) mvcc.Timestamp) (heads []queueEntry) {
	for table, head := range s.queueHeads {
		if head.commit() < safe(table) {
			heads = append(heads, head)
		}
	}
	slices.SortFunc(heads, compareCommits)
	return heads
}

// dequeued is a batch of the oldest entries that are due.
type dequeued struct {
	entries []queueEntry
	// heads has the entry that follows them in each of their queues, or nil.
	heads map[schema.TableID]queueEntry
}

// readQueues merges the queues that begin with heads, which dueHeads returned.
func (m *Machine) readQueues(shard int, heads []queueEntry, safe func(schema.TableID) mvcc.Timestamp) (dequeued, error) {
	taken := dequeued{heads: map[schema.TableID]queueEntry{}}
	iter, err := m.db.NewIter(kindSpan(shard, kindGarbage).options())
	if err != nil {
		return taken, err
	}
	for len(heads) > 0 && len(taken.entries) < collectBatch && iter.Error() == nil {
		entry, table := heads[0], heads[0].table()
		taken.entries, taken.heads[table], heads = append(taken.entries, entry), nil, heads[1:]
		if !iter.SeekGE(mvcc.Bare(keySpan(entry).Hi)) {
			continue
		}
		next := queueEntryOf(iter.Key())
		if next.table() != table {
			continue
		}
		taken.heads[table] = next
		if next.commit() < safe(table) {
			i, _ := slices.BinarySearchFunc(heads, next, compareCommits)
			heads = slices.Insert(heads, i, next)
		}
	}
	return taken, iter.Close()
}

func (m *Machine) loadQueueHeads(s *state) error {
	s.queueHeads = map[schema.TableID]queueEntry{}
	if err := m.splitSharedQueue(s.id); err != nil {
		return err
	}
	iter, err := m.db.NewIter(kindSpan(s.id, kindGarbage).options())
	if err != nil {
		return err
	}
	for valid := iter.First(); valid; {
		head := queueEntryOf(iter.Key())
		s.queueHeads[head.table()] = head
		valid = iter.SeekGE(mvcc.Bare(queueFrom(s.id, head.table(), 0).Hi))
	}
	return iter.Close()
}

// splitSharedQueue moves the entries of the one queue that releases before 0.6 kept into their tables' queues.
// Each batch is atomic, so a crash only leaves the rest to the next start.
func (m *Machine) splitSharedQueue(shard int) error {
	const batchBytes = 256 << 10
	for rest := kindSpan(shard, kindSharedGarbage); ; {
		batch := m.db.NewBatch()
		err := walk(m.db, rest, func(stored, _ []byte) (bool, error) {
			old, _ := mvcc.Decode(stored)
			rest.Lo = keySpan(old).Hi
			commit := mvcc.Timestamp(binary.BigEndian.Uint64(old[stateKeyLen:]))
			entry := newQueueEntry(shard, commit, old[stateKeyLen+8:])
			err := errors.Join(batch.Delete(stored, nil), batch.Set(mvcc.Bare(entry), nil, nil))
			return batch.Len() < batchBytes, err
		})
		if err != nil || batch.Empty() {
			return errors.Join(err, batch.Close())
		}
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
	}
}
