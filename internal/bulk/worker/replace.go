package worker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// A row that replaces a stored one keeps that one's origin and first key. The builder of a large draft gives them to it, so
// that the draft's files can be kept, and sets a copy of the row aside as it came. Writers may still change the stored rows
// until the draft is staged. So both passes digest what the replaced rows hand on, and a shard where they differ is written again.

// onlySorts reports whether a draft leaves the stored rows to the last pass. A few scattered keys open nearly all of a
// night's pages, which costs several times as much as writing their rows again: see journal/corrections-by-their-rows.md.
func (r BuildRequest) onlySorts() bool {
	return r.Recipe.Options.OnDuplicate == plan.Replace && r.Recipe.IsSmall(r.Bytes) && !testhook.On("keep-small-drafts")
}

// heirs gives rows what those that they replace hand on.
type heirs struct {
	table *codec.Table
	// want marks the columns that it reads of a stored row, and row has them.
	want    []bool
	row     []codec.Value
	key     []byte
	noted   []byte
	stamper *codec.Stamper
	hasher  verify.Hasher
}

func newHeirs(table *codec.Table, shard int) *heirs {
	t := table.Schema
	h := &heirs{table: table, want: make([]bool, len(t.Columns)), row: make([]codec.Value, len(t.Columns)), stamper: table.NewStamper()}
	h.key = codec.AppendPrefix(nil, shard, t.ID, t.Indexes[0].ID)
	table.WantProvenance(h.want)
	return h
}

// wholeKey is valid until the next call.
func (h *heirs) wholeKey(key []byte) []byte {
	h.key = append(h.key[:codec.PrefixLen], key...)
	return h.key
}

func (h *heirs) decode(key, payload []byte) error {
	return h.table.DecodeRow(h.row, h.wholeKey(key), payload, h.want)
}

// note digests what the decoded row hands on.
func (h *heirs) note(legacies *verify.Digest) {
	p, _ := h.table.Schema.Provenance()
	h.noted = append(binary.BigEndian.AppendUint64(h.noted[:0], uint64(h.row[p.Origin].Int)), h.row[p.FirstKey].Bytes...)
	legacies.Add(h.key, h.noted)
}

// legacy is what a stored row hands on, if anything.
type legacy struct {
	origin   int64
	firstKey []byte
	none     bool
}

// legacy is that of the decoded row.
func (h *heirs) legacy() legacy {
	p, _ := h.table.Schema.Provenance()
	return legacy{origin: h.row[p.Origin].Int, firstKey: bytes.Clone(h.row[p.FirstKey].Bytes)}
}

// inherit gives each row its legacy, and accounts for the change.
func (h *heirs) inherit(rows *columns.Batch, edits *verify.Edits, legacies []legacy) {
	p, _ := h.table.Schema.Provenance()
	edits.Before.Merge(h.hasher.Rows(rows))
	h.stamper.Replace(rows, func([]byte) []codec.Value {
		own := legacies[0]
		if legacies = legacies[1:]; own.none {
			return nil
		}
		h.row[p.Origin], h.row[p.FirstKey] = codec.Value{Int: own.origin}, codec.Value{Bytes: own.firstKey}
		return h.row
	})
	edits.After.Merge(h.hasher.Rows(rows))
}

// buildReplacing builds the draft of a job that replaces rows, given the scan of those that are stored.
func (b *builder) buildReplacing(ctx context.Context, table *codec.Table, scan store.LocalScan) (repeated [][]byte, err error) {
	h, report := newHeirs(table, b.req.Shard), &b.inherited
	var selection *encode.Selection
	if scan.Fields = table.Fields(0, h.want); b.req.Recipe.Removes != nil {
		if selection, err = encode.NewSelection(ctx, table, *b.req.Recipe.Removes); err != nil {
			return nil, err
		}
		scan.Fields = selection.Fields(h.want)
	}
	var found, all []legacy // for each row of a batch whose key is stored, and for each of its rows
	note := func(key, payload []byte) error {
		if selection != nil {
			if removed, err := selection.Has(key, payload); removed || err != nil {
				found = append(found, legacy{none: true})
				return err
			}
		}
		if err := h.decode(key[codec.PrefixLen:], payload); err != nil {
			return err
		}
		h.note(&report.Legacies)
		found = append(found, h.legacy())
		return nil
	}
	inherit := func(rows *columns.Batch, picked []int) error {
		all = append(all[:0], slices.Repeat([]legacy{{none: true}}, rows.Len)...)
		for i, at := range picked {
			all[at] = found[i]
		}
		h.inherit(rows, &report.Edits, all)
		return nil
	}
	err = b.Store.WithLookup(ctx, scan, func(stored shard.Lookup) (err error) {
		b.shard.CopyAside(func(rows *columns.Batch) ([]int, error) {
			found = found[:0]
			return stored(rows, note)
		}, inherit)
		repeated, err = b.shard.Build(ctx)
		return err
	})
	return repeated, err
}

