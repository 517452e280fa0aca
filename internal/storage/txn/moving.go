package txn

import (
	"context"
	"maps"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
)

// mostTracked is how many keys a transaction may have read and still catch up.
const mostTracked = 1024

// readSet is what some statements have read, with or without a lock.
type readSet struct {
	keys map[string]bool
	// unbounded is set once they have read more than keys says, such as a range.
	unbounded bool
	// definitions is set if they may have shown the schema.
	definitions bool
}

func (r *readSet) add(key string) {
	if r.unbounded = r.unbounded || len(r.keys) == mostTracked; r.unbounded {
		return
	}
	if r.keys == nil {
		r.keys = map[string]bool{}
	}
	r.keys[key] = true
}

// tracker keeps the running statement's reads apart from the earlier ones'. A nil tracker keeps nothing.
type tracker struct {
	mu               sync.Mutex
	earlier, running readSet
}

func (r *tracker) noteKey(key []byte) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.running.add(string(key))
	}
}

func (r *tracker) noteRange() {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.running.unbounded = true
	}
}

// TrackReads must come before the first read of a transaction that may call CatchUp or FetchedKeys.
func (t *Txn) TrackReads() { t.tracked = new(tracker) }

// NextStatement ends the reads that CatchUp may take back.
func (t *Txn) NextStatement() {
	r := t.tracked
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for key := range r.running.keys {
		r.earlier.add(key)
	}
	r.earlier.unbounded = r.earlier.unbounded || r.running.unbounded
	r.earlier.definitions = r.earlier.definitions || r.running.definitions
	r.running = readSet{}
	t.locked.settle()
	t.watched.settle()
}

// NoteQuery follows a statement that shows something. If it has looked up no key, that may have been the schema.
func (t *Txn) NoteQuery() {
	if r := t.tracked; r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.running.definitions = r.running.definitions || len(r.running.keys) == 0
	}
}

// NoteDefinitions records that the running statement looks at the schema.
func (t *Txn) NoteDefinitions() {
	if r := t.tracked; r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.running.definitions = true
	}
}

// FetchedKeys returns those that the running statement has looked up, whether or not they exist.
func (t *Txn) FetchedKeys() []string {
	t.tracked.mu.Lock()
	defer t.tracked.mu.Unlock()
	return slices.Collect(maps.Keys(t.tracked.running.keys))
}

// ReadAt is the time of the transaction's snapshot.
func (t *Txn) ReadAt() mvcc.Timestamp { return t.readAt }

// MayCatchUp reports whether CatchUp could succeed.
func (t *Txn) MayCatchUp() bool { return t.Moving || t.tracked != nil && !t.tracked.earlier.unbounded }

// CatchUp moves the transaction to a snapshot with a later commit. The caller must undo and repeat the running statement.
// Unless the transaction is Moving, it first checks that the earlier statements would read the same there, so that
// it is then just like one that began later. After an error it stays where it was. It must not run beside other calls.
func (t *Txn) CatchUp(ctx context.Context, commit mvcc.Timestamp) error {
	at, view, err := t.client.catalog.AtLeast(ctx, commit)
	if err != nil {
		return err
	}
	if !t.Moving {
		if err := t.checkEarlierReads(ctx, at, view); err != nil {
			return err
		}
	}
	was := t.readAt
	if err := t.MoveTo(at, view); err != nil {
		return err
	}
	t.tracked.running = readSet{}
	for _, recorded := range []*reads{t.locked, t.watched} {
		if recorded.forgetRunning(); !t.Moving {
			recorded.renew(was, at, TablesOf(view))
		}
	}
	return nil
}

func (t *Txn) checkEarlierReads(ctx context.Context, at mvcc.Timestamp, view *catalog.View) error {
	if !t.MayCatchUp() {
		return fault.New(fault.Conflict, "the transaction has read too much to check it again")
	} else if t.tracked.earlier.definitions && view.Defined != t.view.Defined {
		return fault.New(fault.Conflict, "the schema has changed since the transaction looked at it")
	}
	var keys [][]byte
	for key := range t.tracked.earlier.keys {
		keys = append(keys, []byte(key))
	}
	return t.checkKeys(ctx, keys, at, view)
}

// HasChanged reports whether one of some keys is known to be different in a snapshot with a later commit.
func (t *Txn) HasChanged(ctx context.Context, keys [][]byte, commit mvcc.Timestamp) bool {
	at, view, err := t.client.catalog.AtLeast(ctx, commit)
	if err != nil || slices.ContainsFunc(keys, func(key []byte) bool {
		return unchanged(TablesOf(t.view)(codec.TableOf(key)), TablesOf(view)(codec.TableOf(key))) != nil
	}) {
		return false
	}
	return fault.Is(t.checkKeys(ctx, keys, at, view), fault.Conflict)
}

// checkKeys fails unless some keys hold the same in a later snapshot.
func (t *Txn) checkKeys(ctx context.Context, keys [][]byte, at mvcc.Timestamp, view *catalog.View) error {
	var read reads
	for _, key := range keys {
		table := TablesOf(t.view)(codec.TableOf(key))
		read.addKey(table, table.Snapshot(t.readAt), key)
	}
	validation, err := read.validation(t.start, at, TablesOf(view))
	if err != nil {
		return err
	}
	return t.client.shards.Validate(ctx, validation)
}

// settle ends the reads that forgetRunning may take back.
func (r *reads) settle() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, of := range r.tables {
		of.runningKeys, of.earlierRanges, of.earlierSize = nil, len(of.ranges), of.size
	}
}

// forgetRunning takes back the running statement's reads, unless they have become one with earlier reads of a whole table.
func (r *reads) forgetRunning() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, of := range r.tables {
		if of.earlierSize == 0 {
			delete(r.tables, id)
		} else if of.size <= mostRemembered {
			for _, key := range of.runningKeys {
				delete(of.keys, key)
			}
			of.runningKeys, of.ranges, of.size = nil, of.ranges[:of.earlierRanges], of.earlierSize
		}
	}
}

// renew dates the reads of one snapshot at a later one. Each must be known to give the same there.
func (r *reads) renew(was, at mvcc.Timestamp, tables Tables) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, of := range r.tables {
		table := tables(id)
		if table == nil || table.Generation != of.table.Generation {
			continue // the commit will refuse it
		}
		renewed := func(snapshot mvcc.Snapshot) mvcc.Snapshot {
			if snapshot.At == was {
				return table.Snapshot(at)
			}
			return snapshot
		}
		of.first = renewed(of.first)
		for key, snapshot := range of.keys {
			of.keys[key] = renewed(snapshot)
		}
		for _, read := range of.ranges {
			read.snapshot = renewed(read.snapshot)
		}
	}
}
