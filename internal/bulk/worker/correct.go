package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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

	// The entries of the rows that come go through added to out, and those of the rows that go through removed to deletions.
	added, removed *encode.Partitioner
	out, deletions encode.Output
	unchanged      *encode.Unchanged
	hasher         verify.Hasher
	result         plan.Result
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
	out := &shardOutput{Output: t.out}
	out.shard, _ = t.recipe.Correction.Host(t.req.Assignment.Task)
	t.out = out
	result, err := t.correct(ctx, func(c *corrector) error {
		c.generatedFrom = kind.GeneratedFrom
		err := c.applyDraft(ctx, t.req.Keepers[c.shard], t.req.Assignment)
		if err == nil && t.req.GlanceAt != nil {
			req := GlanceRequest{Lineup: LineupOf(c.recipe), Sought: *t.req.GlanceAt}
			req.Lineup.Snapshot = c.snapshot
			c.result.Corrected.Glimpse, err = c.glance(ctx, req, c.shard)
		}
		return err
	})
	if err == nil {
		err = t.partitioner.Flush(out)
	}
	if out.travels {
		t.collectorOf(t.req.Owned).start(t.req.Peers)
	} else {
		result.Corrected.Local = []int{out.shard}
	}
	return result, err
}

// correct removes the rows that meet the job's condition, if it has one, and then does the rest of the task.
func (t *task) correct(ctx context.Context, rest func(*corrector) error) (_ plan.Result, err error) {
	s, req := t.session, t.req
	shard, _ := req.Recipe.Correction.Host(req.Assignment.Task)
	c := &corrector{session: s, shard: shard, table: codec.New(req.Recipe.Table), snapshot: req.Recipe.Snapshot, retiring: req.Retiring}
	if !req.Recipe.Options.DryRun {
		if c.table, err = s.claimedTable(ctx); err != nil {
			return c.result, err
		}
		c.snapshot = cmp.Or(c.snapshot, c.table.Schema.Snapshot(req.Version))
	}
	c.added, c.out = t.partitioner, t.out
	c.removed, c.deletions = s.takePartitioner(), laterStreams{t.out, len(s.shuffled)}
	defer s.putPartitioner(c.removed)
	c.removal, c.unchanged = encode.NewRemoval(c.table, shard), encode.NewUnchanged(c.table, shard, s.shuffled)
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
		err = c.removed.Flush(c.deletions)
	}
	c.result.Corrected.Removed, c.result.Corrected.Unchanged = c.removal.Report(), c.unchanged.Digests()
	return c.result, fault.AboutStored(err)
}

func (c *corrector) add(rows *columns.Batch) error { return c.added.Add(rows, c.shard, c.out) }

func (c *corrector) remove(ctx context.Context, rows *columns.Batch) error {
	return c.put(ctx, new(columns.Batch), rows)
}

