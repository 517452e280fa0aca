package shard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/pages"
)

// Read is what a cursor visits: spans of one table on one shard, ascending and disjoint, each within an index.
type Read struct {
	Snapshot mvcc.Snapshot
	// Issued says that the catalog has given the snapshot's time out. A replica that has caught up since then need not
	// do so again.
	Issued  bool
	Spans   []Span
	Reverse bool
	// Fields, unless nil, are those of a row's payload that will be read. The others may be left out.
	Fields pages.Fields
	// Where lets the cursor leave out entries that fail one of these constraints. It may visit any of them all the same.
	Where []columns.Constraint
	// Except lets it leave out the runs for whose bounds this is true.
	Except func(*columns.Bounds) bool
	// Retiring, unless nil, is applied as if its load were in the snapshot.
	Retiring *Retirement
	// Lazy unpacks a payload only when it is asked for, since a merge leaves most cursors at a row that it never takes.
	// Payload may then fail: it gives nothing, and Close says why.
	Lazy bool
	// Recurs says that like reads may soon follow, as with queries. An index that fits the cache is then read through
	// it.
	Recurs bool
	// Unordered lets Batches give the entries in any order.
	Unordered bool
	// Denied, unless nil, is told of filters that deny a key of their run. The read must be of one span, forwards.
	// Batches also asks the union filters and, if Unordered, reports a run whose keys don't ascend.
	Denied func(error)
}

// storeView is a shard's data at one moment.
type storeView struct {
	m        *Machine
	state    *state
	iter     *packed.Iter
	installs int
}

// view returns the shard's data. The caller holds mu, so that the store has the runs that s lists.
func (m *Machine) view(s *state) (storeView, error) {
	iter, err := packed.NewIter(m.db, s.runs)
	iter.LookUpThrough(&m.unions)
	iter.Retire(s.retired, decodePlain)
	return storeView{m, s, iter, s.installs}, err
}

// viewOf is view for a caller that holds no lock.
func (m *Machine) viewOf(shard int) (storeView, error) {
	s := m.shard(shard)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return m.view(s)
}

// data returns the shard's data before the change.
func (c *change) data() (*packed.Iter, error) {
	c.state.mu.RLock()
	defer c.state.mu.RUnlock()
	v, err := c.m.view(c.state)
	return v.iter, err
}

// seekKey confines iter to one key, and moves to its newest version. It leaves plain
// files' filters alone: a stack of them would take longer to load than a block from each file.
func seekKey(iter *packed.Iter, key []byte) bool {
	iter.Within(key, keySpan(key).Hi)
	return iter.First()
}

// Cursor visits the live keys of a snapshot.
type Cursor struct {
	storeView
	read    Read
	spans   []Span // all of them, whereas read has those that are left
	inSpan  bool
	key     []byte
	payload []byte
	packed  bool // the payload is yet to be unpacked
	// backwards holds a copy of the newest visible payload so far, when going that way.
	backwards []byte
	err       error
}

// Open returns a cursor, or Blocked if a lock or a load might belong to the
// snapshot. The replica must have caught up since the snapshot was taken.
func (m *Machine) Open(read Read) (*Cursor, error) { return m.open(read, read.Snapshot.At, 0) }

// open needs the versions from oldest on, and passes the locks of the transaction that began at owner.
func (m *Machine) open(read Read, oldest, owner mvcc.Timestamp) (*Cursor, error) {
	first := read.Spans[0]
	s := m.shard(codec.ShardOf(first.Lo))
	s.mu.RLock()
	defer s.mu.RUnlock()
	if err := s.present(); err != nil {
		return nil, err
	}
	if err := s.safe.checkAge(codec.TableOf(first.Lo), oldest); err != nil {
		return nil, err
	}
	misses := func(load *Load) bool { return m.misses(load, read.Spans) }
	if blocked := s.header.unlinked(codec.TableOf(first.Lo), read.Snapshot, misses); blocked != nil {
		return nil, blocked
	}
	var locks []lock
	for _, span := range read.Spans {
		locks = append(locks, s.locks.writing(span, read.Snapshot.At)...)
	}
	locks = slices.DeleteFunc(locks, func(l lock) bool { return l.owner.txn.Start == owner })
	if len(locks) > 0 {
		return nil, &Blocked{LockOwners: ownersOf(locks)}
	}
	view, err := m.view(s)
	if err != nil {
		return nil, err
	}
	read.Retiring.applyTo(view.iter, s.id, codec.TableOf(first.Lo))
	view.iter.Only(read.Fields)
	view.iter.Where(read.Where)
	view.iter.Except(read.Except)
	view.iter.SeenBy(read.Snapshot)
	view.iter.AskFilters(read.Denied)
	if read.Reverse {
		read.Spans = slices.Clone(read.Spans)
		slices.Reverse(read.Spans)
	}
	return &Cursor{storeView: view, read: read, spans: read.Spans}, nil
}

