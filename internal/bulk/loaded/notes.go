package loaded

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A row that gets another key is no longer where its file put it, and nothing says which file that was.
// So whoever may do that leaves a note, which covers all of the table's loads up to a version.

// Note says what may have happened to loaded rows.
type Note byte

const (
	// Unchanged rows have the keys that their files gave them.
	Unchanged Note = 0
	// Moved rows have another primary key.
	Moved Note = kindMoved
	// Rekeyed rows have another value in some other unique key. Only a node of 0.6 asks for that, during an upgrade.
	Rekeyed Note = kindRekeyed
	// Copied rows may have been stored again under a generated key.
	Copied Note = kindCopied
	// recopied rows may have come back under keys that were not generated: by the table's own query, or by a copy.
	// That is no ground to doubt the table's other copies, or no standing copy could make its own keys.
	recopied Note = kindRecopied
	// broughtBack rows had been deleted.
	broughtBack Note = kindBack
)

// noteForCopies is for new rows that may be the table's own under other keys.
func noteForCopies(t *schema.Table) Note {
	if compat.Active() >= 6 && t.MayGenerateKey() {
		return Copied
	}
	return Moved
}

// NoteFor returns the note that a statement's change of one row calls for. Before is nil for a new row, and after for
// a deleted one. FromQuery says that a new row comes from a query, and so may be a loaded row under a new number.
func NoteFor(t *schema.Table, before, after []codec.Value, fromQuery bool) Note {
	changes := func(columns []int) bool {
		return slices.ContainsFunc(columns, func(position int) bool { return differ(before[position], after[position]) })
	}
	switch {
	case before == nil && fromQuery && t.MayGenerateKey() && t.LastLoad != 0:
		return noteForCopies(t)
	case before == nil || after == nil:
		return Unchanged
	case changes(t.Indexes[0].Columns): // even with no load, since the table may have been copied
		return Moved
	case compat.Active() < 6 && t.LastLoad != 0 && changes(t.IdentifyingColumns()):
		return Rekeyed
	}
	return Unchanged
}

func differ(a, b codec.Value) bool {
	return a.Null != b.Null || a.Int != b.Int || !bytes.Equal(a.Bytes, b.Bytes)
}

// Add leaves the note in a transaction that writes the table. It covers the loads that its snapshot sees.
// Its reads must not be locking ones.
func (n Note) Add(ctx context.Context, tx *txn.Txn, id schema.TableID) error {
	r, err := newReader(tx, id)
	if err != nil {
		return err
	}
	return r.addNote(ctx, n, r.table.LastLoad)
}

// NoteForUpdate is NoteFor for a job with some UpdatedColumns.
func NoteForUpdate(t *schema.Table, columns []int) Note {
	before, after := make([]codec.Value, len(t.Columns)), make([]codec.Value, len(t.Columns))
	for _, position := range columns {
		after[position].Null = true
	}
	return NoteFor(t, before, after, false)
}

// Note leaves one for a job that holds the table, before it publishes.
func (h History) Note(ctx context.Context, n Note) error {
	if n == Unchanged {
		return nil
	}
	return h.update(ctx, func(r *reader) error { return r.addNote(ctx, n, r.table.LastLoad) })
}

func appendVersion(key []byte, version mvcc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(version))
}

// addNote writes a key of the transaction's own, so that two which both miss the note don't conflict.
func (r *reader) addNote(ctx context.Context, n Note, upTo mvcc.Timestamp) error {
	if covered, err := r.hasNote(ctx, n, upTo); covered || err != nil {
		return err
	}
	return r.tx.Put(appendVersion(appendVersion(r.key(0, byte(n)), upTo), r.tx.Snapshot(r.table).At), []byte{})
}

func (r *reader) hasNote(ctx context.Context, n Note, load mvcc.Timestamp) (bool, error) {
	return r.hasKey(ctx, r.rangeOf(0, byte(n), appendVersion(nil, load)))
}

func (r *reader) hasAnyNote(ctx context.Context, load mvcc.Timestamp, notes ...Note) (bool, error) {
	for _, n := range notes {
		if found, err := r.hasNote(ctx, n, load); found || err != nil {
			return true, err
		}
	}
	return false, nil
}

// AsLoaded returns the table for the notes of a job, which may find a load where its statement found none.
func AsLoaded(t *schema.Table) *schema.Table {
	loaded := *t
	loaded.LastLoad = max(t.LastLoad, 1)
	return &loaded
}
