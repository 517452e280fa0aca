package worker

import (
	"context"
	"fmt"

	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// check is one shard's part of CHECK TABLE.
func (w *Worker) check(ctx context.Context, req CheckRequest) (_ Checked, err error) {
	if err := w.checking.Acquire(ctx, 1); err != nil {
		return Checked{}, err
	}
	defer w.checking.Release(1)
	c := w.newChecker(ctx, req)
	err = c.run()
	for _, index := range req.Table.Indexes {
		if req.Probe == nil && index.Unique && !index.WriteOnly && err == nil {
			err = w.Store.CheckUnions(c.ctx, c.whole(index.ID))
		}
	}
	if req.Constraints && err == nil {
		err = c.countViolations()
	}
	return c.Checked, err
}

type checker struct {
	Checked
	ctx   context.Context
	store *store.Store
	req   CheckRequest
	table *codec.Table
}

func (w *Worker) newChecker(ctx context.Context, req CheckRequest) *checker {
	return &checker{ctx: w.yielding(ctx), store: w.Store, req: req, table: codec.New(req.Table)}
}

// run digests the shard's rows and entries, or answers the request's probe.
func (c *checker) run() (err error) {
	if c.req.Probe != nil {
		c.Findings, err = verify.Look(c.table, c.scan, *c.req.Probe)
	} else {
		c.Report, err = verify.Stored(c.table, c.req.Shard, c.scanRows, c.scan, c.req.Indexes)
	}
	return err
}

// whole also notes the filters that would let a later import repeat a key.
func (c *checker) whole(id schema.IndexID) store.LocalScan {
	t := c.req.Table
	scan := store.LocalScan{Snapshot: t.Snapshot(c.req.At)}
	scan.Lo, scan.Hi = codec.IndexBounds(c.req.Shard, t.ID, id)
	if position, _ := t.Index(id); t.Indexes[position].Unique && c.req.Probe == nil {
		scan.Denied = func(err error) {
			c.Problems = append(c.Problems, fmt.Sprintf("index %s on shard %d: %v", t.Indexes[position].Name, c.req.Shard, err))
		}
	}
	return scan
}

func (c *checker) scan(id schema.IndexID, visit func(key, payload []byte) error) error {
	return c.store.ScanLocal(c.ctx, c.whole(id), visit)
}

// scanRows reads as a query does, unless it can take whole pages. An index build
// takes those the same way, and would have lost the same rows, so they are then counted apart.
func (c *checker) scanRows(fields pages.Fields, visit func(*columns.Batch) error) error {
	rows, layout := c.whole(schema.PrimaryID), c.table.Layout(0)
	if rows.Fields = fields; c.store.RunsOverlap(rows) {
		return verify.InBatches(layout, func(add func(key, payload []byte) error) error { return c.store.ScanLocal(c.ctx, rows, add) }, visit)
	}
	counted, err := c.store.CountLocal(c.ctx, store.LocalScan{Snapshot: rows.Snapshot, Lo: rows.Lo, Hi: rows.Hi})
	if err != nil {
		return err
	}
	var scanned int64
	err = c.store.ScanBatches(c.ctx, rows, layout, func(rows *columns.Batch) error {
		scanned += int64(rows.Len)
		return visit(rows)
	})
	if scanned != counted {
		c.Problems = append(c.Problems, fmt.Sprintf("shard %d has %d rows, but its scan gave %d", c.req.Shard, counted, scanned))
	}
	return err
}
