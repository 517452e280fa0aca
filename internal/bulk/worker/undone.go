package worker

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// scanUndone visits the rows of the load that an undo takes back, given the scan of the shard as it is now.
// Each backfill moves the rows to another table, under the same keys.
func (c *corrector) scanUndone(
	ctx context.Context, now store.LocalScan, undo plan.UndoLoad, visit func(store.LoadedRow) error,
) error {
	load := undo.Load
	if load.Replaced == 0 && load.Table == c.table.Schema.ID {
		return c.Store.ScanLoad(ctx, now, load.Version, load.Removed > 0, visit)
	}
	return c.Store.WithFinder(ctx, now, func(ctx context.Context, findNow store.Finder) error {
		complete := func(row store.LoadedRow) (err error) {
			if row.Now, err = findNow(row.Key); err != nil {
				return err
			}
			return visit(row)
		}
		if load.Replaced != 0 {
			return c.scanBackfilled(ctx, undo, complete)
		}
		return c.Store.ScanLoad(ctx, c.afterLoad(ctx, load, c.shard), load.Version, load.Removed > 0, complete)
	})
}

// afterLoad scans a shard of a load's table as that load has left it.
func (s *session) afterLoad(ctx context.Context, load fence.PastLoad, shard int) store.LocalScan {
	return s.wholeShard(ctx, &schema.Table{ID: load.Table, LastLoad: load.Version}, load.Version, shard)
}

// scanBackfilled visits the rows in which a backfill's two tables differ.
func (c *corrector) scanBackfilled(ctx context.Context, undo plan.UndoLoad, visit func(store.LoadedRow) error) error {
	at, rows := undo.Load.Before(), rowComparer{table: codec.New(undo.New)}
	before, after := c.wholeShard(ctx, undo.Old, at, c.shard), c.wholeShard(ctx, undo.New, at, c.shard)
	return c.Store.WithFinder(ctx, before, func(ctx context.Context, findBefore store.Finder) error {
		return c.Store.ScanLocal(ctx, after, func(key, payload []byte) (err error) {
			row := store.LoadedRow{Key: key, After: store.Row{Payload: payload, Live: true}}
			if row.Before, err = findBefore(key); err != nil {
				return err
			}
			if same, err := rows.same(key, row.Before, row.After); same || err != nil {
				return err
			}
			return visit(row)
		})
	})
}

// rowComparer belongs to one goroutine.
type rowComparer struct {
	table  *codec.Table
	values []codec.Value
	given  []bool
}

// ticketOf is 0 if there is no row.
func (c *rowComparer) ticketOf(key []byte, stored store.Row) (mvcc.Timestamp, error) {
	p, hasTickets := c.table.Schema.Provenance()
	if !hasTickets || !stored.Live {
		return 0, nil
	}
	row, want := columns.Resize(&c.values, len(c.table.Schema.Columns)), make([]bool, len(c.table.Schema.Columns))
	clear(row)
	want[p.Ticket] = true
	err := c.table.DecodeRow(row, key, stored.Payload, want)
	return mvcc.Timestamp(row[p.Ticket].Int), err
}

// isOf reports whether a row that was written at a load's version is that load's, and not another member's of its tick.
func (c *rowComparer) isOf(load fence.PastLoad, key []byte, written store.Row) (bool, error) {
	if load.Ticket == 0 {
		return load.Keys.Has(key[codec.PrefixLen:]), nil
	} else if !written.Live {
		return false, fault.New(fault.Corrupt, "the tick of job %d has left no row under one of its keys", load.Job)
	}
	ticket, err := c.ticketOf(key, written)
	return ticket == load.Ticket, err
}

// isImportedAgain reports whether a row has the ticket of a later import than it had after the load.
func (c *rowComparer) isImportedAgain(row store.LoadedRow) (bool, error) {
	if !row.Now.Live || !row.After.Live || bytes.Equal(row.Now.Payload, row.After.Payload) {
		return false, nil
	}
	now, err := c.ticketOf(row.Key, row.Now)
	after, afterErr := c.ticketOf(row.Key, row.After)
	return now > after, errors.Join(err, afterErr)
}

// same compares two states of a row. Their bytes may differ all the same, if columns have been added or dropped.
func (c *rowComparer) same(key []byte, one, other store.Row) (bool, error) {
	if !one.Live || !other.Live || bytes.Equal(one.Payload, other.Payload) {
		return one.Live == other.Live, nil
	}
	width := len(c.table.Schema.Columns)
	both := columns.Resize(&c.values, 2*width)
	clear(both)
	a, b := both[:width], both[width:]
	if c.given == nil { // generated columns follow from the others, and an old row may have no value for a new one
		c.given = make([]bool, width)
		for _, position := range c.table.Schema.Writable() {
			c.given[position] = true
		}
	}
	err := errors.Join(c.table.DecodeRow(a, key, one.Payload, c.given), c.table.DecodeRow(b, key, other.Payload, c.given))
	return !slices.ContainsFunc(c.table.Schema.Visible, func(i int) bool { return c.given[i] && convert.Differ(a[i], b[i]) }), err
}
