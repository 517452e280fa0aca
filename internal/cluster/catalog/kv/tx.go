package kv

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
)

// Update runs a transition on a snapshot, and commits its writes if nothing that it
// read has changed since. Otherwise it runs it again. It returns the revision
// at which the transition took effect. A transition that fails writes nothing.
//
// A commit may arrive twice and be refused on account of its own first copy. So a transition
// that finds its work done must not write again what it has read, or it may never end.
func Update(ctx context.Context, store Store, transition func(*Tx) error) (int64, error) {
	for ctx.Err() == nil {
		tx := newTx(ctx, store)
		err := tx.run(transition)
		switch {
		case fault.Is(tx.err, fault.TooOld):
			continue
		case tx.err != nil:
			return 0, tx.err
		case err != nil || len(tx.writes) == 0:
			return tx.revision, err
		}
		if err := tx.checkSize(); err != nil {
			return 0, err
		}
		done, err := store.Commit(ctx, tx.commit())
		if err != nil || done.OK {
			return done.Revision, err
		}
	}
	return 0, context.Cause(ctx)
}

// ReadAt runs a transition that only reads on the snapshot of an earlier revision.
func ReadAt(ctx context.Context, store Store, revision int64, read func(*Tx)) error {
	tx := &Tx{ctx: ctx, store: store, revision: revision, read: map[string]Entry{}}
	return tx.run(func(tx *Tx) error {
		read(tx)
		return nil
	})
}

// run ends a transition at its first failed read. It would otherwise go on with empty records, which it may not expect.
func (tx *Tx) run(transition func(*Tx) error) (err error) {
	tx.running = true
	defer func() {
		tx.running = false
		if cause := recover(); cause == tx {
			err = tx.err
		} else if cause != nil {
			panic(cause)
		}
	}()
	return transition(tx)
}

// Tx is a snapshot and the writes to make on top of it. A failed read ends the transition, and Update returns it.
type Tx struct {
	ctx      context.Context
	store    Reader
	revision int64
	read     map[string]Entry
	guards   []Guard
	writes   map[Span][]byte
	err      error
	// ends is set by UseReserve.
	ends bool
	// running is set while run is there to end the transition.
	running bool
}

func newTx(ctx context.Context, store Reader) *Tx {
	return &Tx{ctx: ctx, store: store, read: map[string]Entry{}, writes: map[Span][]byte{}}
}

// Revision is the snapshot's revision, once something has been read.
func (tx *Tx) Revision() int64 { return tx.revision }

// Get decodes a key's value into v, which may be nil. It sees this transaction's Put and Delete.
func (tx *Tx) Get(key string, v any) (found bool) {
	value, written := tx.writes[Span{Key: key}]
	if !written {
		value = tx.entry(key).Value
	}
	if value != nil && v != nil {
		tx.Fail(Decode(Entry{Key: key, Value: value}, v))
	}
	return value != nil && tx.err == nil
}

// GetStored is Get, but does not see this transaction's writes.
func (tx *Tx) GetStored(key string, v any) (found bool) {
	entry := tx.entry(key)
	if entry.Value != nil {
		tx.Decode(entry, v)
	}
	return entry.Value != nil && tx.err == nil
}

// HasWritten reports whether this transaction has put or deleted a key.
func (tx *Tx) HasWritten(key string) bool {
	_, written := tx.writes[Span{Key: key}]
	return written
}

// WrittenAt is the revision that last wrote a key, or 0.
func (tx *Tx) WrittenAt(key string) int64 { return tx.entry(key).Revision }

func (tx *Tx) entry(key string) Entry {
	entry, known := tx.read[key]
	if !known {
		if entries := tx.query(Span{Key: key}); len(entries) > 0 {
			entry = entries[0]
		}
		tx.read[key] = entry
		tx.guards = append(tx.guards, Guard{Span{Key: key}, entry.Revision})
	}
	return entry
}

// Scan reads the snapshot's entries under a prefix, which must not be modified. The commit fails if one is
// added or changed meanwhile, but not if one is deleted.
func (tx *Tx) Scan(prefix string) []Entry {
	span := Span{Key: prefix, Prefix: true}
	entries := tx.query(span)
	tx.guards = append(tx.guards, Guard{span, tx.revision})
	return entries
}

