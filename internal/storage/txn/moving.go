package txn

import (
	"context"
	"maps"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// mostTracked is how many keys a transaction may have read and still catch up.
const mostTracked = 1024

// readSet is what some statements have read, with or without a lock.
type readSet struct {
	keys map[string]bool
	// unbounded is set once they have read more than keys says, such as a range.
	unbounded bool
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
	r.running = readSet{}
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
		if err := t.checkEarlierReads(ctx, at, TablesOf(view)); err != nil {
			return err
		}
	}
	was := t.readAt
	if err := t.MoveTo(at, view); err != nil {
		return err
	}
	t.tracked.running = readSet{}
	t.locked.renew(was, at, TablesOf(view))
	t.watched.renew(was, at, TablesOf(view))
	return nil
}

func (t *Txn) checkEarlierReads(ctx context.Context, at mvcc.Timestamp, tables Tables) error {
	if !t.MayCatchUp() {
		return fault.New(fault.Conflict, "the transaction has read too much to check it again")
	}
	var earlier reads
	for key := range t.tracked.earlier.keys {
		table := TablesOf(t.view)(codec.TableOf([]byte(key)))
		earlier.addKey(table, table.Snapshot(t.readAt), []byte(key))
	}
	validation, err := earlier.validation(t.start, at, tables)
	if err != nil {
		return err
	}
	return t.client.shards.Validate(ctx, validation)
}

// renew dates the reads of one snapshot at a later one. Each must be known to give the same there, or be about to be repeated.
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

// mostPrefetched bounds the memory of Prefetch.
const mostPrefetched = 16

// prefetched is what some keys hold in one snapshot.
type prefetched struct {
	at    mvcc.Timestamp
	items map[string]Item
}

// Prefetch reads together the keys that some statements are about to read in turn. It leaves any error to them.
// It must not run beside other calls.
func (t *Txn) Prefetch(ctx context.Context, names []string) {
	var keys [][]byte
	for _, name := range names[:min(len(names), mostPrefetched)] {
		keys = append(keys, []byte(name))
	}
	untracked := *t
	untracked.tracked = nil
	items, err := untracked.getBeside(ctx, keys, make([]*write, len(keys)), nil)
	if err != nil {
		return
	}
	t.prefetched = prefetched{t.readAt, map[string]Item{}}
	for i, item := range items {
		if len(item.Value) <= longestKept {
			t.prefetched.items[names[i]] = item
		}
	}
}

// Presume follows Prefetch, and has a key read as a commit in the snapshot wrote it, though that may yet fail.
// Commit then succeeds only if that one has, and if this transaction writes the key too. Nothing that it
// reads may be shown to anybody before then.
func (t *Txn) Presume(key []byte, commit mvcc.Timestamp, item Item) {
	if t.prefetched.at == t.readAt && commit <= t.readAt {
		t.prefetched.items[string(key)], t.presumed = item, &shard.KeyVersion{Key: key, Commit: commit}
	}
}

// Presumes reports whether the transaction must go through Commit, even if it has written nothing.
func (t *Txn) Presumes() bool { return t.presumed != nil }

// find returns nil unless it has all the keys.
func (p prefetched) find(keys []remote.Key) (items []Item) {
	for _, key := range keys {
		item, found := p.items[string(key.Key)]
		if !found || key.Snapshot.At != p.at {
			return nil
		}
		items = append(items, item)
	}
	return items
}
