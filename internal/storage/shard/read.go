package shard

import (
	"bytes"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// Read is what a cursor visits: spans of one table on one shard, ascending and disjoint.
type Read struct {
	Snapshot mvcc.Snapshot
	Spans    []Span
	Reverse  bool
}

// Cursor visits the live keys of a snapshot.
type Cursor struct {
	storeView
	read    Read
	inSpan  bool
	key     []byte
	payload []byte
	// value holds the newest visible version so far, when going backwards.
	value []byte
	err   error
}

// Open returns a cursor, or Blocked if a lock or a load might belong to the
// snapshot. The replica must have caught up since the snapshot was taken.
func (m *Machine) Open(read Read) (*Cursor, error) {
	first := read.Spans[0]
	s := m.shard(codec.ShardOf(first.Lo))
	s.mu.RLock()
	defer s.mu.RUnlock()
	if err := s.present(); err != nil {
		return nil, err
	}
	if read.Snapshot.At < s.header.Safe && !testhook.On("no-read-age-check") {
		return nil, tooOld(read.Snapshot.At, s.header.Safe)
	}
	if blocked := s.header.unlinked(codec.TableOf(first.Lo), read.Snapshot); blocked != nil {
		return nil, blocked
	}
	var locks []lock
	for _, span := range read.Spans {
		locks = append(locks, s.locks.writing(span, read.Snapshot.At)...)
	}
	if len(locks) > 0 && !testhook.On("no-lock-check") {
		return nil, &Blocked{Holders: holdersOf(locks)}
	}
	iter, err := m.db.NewIter(first.options())
	if err != nil {
		return nil, err
	}
	if read.Reverse {
		read.Spans = slices.Clone(read.Spans)
		slices.Reverse(read.Spans)
	}
	return &Cursor{storeView: storeView{m, s, iter, s.installs}, read: read}, nil
}

// present guards against a replica that was dropped after its reader had caught up.
func (s *state) present() error {
	if s.dropped {
		return fault.New(fault.NotLeader, "shard %d is no longer on this node", s.id)
	}
	return nil
}

// Get returns a key's payload in the snapshot. It is blocked like Open.
func (m *Machine) Get(snapshot mvcc.Snapshot, key []byte) (payload []byte, found bool, err error) {
	c, err := m.Open(Read{Snapshot: snapshot, Spans: []Span{keySpan(key)}})
	if err != nil {
		return nil, false, err
	}
	found = c.settle(c.iter.First())
	payload = bytes.Clone(c.payload)
	return payload, found, c.Close()
}

// Next moves to the next live key. Once it returns false, Close tells a failure from the end.
func (c *Cursor) Next() bool {
	for c.err == nil {
		if c.inSpan && c.step() {
			return true
		}
		if c.err = errors.Join(c.err, c.iter.Error()); c.err != nil || len(c.read.Spans) == 0 {
			break
		}
		if c.inSpan = c.enterSpan(); c.inSpan {
			return true
		}
	}
	return false
}

func (c *Cursor) step() bool {
	if c.read.Reverse {
		return c.settleBackwards(c.iter.Valid())
	}
	return c.settle(c.iter.NextPrefix())
}

func (c *Cursor) enterSpan() bool {
	bounds := c.read.Spans[0].stored()
	c.read.Spans = c.read.Spans[1:]
	c.iter.SetBounds(bounds.Start, bounds.End)
	if c.read.Reverse {
		return c.settleBackwards(c.iter.Last())
	}
	return c.settle(c.iter.First())
}

// settle moves forward to the first version that is its key's newest visible one, and live.
func (c *Cursor) settle(valid bool) bool {
	for valid {
		key, ts := mvcc.Decode(c.iter.Key())
		if !c.read.Snapshot.Sees(ts) {
			valid = c.iter.Next()
			continue
		}
		value, err := c.iter.ValueAndErr()
		if err != nil {
			c.err = err
			return false
		}
		if v := decodeVersion(value); v.live {
			c.key, c.payload = key, v.payload
			return true
		}
		valid = c.iter.NextPrefix()
	}
	return false
}

// settleBackwards meets a key's versions oldest first, so it ends on the key before.
func (c *Cursor) settleBackwards(valid bool) bool {
	for valid {
		first, _ := mvcc.Decode(c.iter.Key())
		c.key, c.value = append(c.key[:0], first...), c.value[:0]
		for ; valid; valid = c.iter.Prev() {
			key, ts := mvcc.Decode(c.iter.Key())
			if !bytes.Equal(key, c.key) {
				break
			}
			if c.read.Snapshot.Sees(ts) {
				value, err := c.iter.ValueAndErr()
				c.value, c.err = append(c.value[:0], value...), errors.Join(c.err, err)
			}
		}
		if c.err = errors.Join(c.err, c.iter.Error()); c.err != nil {
			return false
		}
		if len(c.value) > 0 {
			if v := decodeVersion(c.value); v.live {
				c.payload = v.payload
				return true
			}
		}
	}
	return false
}

// Key returns the current user key. Like Payload, it is valid until Next.
func (c *Cursor) Key() []byte { return c.key }

// Payload returns the current value, without its tag.
func (c *Cursor) Payload() []byte { return c.payload }

// Close releases the cursor and returns the error that ended Next, if any.
func (c *Cursor) Close() error { return errors.Join(c.err, c.iter.Close()) }
