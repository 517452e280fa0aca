package loaded

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// A staging table that DELETE clears keeps its history. So that copies can tell one night from the next,
// whoever deletes all of a table's rows, or loads it and finds none, records that.

// emptying says that no row of a snapshot is left. The zero emptying speaks of no row.
type emptying struct {
	Of mvcc.Snapshot
	// Job, unless 0, must have succeeded for that to hold.
	Job uint64 `cbor:",omitempty"`
}

// took reports whether the rows of a load were among them.
func (e emptying) took(job uint64, version mvcc.Timestamp) bool {
	return e.Of.At != 0 && version <= e.Of.LastLoad && !e.Of.Overtaken.Has(job)
}

// NoteEmptied is for a transaction that has deleted all the rows which it saw at a time.
func NoteEmptied(tx *txn.Txn, t *schema.Table, at mvcc.Timestamp) error {
	r, err := newReader(tx, t.ID)
	if err != nil {
		return err
	}
	return r.putEmptying(at, emptying{Of: t.Snapshot(at)})
}

// NoteEmptied is for a job that removes all rows, before it publishes.
func (h History) NoteEmptied(ctx context.Context, job catalog.Job) error {
	at := job.FirstVersion()
	table, err := h.Catalog.TableAt(ctx, h.Table, at)
	if err != nil || table == nil {
		return err
	}
	return h.update(ctx, func(r *reader) error { return r.putEmptying(at, emptying{table.Snapshot(at), job.ID}) })
}

// MayBeEmptiedAfter reports whether a table may have been emptied since it was as given. Its reads must not be locking ones.
func MayBeEmptiedAfter(ctx context.Context, tx *txn.Txn, id schema.TableID, then *schema.Table) (may bool, _ error) {
	r, err := newReader(tx, id)
	if err != nil {
		return false, err
	}
	err = scan(ctx, r, r.rangeOf(0, kindEmptied, appendVersion(nil, then.LastLoad)), func(_ []byte, e emptying) error {
		may = may || e.Of.LastLoad >= then.LastLoad
		return nil
	})
	return may, err
}

func (r *reader) putEmptying(at mvcc.Timestamp, e emptying) error {
	if compat.Active() < 6 {
		return nil
	}
	return r.put(appendVersion(r.key(0, kindEmptied), at), e)
}

func (r *reader) noteIfEmpty(ctx context.Context) error {
	if occupied, err := r.hasRowsQuickly(ctx); occupied || err != nil {
		return err
	}
	return r.putEmptying(r.tx.ReadAt(), emptying{Of: r.tx.Snapshot(r.table)})
}

// lastEmptying returns the latest, unless its rows may have come back: by an undo, or by a query and under new keys.
func (h History) lastEmptying(ctx context.Context, r *reader) (last emptying, _ error) {
	in := r.rangeOf(0, kindEmptied, nil)
	in.Reverse = true
	err := scan(ctx, r, in, func(_ []byte, e emptying) error {
		jobs, err := h.Catalog.JobsAt(ctx, r.tx.ReadAt(), []uint64{e.Job})
		if err == nil && (e.Job == 0 || jobs[e.Job].State == catalog.Succeeded) {
			last, err = e, io.EOF
		}
		return err
	})
	if !errors.Is(err, io.EOF) {
		return emptying{}, err
	}
	if undone, err := r.hasNote(ctx, broughtBack, last.Of.LastLoad+1); undone || err != nil {
		return emptying{}, err
	}
	in = r.rangeOf(0, kindCopied, appendVersion(appendVersion(nil, last.Of.LastLoad), last.Of.At))
	in.Spans[0].Hi = appendVersion([]byte{kindCopied}, last.Of.LastLoad+1)
	if copied, err := r.hasKey(ctx, in); copied || err != nil {
		return emptying{}, err
	}
	return last, nil
}

// NoteBringingBack is for an undo that brings rows back, before it publishes. They may have any earlier values.
func (h History) NoteBringingBack(ctx context.Context, job catalog.Job) error {
	if compat.Active() < 6 {
		return nil
	}
	return h.update(ctx, func(r *reader) error {
		edits, err := r.editsOf(ctx, append(UpdatedColumns(r.table, func(schema.Column) bool { return true }), AllColumns))
		if err == nil && len(edits) > 0 {
			err = r.addEdits(ctx, slices.Sorted(maps.Keys(edits)), job.ID, job.ID)
		}
		if err != nil {
			return err
		}
		return r.addNote(ctx, broughtBack, job.Version)
	})
}