// Peek is Scan for entries whose later changes need not fail the commit.
func (tx *Tx) Peek(prefix string) []Entry { return tx.query(Span{Key: prefix, Prefix: true}) }

// PeekDecoded is Peek that also returns the Decoded of its Result.
func (tx *Tx) PeekDecoded(prefix string) ([]Entry, any) {
	result := tx.resultOf(Query{Span: Span{Key: prefix, Prefix: true}})
	return result.Entries, result.Decoded
}

// PeekSince is Peek for the entries that were written after a revision. The others' values are not fetched.
func (tx *Tx) PeekSince(prefix string, revision int64) []Entry {
	entries := tx.ask(Query{Span: Span{Key: prefix, Prefix: true}, Known: revision})
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Revision <= revision })
}

// Walk is PeekSince for a prefix that may hold any amount. It reads a page at a time.
func (tx *Tx) Walk(prefix string, since int64) iter.Seq[Entry] {
	return tx.WalkFrom(prefix, prefix, since)
}

// WalkFrom is Walk for the keys that are not below one.
func (tx *Tx) WalkFrom(prefix, from string, since int64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		q := Query{Span: Span{Key: prefix, Prefix: true}, Known: since, From: max(prefix, from), Page: true}
		for page := tx.ask(q); len(page) > 0; page = tx.ask(q) {
			for _, entry := range page {
				if entry.Revision > since && !yield(entry) {
					return
				}
			}
			q.From = page[len(page)-1].Key + "\x00"
		}
	}
}

// PeekKeys is Peek without the values.
func (tx *Tx) PeekKeys(prefix string) []Entry {
	return tx.ask(Query{Span: Span{Key: prefix, Prefix: true}, Known: math.MaxInt64})
}

// Seek is Peek for the first entry under a prefix whose key, without the prefix, is not below from.
func (tx *Tx) Seek(prefix, from string) (_ Entry, found bool) {
	entries := tx.ask(Query{Span: Span{Key: prefix, Prefix: true}, From: prefix + from})
	if len(entries) == 0 {
		return Entry{}, false
	}
	return entries[0], true
}

// List is Scan, decoded.
func List[T any](tx *Tx, prefix string) []T {
	entries := tx.Scan(prefix)
	values := make([]T, len(entries))
	for i, entry := range entries {
		tx.Decode(entry, &values[i])
	}
	return values
}

// Decode decodes a scanned entry.
func (tx *Tx) Decode(entry Entry, v any) { tx.Fail(Decode(entry, v)) }

// Put sets a key to v, encoded.
func (tx *Tx) Put(key string, v any) {
	value, err := wire.MarshalStrict(v)
	tx.Fail(err)
	tx.writes[Span{Key: key}] = value
}

// Delete removes a key.
func (tx *Tx) Delete(key string) { tx.writes[Span{Key: key}] = nil }

// DeletePrefix removes every key under a prefix, where this transaction must put none.
func (tx *Tx) DeletePrefix(prefix string) { tx.writes[Span{Key: prefix, Prefix: true}] = nil }

func (tx *Tx) query(span Span) []Entry { return tx.ask(Query{Span: span}) }

func (tx *Tx) ask(q Query) []Entry { return tx.resultOf(q).Entries }

func (tx *Tx) resultOf(q Query) Result {
	if tx.err != nil {
		return Result{}
	}
	q.Revision = tx.revision
	result, err := tx.store.Read(tx.ctx, q)
	tx.Fail(err)
	tx.revision = result.Revision
	return result
}

// Fail makes a record that cannot be used count as a failed read. It does nothing for nil.
func (tx *Tx) Fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
	if err != nil && tx.running {
		panic(tx)
	}
}

func (tx *Tx) commit() Commit {
	c := Commit{Guards: tx.guards, Snapshot: tx.revision}
	for _, span := range slices.SortedFunc(maps.Keys(tx.writes), func(a, b Span) int { return strings.Compare(a.Key, b.Key) }) {
		c.Writes = append(c.Writes, Write{span, tx.writes[span]})
	}
	return c
}

// Decode decodes an entry's value.
func Decode(entry Entry, v any) error {
	if err := wire.UnmarshalStrict(entry.Value, v); err != nil {
		return fault.New(fault.Corrupt, "catalog record %q: %w", entry.Key, err)
	}
	return nil
}
