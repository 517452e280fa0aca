package catalog

import (
	"context"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/cluster/catalog/evidence"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// NoteWrite is tables.NoteWrite. The LastView then has them. It makes no call if the table has them already.
func (c *Catalog) NoteWrite(ctx context.Context, t *schema.Table, notes ...schema.Note) error {
	if t.Noting(notes...) == t || compat.Active() < 8 {
		return nil
	}
	err := c.update(ctx, func(tx *kv.Tx) error {
		tables.NoteWrite(tx, t.ID, notes)
		return nil
	})
	if err == nil {
		_, _, err = c.Now(ctx)
	}
	return err
}

// LastSeen is a table as it is now, or as it was just before it was dropped or truncated.
type LastSeen struct {
	Table schema.TableID
	At    mvcc.Timestamp
	View  *View
}

// LastSeen finds a table by its FirstID. It is fault.TooOld once that is no longer kept.
func (c *Catalog) LastSeen(ctx context.Context, first schema.TableID) (LastSeen, error) {
	now, view, err := c.Now(ctx)
	if err != nil {
		return LastSeen{}, err
	}
	t, found := view.TableByID(first)
	if !found {
		t, found = view.SuccessorOf(first)
	}
	if found {
		return LastSeen{t.ID, now, view}, nil
	}
	return result(ctx, c, func(tx *kv.Tx) (LastSeen, error) {
		record, revision := tables.DroppedByFirstID(tx, first)
		if revision == 0 {
			return LastSeen{}, past.ErrTooOld
		}
		at := mvcc.At(revision, 0) - 1
		t, err := past.TableAt(tx, record.ID, at)
		if err != nil {
			return LastSeen{}, err
		} else if t == nil || record.Loss != nil {
			return LastSeen{}, past.ErrTooOld
		}
		return LastSeen{t.ID, at, tables.ViewOf(t, evidence.ReadLosses(tx))}, nil
	})
}