// put adds some rows and removes some stored ones, but leaves the unique entries that they have in common. Either may be empty.
func (c *corrector) put(ctx context.Context, rows, stored *columns.Batch) (err error) {
	var inRows, inStored encode.Omissions
	if c.dropRetired(stored); stored.Len > 0 {
		if err := c.removal.Reduce(ctx, stored); err != nil {
			return err
		} else if rows.Len > 0 {
			inRows, inStored = c.unchanged.Find(rows, stored)
		}
		err = c.removed.AddExcept(stored, c.shard, inStored, c.deletions)
	}
	if rows.Len == 0 || err != nil {
		return err
	}
	return c.added.AddExcept(rows, c.shard, inRows, c.out)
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
			return c.remove(ctx, matches)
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

func (c *corrector) applyDraft(ctx context.Context, keeper placement.NodeID, a plan.Assignment) error {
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
	if c.recipe.Options.OnDuplicate == plan.Skip {
		return c.applySkips(ctx, rows, aside, built)
	}
	return c.applyReplacements(ctx, rows, aside, built)
}

// applySkips adds the rows that were set aside and are not to be skipped after all. It keeps the others' files, if that
// was none and none of those is to be skipped.
func (c *corrector) applySkips(ctx context.Context, rows, aside []shard.DraftFile, built loggedReport) (err error) {
	for i := 0; i < len(aside) && err == nil; i++ {
		err = c.addUnstored(ctx, aside[i])
	}
	keeps := !c.recipe.Options.DryRun && c.result.Rows.Count == 0 // a shard's rows of one load never overlap
	for i := 0; i < len(rows) && keeps && err == nil; i++ {
		err = c.eachStored(ctx, rows[i], c.removal.Columns(), func(_, _ []byte, _ bool) error { return errEnough })
	}
	if errors.Is(err, errEnough) {
		keeps, err = false, nil
	}
	if keeps && len(rows) > 0 && err == nil {
		return c.keep(ctx, rows, built)
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = c.addUnstored(ctx, rows[i])
	}
	return err
}

// keep sends the unique entries of rows that stay in their files. Their builder has found what they call for.
func (c *corrector) keep(ctx context.Context, files []shard.DraftFile, built loggedReport) error {
	c.result.Rows, c.result.Corrected.Keeping = built.Have[schema.PrimaryID], []int{c.shard}
	unique, want := c.shuffled[1:], make([]bool, len(c.table.Schema.Columns))
	for _, index := range unique {
		for _, column := range c.table.Schema.Indexes[index].Columns {
			want[column] = true
		}
	}
	entries, streams := encode.NewPartitioner(c.planned, unique), laterStreams{c.out, 1}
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

// storedWalk is a keyWalk of eachStored, with what that says of the current key.
type storedWalk struct {
	*keyWalk
	payload []byte
	stays   bool
}

func (c *corrector) walkStored(ctx context.Context, files []shard.DraftFile, want []bool) *storedWalk {
	w := new(storedWalk)
	w.keyWalk = newKeyWalk(func(visit func(key []byte) error) (err error) {
		for i := 0; i < len(files) && err == nil; i++ {
			err = c.eachStored(ctx, files[i], want, func(key, payload []byte, stays bool) error {
				w.payload, w.stays = payload, stays
				return visit(key)
			})
		}
		return err
	})
	return w
}

var errEnough = errors.New("the visitor has seen enough")

// addUnstored adds the rows of a draft's file whose keys are not stored.
func (c *corrector) addUnstored(ctx context.Context, file shard.DraftFile) error {
	stored := c.walkStored(ctx, []shard.DraftFile{file}, c.removal.Columns())
	var joiner columns.Joiner
	var skipped []int
	err := c.readDraft(ctx, file, c.table.Layout(0), func(rows *columns.Batch) error {
		skipped = skipped[:0]
		keys := joiner.Join(nil, rows.Key(), nil, rows.Len)
		for i, cell := range keys.Cells {
			if stored.has(cell.In(keys.Text)) {
				skipped = append(skipped, i)
			}
		}
		if c.admit(rows, skipped); rows.Len == 0 {
			return nil
		}
		return c.add(rows)
	})
	return cmp.Or(stored.close(), err)
}

// admit takes the skipped rows out of a draft's batch, and accounts for those and for the rest.
func (c *corrector) admit(rows *columns.Batch, skipped []int) {
	// A shard may have a few times its share of the keys.
	listedBytes := max(min(4*skips.MostBytes/c.table.Schema.Shards, skips.MostBytes), 1<<10)
	key := codec.AppendPrefix(nil, c.shard, c.table.Schema.ID, schema.PrimaryID)
	var one columns.Batch
	for _, i := range skipped {
		rows.Slice(&one, i, i+1)
		c.result.Corrected.Skipped.Merge(c.hasher.Rows(&one))
		key = columns.AppendEntry(key[:codec.PrefixLen], rows.Key(), i)
		c.result.Corrected.SkippedKeys.Add(key, listedBytes)
	}
	if rows.Remove(skipped); rows.Len > 0 {
		c.result.Rows.Merge(c.hasher.Rows(rows))
		c.noteLongest(rows)
	}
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
