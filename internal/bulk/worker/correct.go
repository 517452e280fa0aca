package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// corrector is the task of one shard, on a replica of it. It finds the stored rows that go, and the rows of
// the job's draft that come. No writer can change either until the job ends, so any attempt finds the same.
type corrector struct {
	*session
	table    *codec.Table
	shard    int
	snapshot mvcc.Snapshot
	// selection is nil unless the job has a condition.
	selection *encode.Selection
	removal   *encode.Removal
	retiring  *plan.Retiring
	// selected counts the rows that meet it and get deletions.
	selected int64
	// generatedFrom is as in plan.ApplyDraft.
	generatedFrom uint64
	// metLater is set once a later import's row has had one of the draft's keys.
	metLater bool

	add, remove func(*columns.Batch) error
	result      plan.Result
}

// laterStreams are those of an output from one on: the unique entries follow the rows, and the deletions all that is added.
type laterStreams struct {
	encode.Output
	first int
}

func (d laterStreams) Add(stream int, segment *segments.Segment) error {
	return d.Output.Add(d.first+stream, segment)
}

func (t *task) removeRows(ctx context.Context) (plan.Result, error) {
	return t.correct(ctx, func(*corrector) error { return nil })
}

func (t *task) applyDraft(ctx context.Context, kind plan.ApplyDraft) (plan.Result, error) {
	return t.correct(ctx, func(c *corrector) error {
		c.generatedFrom = kind.GeneratedFrom
		return c.applyDraft(ctx, t.req.Keepers[c.shard], t.req.Assignment, t.out)
	})
}

// correct removes the rows that meet the job's condition, if it has one, and then does the rest of the task.
func (t *task) correct(ctx context.Context, rest func(*corrector) error) (_ plan.Result, err error) {
	s, req, added, out := t.session, t.req, t.partitioner, t.out
	shard, _ := req.Recipe.Correction.Host(req.Assignment.Task)
	c := &corrector{session: s, shard: shard, table: codec.New(req.Recipe.Table), snapshot: req.Recipe.Snapshot, retiring: req.Retiring}
	if !req.Recipe.Options.DryRun {
		if c.table, err = s.claimedTable(ctx); err != nil {
			return c.result, err
		}
		c.snapshot = cmp.Or(c.snapshot, c.table.Schema.Snapshot(req.Version))
	}
	removed, deletions := s.takePartitioner(), laterStreams{out, len(s.shuffled)}
	defer s.putPartitioner(removed)
	c.removal = encode.NewRemoval(c.table, shard)
	c.add = func(rows *columns.Batch) error { return added.Add(rows, shard, out) }
	c.remove = func(rows *columns.Batch) error {
		if c.dropRetired(rows); rows.Len == 0 {
			return nil
		} else if err := c.removal.Reduce(ctx, rows); err != nil {
			return err
		}
		return removed.Add(rows, shard, deletions)
	}
	if where := req.Recipe.Removes; where != nil {
		if c.selection, err = encode.NewSelection(ctx, c.table, *where); err == nil {
			err = c.removeSelected(ctx)
		}
	}
	if err == nil {
		err = rest(c)
	}
	if err == nil {
		err = c.countRetired(ctx)
	}
	if err == nil {
		err = removed.Flush(deletions)
	}
	c.result.Corrected.Removed = c.removal.Report()
	return c.result, fault.AboutStored(err)
}

func (c *corrector) scanOf(ctx context.Context, lo, hi []byte, want []bool) store.LocalScan {
	scan := store.LocalScan{Snapshot: c.snapshot, Lo: lo, Hi: hi, Fields: c.table.Fields(0, want), Issued: !c.recipe.Options.DryRun}
	if scan.Pace = func(n int) error { return c.pace(ctx, n) }; c.selection != nil {
		scan.Fields = c.selection.Fields(want)
	}
	return scan
}