// present guards against a replica that was dropped after its reader had caught up.
func (s *state) present() error {
	if s.dropped {
		return fault.New(fault.NotLeader, "shard %d is no longer on this node", s.id)
	}
	return nil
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
	return c.settle(c.iter.NextKey())
}

func (c *Cursor) enterSpan() bool {
	c.iter.Within(c.read.Spans[0].Lo, c.read.Spans[0].Hi)
	c.read.Spans = c.read.Spans[1:]
	if c.read.Reverse {
		return c.settleBackwards(c.iter.Last())
	}
	return c.settle(c.iter.First())
}

// settle moves forward to the first version that is its key's newest visible one, and live.
func (c *Cursor) settle(valid bool) bool {
	for valid {
		if !c.read.Snapshot.Sees(c.iter.Version()) {
			valid = c.iter.Next()
			continue
		}
		if c.packed = c.iter.Packed() && !c.iter.Deleted(); c.packed { // it is live, and releases nothing
			if c.key = c.iter.Key(); !c.read.Lazy {
				c.unpack()
			}
			return c.err == nil
		}
		v, err := versionAt(c.iter)
		if c.err = err; err != nil {
			return false
		}
		if v.live {
			c.key, c.payload = c.iter.Key(), v.payload
			return true
		}
		valid = c.iter.NextKey()
	}
	return false
}

// settleBackwards meets a key's versions oldest first, so it ends on the key before.
func (c *Cursor) settleBackwards(valid bool) bool {
	for valid {
		var v version
		c.key = append(c.key[:0], c.iter.Key()...)
		for ; valid && c.err == nil && bytes.Equal(c.iter.Key(), c.key); valid = c.iter.Next() {
			if c.read.Snapshot.Sees(c.iter.Version()) {
				v, c.err = versionAt(c.iter)
				c.backwards = append(c.backwards[:0], v.payload...)
			}
		}
		if c.err = errors.Join(c.err, c.iter.Error()); c.err != nil {
			return false
		}
		if v.live {
			c.payload = c.backwards
			return true
		}
	}
	return false
}

// Key returns the current user key. Like Payload, it is valid until Next.
func (c *Cursor) Key() []byte { return c.key }

// Payload returns the current value, without its tag.
func (c *Cursor) Payload() []byte {
	if c.packed {
		c.unpack()
	}
	return c.payload
}

func (c *Cursor) unpack() {
	c.packed = false
	_, c.payload, c.err = c.iter.Value()
}

// Err returns the failure that Close would.
func (c *Cursor) Err() error { return c.err }

// Size is about how long the current key and whole payload are, in a forward read.
func (c *Cursor) Size() int { return c.iter.Size() }

// Memory is about the most that it will hold for long rows. It must come before Next.
func (c *Cursor) Memory() int64 { return c.iter.Runs().ReadMemory(c.read.Spans[0].Lo) }

// TakeTurn comes before a short read, and waits for the memory if it may meet very long rows.
func (c *Cursor) TakeTurn(ctx context.Context) (done func(), err error) {
	const ordinary = 8 << 20
	if need := c.Memory(); need > ordinary {
		return memory.TakeTurnToRead(ctx, int(need))
	}
	return func() {}, nil
}

// Close releases the cursor and returns the error that ended Next, if any.
func (c *Cursor) Close() error { return errors.Join(c.err, c.iter.Close()) }