// applyReplacements keeps the draft's files, if its builder has inherited from the very rows that are replaced now.
func (c *corrector) applyReplacements(ctx context.Context, rows, aside []shard.DraftFile, built loggedReport) error {
	want := slices.Clone(c.removal.Columns())
	c.table.WantProvenance(want)
	r := &replacer{corrector: c, heirs: newHeirs(c.table, c.shard), want: want}
	if len(rows) == 0 {
		return nil
	} else if built.OnlySorted || c.recipe.Options.DryRun {
		return r.addReplacing(ctx, rows, aside, true)
	}
	legacies, metLater, err := r.removeReplaced(ctx, rows)
	if err != nil {
		return err
	} else if legacies == built.Inherited.Legacies && !metLater {
		return c.keep(ctx, rows, built)
	}
	return r.addReplacing(ctx, rows, aside, false)
}

// replacer is a corrector whose draft replaces rows.
type replacer struct {
	*corrector
	heirs *heirs
	// want marks the columns that it reads of a stored row.
	want []bool
	// replaced has the stored rows that are yet to be removed.
	replaced columns.Cutter
}

// note takes a stored row that goes, and reports whether it is time to flush.
func (r *replacer) note(key, payload []byte) (full bool) {
	const cutBytes = 128 << 10
	r.replaced.Add(key, payload)
	r.result.Corrected.Replaced++
	return r.replaced.Len() == columns.BatchLen || r.replaced.Size() >= cutBytes
}

// flush removes the rows that have been noted, and adds some.
func (r *replacer) flush(ctx context.Context, rows *columns.Batch) error {
	stored := new(columns.Batch)
	if r.replaced.Len() > 0 {
		stored = r.replaced.Cut(r.table.Layout(0))
	}
	return cmp.Or(r.put(ctx, rows, stored), yield.Pause(ctx))
}

// removeReplaced digests what the rows hand on, and reports whether a later import's row has one of the keys.
func (r *replacer) removeReplaced(ctx context.Context, files []shard.DraftFile) (legacies verify.Digest, metLater bool, err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		err = r.eachStored(ctx, files[i], r.want, func(key, payload []byte, stays bool) error {
			if stays {
				metLater = true
				return nil
			} else if err := r.heirs.decode(key, payload); err != nil {
				return err
			}
			if r.heirs.note(&legacies); r.note(key, payload) {
				return r.flush(ctx, new(columns.Batch))
			}
			return nil
		})
	}
	if err == nil {
		err = r.flush(ctx, new(columns.Batch))
	}
	return legacies, metLater, err
}

// addReplacing adds the draft's rows with what the stored rows hand on now, but for those whose keys a later import has.
// It removes the replaced rows in the same pass, unless that has been done. Each is then put together with the row that
// takes its place, however long the replica's copies are, since every attempt at the task must make the same entries.
func (r *replacer) addReplacing(ctx context.Context, files, aside []shard.DraftFile, removes bool) (err error) {
	came := newHeirs(r.table, r.shard)
	stored := r.walkStored(ctx, files, r.want)
	copies := newKeyWalk(func(visit func(key []byte) error) error { return came.eachIn(aside, visit) })
	var joiner columns.Joiner
	var part columns.Batch
	var found []legacy // for each row of the part
	var skipped []int
	add := func(rows *columns.Batch) error {
		keys := joiner.Join(nil, rows.Key(), nil, rows.Len)
		for i, cell := range keys.Cells {
			key, own, full := cell.In(keys.Text), legacy{none: true}, false
			switch isStored := stored.has(key); {
			case isStored && stored.stays:
				skipped = append(skipped, len(found))
			case isStored:
				if err := r.heirs.decode(key, stored.payload); err != nil {
					return err
				}
				own, full = r.heirs.legacy(), removes && r.note(key, stored.payload)
			case copies.has(key):
				own = came.legacy()
			}
			if found = append(found, own); !full && i+1 < rows.Len {
				continue
			}
			rows.Slice(&part, i+1-len(found), i+1)
			r.heirs.inherit(&part, &r.result.Corrected.Edits, found)
			r.admit(&part, skipped)
			if err := r.flush(ctx, &part); err != nil {
				return err
			}
			found, skipped = found[:0], skipped[:0]
		}
		return nil
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = r.readDraft(ctx, files[i], r.table.Layout(0), add)
	}
	return cmp.Or(stored.close(), copies.close(), err)
}

// eachIn decodes the rows of some files in turn.
func (h *heirs) eachIn(files []shard.DraftFile, visit func(key []byte) error) (err error) {
	p, _ := h.table.Schema.Provenance()
	reader := h.table.NewRowReader([]int{p.Origin, p.FirstKey})
	var key []byte
	for i := 0; i < len(files) && err == nil; i++ {
		err = packed.ReadColumns(packed.File{Path: files[i].Path}, h.table.Layout(0), h.table.OwnFields(h.want), func(rows *columns.Batch) (err error) {
			for row := 0; row < rows.Len && err == nil; row++ {
				h.row, key = reader.Read(rows, row), columns.AppendEntry(key[:0], rows.Key(), row)
				err = visit(key)
			}
			return err
		})
	}
	return err
}

// splitAside parts a draft's files. Each list ascends.
func splitAside(files []shard.DraftFile) (rest, aside []shard.DraftFile) {
	for _, file := range files {
		if file.Aside {
			aside = append(aside, file)
		} else {
			rest = append(rest, file)
		}
	}
	return rest, aside
}
