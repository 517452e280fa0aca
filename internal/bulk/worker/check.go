package worker

import (
	"context"
	"fmt"
	"slices"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// pieceEntries take a core a second or two.
const pieceEntries = 1 << 23

// Merge adds what was found in another shard or piece. It needs a map of Violations.
func (c *Checked) Merge(other Checked) {
	c.Report.Merge(other.Report)
	c.Findings.Merge(other.Findings)
	c.Problems = append(c.Problems, other.Problems...)
	c.Unjudged = append(c.Unjudged, other.Unjudged...)
	for name, rows := range other.Violations {
		c.Violations[name] += rows
	}
}

// check is one shard's or one piece's part of CHECK TABLE.
func (w *Worker) check(ctx context.Context, req CheckRequest) (_ Checked, err error) {
	if err := w.checking.Acquire(ctx, 1); err != nil {
		return Checked{}, err
	}
	defer w.checking.Release(1)
	c := w.newChecker(ctx, req)
	if req.MayCut {
		if pieces, err := c.cut(); pieces != nil || err != nil {
			return Checked{Pieces: pieces}, err
		}
	}
	if req.Piece != nil {
		testhook.Wait(ctx, "before-check-piece")
	}
	if req.Constraints && c.covers(schema.PrimaryID) {
		c.rowTests = slices.Concat(c.constraintTests(), c.generatedTests())
	}
	if err = c.run(); err == nil {
		c.reportGenerated()
	}
	if err == nil && req.Constraints && req.Probe == nil && c.covers(schema.PrimaryID) {
		err = c.checkRetirements(w.Catalog)
	}
	return c.Checked, err
}

type checker struct {
	Checked
	ctx   context.Context
	store *store.Store
	req   CheckRequest
	table *codec.Table

	skipsFilters bool
	// rowTests share the scan that digests the rows.
	rowTests []rowTest
	// misgenerated counts, by position, the rows that store another value than their column's expression gives.
	misgenerated []int
}

// rowTest looks at some fields of every row, and changes none.
type rowTest struct {
	fields pages.Fields
	look   func(*columns.Batch) error
}

func (w *Worker) newChecker(ctx context.Context, req CheckRequest) *checker {
	return &checker{ctx: w.yielding(ctx), store: w.Store, req: req, table: codec.New(req.Table)}
}

// cut returns the shard's pieces, or nil if no index is large enough to have two.
func (c *checker) cut() (pieces []Piece, _ error) {
	size := int64(pieceEntries)
	if testhook.On("small-check-pieces") {
		size = 1
	}
	positions := slices.Compact(append([]int{0}, c.req.Indexes...))
	for _, position := range positions {
		id := c.req.Table.Indexes[position].ID
		cuts, err := c.store.Cuts(c.ctx, c.whole(id), size)
		if err != nil {
			return nil, err
		}
		var lo []byte
		for _, hi := range append(cuts, nil) {
			pieces, lo = append(pieces, Piece{id, lo, hi}), hi
		}
	}
	if len(pieces) == len(positions) {
		return nil, nil
	}
	return pieces, nil
}

// covers reports whether the request is about some of an index.
func (c *checker) covers(id schema.IndexID) bool {
	return c.req.Piece == nil || c.req.Piece.Index == id
}

// run digests the shard's rows and entries, or answers the request's probe.
func (c *checker) run() (err error) {
	if c.req.Probe != nil {
		c.Findings, err = verify.Look(c.table, c.scan, *c.req.Probe)
	} else {
		c.Report, err = verify.Stored(c.table, c.req.Shard, c.scanBatches, c.req.Indexes)
	}
	return err
}

// whole is all of an index that the request covers. It also notes the filters that would let a later import repeat a key.
func (c *checker) whole(id schema.IndexID) store.LocalScan {
	t := c.req.Table
	scan := store.LocalScan{Snapshot: t.Snapshot(c.req.At)}
	scan.Lo, scan.Hi = codec.IndexBounds(c.req.Shard, t.ID, id)
	if piece := c.req.Piece; piece != nil {
		if len(piece.Hi) > 0 {
			scan.Hi = slices.Concat(scan.Lo, piece.Hi)
		}
		scan.Lo = slices.Concat(scan.Lo, piece.Lo)
	}
	if position, _ := t.Index(id); t.Indexes[position].Unique && c.req.Probe == nil && !c.skipsFilters {
		scan.Denied = func(err error) {
			c.Problems = append(c.Problems, fmt.Sprintf("index %s on shard %d: %v", t.Indexes[position].Name, c.req.Shard, err))
		}
	}
	return scan
}

func (c *checker) scan(id schema.IndexID, visit func(key, payload []byte) error) error {
	if !c.covers(id) {
		return nil
	}
	return c.store.ScanLocal(c.ctx, c.whole(id), visit)
}

// scanBatches also counts the rows apart, since an index build reads them the same way, and would have lost the same
// ones.
func (c *checker) scanBatches(
	id schema.IndexID, layout columns.Layout, fields pages.Fields, visit func(*columns.Batch) error,
) error {
	if !c.covers(id) {
		return nil
	}
	scan := c.whole(id)
	scan.Unordered = true
	if id != schema.PrimaryID {
		return c.store.ScanBatches(c.ctx, scan, layout, visit)
	}
	var scanned, counted int64
	scan.Fields, scan.Recount = slices.Clone(fields), &counted
	for _, test := range c.rowTests {
		for field, wanted := range test.fields {
			scan.Fields[field] = scan.Fields[field] || wanted
		}
	}
	err := c.store.ScanBatches(c.ctx, scan, layout, func(rows *columns.Batch) error {
		scanned += int64(rows.Len)
		for _, test := range c.rowTests {
			if err := test.look(rows); err != nil {
				return err
			}
		}
		return visit(rows)
	})
	if err == nil && scanned != counted {
		c.Problems = append(c.Problems, fmt.Sprintf("shard %d has %d rows, but its scan gave %d", c.req.Shard, counted, scanned))
	}
	return err
}