func (c *corrector) removeSelected(ctx context.Context) error {
	lo, hi := c.selection.Span(c.shard)
	scan := c.scanOf(ctx, lo, hi, c.removal.Columns())
	scan.Where, scan.Retiring = c.selection.Constraints(), c.retiring.For(c.table, c.snapshot.At)
	for _, part := range c.besideRetired(scan) {
		if err := c.removeSelectedIn(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// removeSelectedIn fails unless it has judged as many rows as the store counts by other means.
func (c *corrector) removeSelectedIn(ctx context.Context, scan store.LocalScan) error {
	var judged, counted int64
	scan.Recount = &counted
	err := c.Store.ScanBatches(ctx, scan, c.table.Layout(0), func(rows *columns.Batch) error {
		return c.selection.Each(rows, func(matches *columns.Batch, of int) error {
			judged, c.selected = judged+int64(of), c.selected+int64(matches.Len)
			c.noteLongest(matches)
			c.countInHoles(matches)
			return c.remove(matches)
		})
	})
	if err != nil {
		return err
	}
	return confirmScan(c.shard, counted, judged)
}

func (c *corrector) noteLongest(rows *columns.Batch) {
	if rows.Len == 1 { // a long row comes alone
		c.result.Longest = max(c.result.Longest, columns.Size(rows.Payload()))
	}
}

func (c *corrector) applyDraft(ctx context.Context, keeper placement.NodeID, a plan.Assignment, out encode.Output) error {
	draft, release, err := c.draft(ctx, keeper)
	defer release()
	if err != nil {
		return err
	} else if c.recipe.Merges() {
		return c.mergeDraft(ctx, draft.Rows, a)
	}
	var built loggedReport
	if len(draft.Report) > 0 {
		if err := wire.Unmarshal(draft.Report, &built); err != nil {
			return err
		}
	}
	rows, aside := splitAside(draft.Rows)
	skipping, dryRun := c.recipe.Options.OnDuplicate == plan.Skip, c.recipe.Options.DryRun
	var unchanged bool
	if skipping {
		unchanged, err = c.applySkips(ctx, rows, aside)
	} else {
		unchanged, err = c.applyReplacements(ctx, rows, built.Inherited.Legacies)
	}
	if err != nil || len(rows) == 0 {
		return err
	} else if unchanged && !dryRun {
		return c.keep(ctx, rows, built, out)
	}
	add := c.addDraft
	if skipping || c.metLater {
		add = c.addUnstored
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		if skipping || dryRun {
			err = add(ctx, rows[i], asTheyAre)
		} else {
			err = c.addReplacing(ctx, rows[i], aside, add)
		}
	}
	return err
}

// applySkips reports whether the rows that were set aside are still exactly those to be skipped. It adds those that are not.
func (c *corrector) applySkips(ctx context.Context, rows, aside []shard.DraftFile) (unchanged bool, err error) {
	for i := 0; i < len(aside) && err == nil; i++ {
		err = c.addUnstored(ctx, aside[i], asTheyAre)
	}
	for i := 0; i < len(rows) && err == nil && !c.recipe.Options.DryRun; i++ {
		err = c.eachStored(ctx, rows[i], c.removal.Columns(), func(_, _ []byte, _ bool) error { return errEnough })
	}
	if errors.Is(err, errEnough) {
		return false, nil
	}
	return c.result.Rows.Count == 0, err // a shard's rows of one load never overlap
}

// applyReplacements removes the replaced rows, and reports whether they are still those from which the draft has inherited.
func (c *corrector) applyReplacements(ctx context.Context, rows []shard.DraftFile, inherited verify.Digest) (unchanged bool, err error) {
	var legacies verify.Digest
	for i := 0; i < len(rows) && err == nil; i++ {
		err = c.removeReplaced(ctx, rows[i], &legacies)
	}
	return legacies == inherited && !c.metLater, err
}

// draftAdder adds rows of a draft's file, once edit has had them.
type draftAdder func(ctx context.Context, file shard.DraftFile, edit func(*columns.Batch) error) error

func asTheyAre(*columns.Batch) error { return nil }

// keep sends the unique entries of rows that stay in their files. Their builder has found what they call for.
func (c *corrector) keep(ctx context.Context, files []shard.DraftFile, built loggedReport, out encode.Output) error {
	c.result.Rows, c.result.Corrected.Keeping = built.Have[schema.PrimaryID], []int{c.shard}
	unique, want := c.shuffled[1:], make([]bool, len(c.table.Schema.Columns))
	for _, index := range unique {
		for _, column := range c.table.Schema.Indexes[index].Columns {
			want[column] = true
		}
	}
	entries, streams := encode.NewPartitioner(c.planned, unique), laterStreams{out, 1}
	defer entries.Close()
	entries.Memory = c.segmentMemory()
	for i := 0; i < len(files) && len(unique) > 0; i++ {
		err := packed.ReadColumns(packed.File{Path: files[i].Path}, c.table.Layout(0), c.table.Fields(0, want), func(rows *columns.Batch) error {
			c.noteLongest(rows)
			return cmp.Or(c.pace(ctx, columns.Size(rows.Columns)), yield.Pause(ctx), entries.Add(rows, c.shard, streams))
		})
		if err != nil {
			return err
		}
	}
	return entries.Flush(streams)
}

// draft is on the shard's replicas. That of a dry run has stayed with its keeper.
func (c *corrector) draft(ctx context.Context, keeper placement.NodeID) (_ shard.Draft, release func(), err error) {
	if c.recipe.Options.DryRun {
		return c.dryDraft(ctx, keeper, draftRequest{Job: c.job, Snapshot: c.recipe.Snapshot, Shard: c.shard})
	}
	draft, err := c.Store.Draft(ctx, c.shard, c.job)
	return draft, func() {}, err
}

// eachStored visits the stored rows that have a key of the file, but for those that the condition removes anyway.
// One stays if the job skips such rows, or if a later import has brought it.
func (c *corrector) eachStored(
	ctx context.Context, file shard.DraftFile, want []bool, visit func(key, payload []byte, stays bool) error,
) error {
	lo, hi := codec.IndexBounds(c.shard, c.table.Schema.ID, schema.PrimaryID)
	skipping := c.recipe.Options.OnDuplicate == plan.Skip
	row, ticket := make([]codec.Value, len(want)), make([]bool, len(want))
	if p, ok := c.table.Schema.Provenance(); ok && !skipping {
		want = slices.Clone(want)
		want[p.Ticket], ticket[p.Ticket] = true, true
	}
	return c.Store.ScanShared(ctx, c.scanOf(ctx, lo, hi, want), file.Path, func(key, payload []byte) error {
		if c.advance(1); c.selection != nil {
			if removed, err := c.selection.Has(key, payload); removed || err != nil {
				return err
			}
		}
		if err := c.refuseGenerated(key); err != nil {
			return err
		}
		if err := c.table.CheckOldKey(key, payload); err != nil {
			return err
		}
		if skipping {
			return visit(key[codec.PrefixLen:], payload, true)
		}
		if err := c.table.DecodeRow(row, key, payload, ticket); err != nil {
			return err
		}
		return visit(key[codec.PrefixLen:], payload, c.table.IsLater(row, c.recipe.Ticket))
	})
}

// refuseGenerated fails if a writer has used an id that the job made up. The two rows have nothing to do with each other.
func (c *corrector) refuseGenerated(key []byte) error {
	if c.generatedFrom == 0 {
		return nil
	}
	t := c.table.Schema
	position, _ := t.AutoIncrementColumn()
	if !slices.Contains(t.Indexes[0].Columns, position) {
		return nil
	}
	row, want := make([]codec.Value, len(t.Columns)), make([]bool, len(t.Columns))
	want[position] = true
	if err := c.table.DecodeRow(row, key, nil, want); err != nil {
		return err
	} else if id := row[position].Int; uint64(id) < c.generatedFrom || id < 0 && !t.Columns[position].Type.Unsigned {
		return nil
	}
	return fault.New(fault.Duplicate, "Duplicate entry '%s' for key '%s.PRIMARY': a writer has used an AUTO_INCREMENT value that the job had generated", c.table.Describe(0, key), t.Name)
}

func (c *corrector) removeReplaced(ctx context.Context, file shard.DraftFile, legacies *verify.Digest) error {
	const cutBytes = 128 << 10
	var cutter columns.Cutter
	flush := func() error {
		if cutter.Len() == 0 {
			return nil
		}
		c.result.Corrected.Replaced += int64(cutter.Len())
		if err := c.remove(cutter.Cut(c.table.Layout(0))); err != nil {
			return err
		}
		return yield.Pause(ctx)
	}
	h, want := newHeirs(c.table, c.shard), slices.Clone(c.removal.Columns())
	c.table.WantProvenance(want)
	err := c.eachStored(ctx, file, want, func(key, payload []byte, stays bool) error {
		if stays {
			c.metLater = true
			return nil
		} else if err := h.decode(key, payload); err != nil {
			return err
		}
		h.note(legacies)
		cutter.Add(key, payload)
		if cutter.Len() < columns.BatchLen && cutter.Size() < cutBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

var errEnough = errors.New("the visitor has seen enough")

// addUnstored is a draftAdder that leaves out the rows whose keys belong to stored ones that stay.
func (c *corrector) addUnstored(ctx context.Context, file shard.DraftFile, edit func(*columns.Batch) error) error {
	var scanErr error
	next, stop := iter.Pull(func(yield func([]byte) bool) {
		scanErr = c.eachStored(ctx, file, c.removal.Columns(), func(key, _ []byte, stays bool) error {
			if stays && !yield(key) {
				return errEnough
			}
			return nil
		})
	})
	defer stop()
	var joiner columns.Joiner
	var hasher verify.Hasher
	var one columns.Batch
	var skipped []int
	// A shard may have a few times its share of the keys.
	listedBytes := max(min(4*skips.MostBytes/c.table.Schema.Shards, skips.MostBytes), 1<<10)
	key := codec.AppendPrefix(nil, c.shard, c.table.Schema.ID, schema.PrimaryID)
	stored, more := next()
	err := c.addDraft(ctx, file, func(rows *columns.Batch) error {
		if !more {
			return cmp.Or(scanErr, edit(rows))
		}
		skipped = skipped[:0]
		keys := joiner.Join(nil, rows.Key(), nil, rows.Len)
		for i := 0; i < rows.Len && more; i++ {
			if bytes.Equal(keys.Cells[i].In(keys.Text), stored) {
				rows.Slice(&one, i, i+1)
				c.result.Corrected.Skipped.Merge(hasher.Rows(&one))
				key = append(key[:codec.PrefixLen], stored...)
				c.result.Corrected.SkippedKeys.Add(key, listedBytes)
				skipped = append(skipped, i)
				stored, more = next()
			}
		}
		rows.Remove(skipped)
		if rows.Len == 0 {
			return nil
		}
		return edit(rows)
	})
	if err == nil && more {
		return fault.New(fault.Internal, "the draft lacks a key that was found in it")
	}
	return errors.Join(err, scanErr)
}

// addDraft is a draftAdder for all rows that edit leaves.
func (c *corrector) addDraft(ctx context.Context, file shard.DraftFile, edit func(*columns.Batch) error) error {
	var hasher verify.Hasher
	return c.readDraft(ctx, file, c.table.Layout(0), func(rows *columns.Batch) error {
		if err := edit(rows); err != nil || rows.Len == 0 {
			return err
		}
		c.result.Rows.Merge(hasher.Rows(rows))
		c.noteLongest(rows)
		return c.add(rows)
	})
}

// readDraft fails at its end unless the file has the hash under which it was staged.
func (c *corrector) readDraft(ctx context.Context, file shard.DraftFile, layout columns.Layout, visit func(*columns.Batch) error) error {
	layoutOf := func(*packed.Run) (columns.Layout, error) { return layout, nil }
	_, hash, err := packed.ReadBack(packed.File{Path: file.Path}, layoutOf, func(rows *columns.Batch) error {
		if err := errors.Join(c.pace(ctx, columns.Size(rows.Columns)), yield.Pause(ctx)); err != nil {
			return err
		}
		return visit(rows)
	})
	if err == nil && !c.recipe.Options.DryRun && hash != file.Hash {
		err = fault.New(fault.Corrupt, "this node's copy of the job's sorted input on shard %d is damaged", c.shard)
	}
	return err
}

// sample counts the rows of one shard that meet a condition, until it has enough.
func (w *Worker) sample(ctx context.Context, req SampleRequest) (enough bool, err error) {
	table := codec.New(req.Table)
	selection, err := encode.NewSelection(ctx, table, req.Where)
	if err != nil {
		return false, err
	}
	scan := store.LocalScan{Snapshot: req.Table.Snapshot(req.At), Fields: selection.Fields(nil), Where: selection.Constraints()}
	if scan.Lo, scan.Hi = selection.Span(req.Shard); bytes.Compare(scan.Lo, scan.Hi) >= 0 {
		return false, nil
	}
	if req.EnoughIfLarge > 0 {
		const largeTable = 256 << 20
		size, err := w.Store.IndexBytes(ctx, scan)
		if err != nil {
			return false, err
		} else if size*uint64(req.Table.Shards) >= largeTable {
			req.Enough = req.EnoughIfLarge
		}
	}
	err = w.Store.ScanBatches(ctx, scan, table.Layout(0), func(rows *columns.Batch) error {
		return selection.Each(rows, func(matches *columns.Batch, _ int) error {
			if req.Enough -= matches.Len; req.Enough <= 0 {
				return errEnough
			}
			return nil
		})
	})
	if errors.Is(err, errEnough) {
		return true, nil
	}
	return false, err
}
