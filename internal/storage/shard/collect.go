package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// collectBatch bounds the keys and the records that one Collect handles, and so
// the time for which it holds up the shard's writes.
const collectBatch = 2048

// Garbage is what a shard could collect.
type Garbage struct {
	// Safe is as far as its safe point can rise.
	Safe mvcc.Timestamp
	// Versions is set if there are old versions.
	Versions bool
	// Records are some of the outcomes of old transactions.
	Records []Decide
	// Indexes are all that have keys on the shard, in use or not.
	Indexes []Index
}

// reachable returns how far the shard's safe point can follow the cluster's:
// a lock may yet commit, and a load be linked, below anything newer than itself.
func (s *state) reachable(safe mvcc.Timestamp) mvcc.Timestamp {
	for start := range s.locks.holders {
		safe = min(safe, start)
	}
	for _, p := range s.header.Prepared {
		safe = min(safe, p.Load.Version)
	}
	return max(safe, s.header.Safe)
}

// queue is the garbage below safe that is not yet collected. Commits add to the
// queue, so collecting never looks at a key that was written only once.
func (s *state) queue(safe mvcc.Timestamp) Span {
	span := Span{s.header.Collected, stateKey(s.id, kindGarbage, uint64(safe))}
	if span.Lo == nil {
		span.Lo = stateKey(s.id, kindGarbage)
	}
	return span
}

// Garbage looks for work for a Collect at the given safe point.
func (m *Machine) Garbage(shard int, safe mvcc.Timestamp) (g Garbage, err error) {
	s := m.shard(shard)
	s.mu.RLock()
	g.Safe = s.reachable(safe)
	queue := s.queue(g.Safe)
	s.mu.RUnlock()

	versionsErr := walk(m.db, queue, func(_, _ []byte) (bool, error) {
		g.Versions = true
		return false, nil
	})
	records := Span{stateKey(shard, kindRecord), stateKey(shard, kindRecord, uint64(g.Safe))}
	recordsErr := walk(m.db, records, func(_, value []byte) (bool, error) {
		var record Decide
		err := cbor.Unmarshal(value, &record)
		g.Records = append(g.Records, record)
		return len(g.Records) < collectBatch, err
	})
	g.Indexes, err = m.indexes(shard)
	return g, errors.Join(versionsErr, recordsErr, err)
}

func (m *Machine) indexes(shard int) ([]Index, error) {
	iter, err := m.db.NewIter(dataSpan(shard).options())
	if err != nil {
		return nil, err
	}
	var indexes []Index
	for valid := iter.First(); valid; {
		index := indexOf(iter.Key())
		indexes = append(indexes, index)
		valid = iter.SeekGE(mvcc.Bare(index.span(shard).Hi))
	}
	return indexes, iter.Close()
}

func indexOf(key []byte) Index { return Index{codec.TableOf(key), codec.IndexOf(key)} }

func (i Index) span(shard int) Span { return IndexSpan(shard, i.Table, i.Index) }

func (c *change) collect(command *Collect) error {
	s, h := c.state, c.state.header
	h.Safe = s.reachable(command.Safe)
	h.Ended = slices.DeleteFunc(slices.Clone(h.Ended), func(id LoadID) bool { return id.Version < h.Safe })
	for _, start := range command.Forget {
		if start < h.Safe { // otherwise a late prewrite could bring it back to life
			c.delete(stateKey(s.id, kindRecord, uint64(start)))
		}
	}
	freed := map[Index]uint64{}
	if h.Safe >= command.Safe {
		for _, index := range command.Drop {
			bounds := index.span(s.id).stored()
			c.note(c.batch.DeleteRange(bounds.Start, bounds.End, nil))
			c.mirror = append(c.mirror, func() { s.dead = append(s.dead, index) })
		}
	}
	iter, err := c.m.db.NewIter(dataSpan(s.id).options())
	if err != nil {
		return err
	}
	pruned, entries := map[string]bool{}, 0
	err = walk(c.m.db, s.queue(h.Safe), func(stored, _ []byte) (bool, error) {
		entry, _ := mvcc.Decode(stored)
		c.delete(entry)
		h.Collected = append(h.Collected[:0:0], entry...)
		if key := entry[stateKeyLen+8:]; !pruned[string(key)] {
			pruned[string(key)] = true
			freed[indexOf(key)] += c.prune(iter, key, h.Safe)
		}
		entries++
		return entries < collectBatch, c.err
	})
	c.setHeader(h)
	c.mirror = append(c.mirror, func() {
		for index, size := range freed {
			s.freed[index] += size
		}
	})
	return errors.Join(err, iter.Close())
}

// prune deletes the versions of a key that no reader at or above safe can see,
// and returns their size.
func (c *change) prune(iter *pebble.Iterator, key []byte, safe mvcc.Timestamp) (size uint64) {
	iter.SetBounds(mvcc.AppendVersion(bytes.Clone(key), safe), mvcc.Bare(keySpan(key).Hi))
	for valid, visible := iter.First(), true; valid; valid, visible = iter.Next(), false {
		value, err := iter.ValueAndErr()
		if err != nil {
			break
		}
		if !visible || !decodeVersion(value).live {
			c.note(c.batch.DeleteSized(iter.Key(), uint32(len(value)), nil))
			size += uint64(len(iter.Key()) + len(value))
		}
	}
	c.note(iter.Error())
	return size
}
