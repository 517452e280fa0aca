package worker

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// A row that replaces a stored one keeps that one's origin and first key. The builder of a draft gives them to it, so that
// the draft's files can be kept, and sets a copy of the row aside as it came. Writers may still change the stored rows
// until the draft is staged. So both passes digest what the replaced rows hand on, and a shard where they differ is written again.

// heirs gives rows what those that they replace hand on.
type heirs struct {
	table *codec.Table
	// want marks the columns that it reads of a stored row, and row has them.
	want    []bool
	row     []codec.Value
	key     []byte
	legacy  []byte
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
	h.legacy = append(binary.BigEndian.AppendUint64(h.legacy[:0], uint64(h.row[p.Origin].Int)), h.row[p.FirstKey].Bytes...)
	legacies.Add(h.key, h.legacy)
}

// inherit is codec.Stamper.Replace, and accounts for the change.
func (h *heirs) inherit(rows *columns.Batch, edits *verify.Edits, stored func(key []byte) []codec.Value) {
	edits.Before.Merge(h.hasher.Rows(rows))
	h.stamper.Replace(rows, stored)
	edits.After.Merge(h.hasher.Rows(rows))
}

// buildReplacing builds the draft of a job that replaces rows, given the scan of those that are stored.
func (b *builder) buildReplacing(ctx context.Context, table *codec.Table, scan store.LocalScan) (repeated [][]byte, err error) {
	h, report := newHeirs(table, b.req.Shard), &b.inherited
	at, _ := table.Schema.Provenance()
	var selection *encode.Selection
	if scan.Fields = table.Fields(0, h.want); b.req.Recipe.Removes != nil {
		if selection, err = encode.NewSelection(ctx, table, *b.req.Recipe.Removes); err != nil {
			return nil, err
		}
		scan.Fields = selection.Fields(h.want)
	}
	var found []legacy // for each row of a batch whose key is stored
	note := func(key, payload []byte) error {
		if selection != nil {
			if removed, err := selection.Has(key, payload); removed || err != nil {
				found = append(found, legacy{removed: true})
				return err
			}
		}
		if err := h.decode(key[codec.PrefixLen:], payload); err != nil {
			return err
		}
		h.note(&report.Legacies)
		found = append(found, legacy{origin: h.row[at.Origin].Int, firstKey: bytes.Clone(h.row[at.FirstKey].Bytes)})
		return nil
	}
	inherit := func(rows *columns.Batch, picked []int) error {
		next := 0
		h.inherit(rows, &report.Edits, func([]byte) []codec.Value {
			if next++; len(picked) == 0 || picked[0] != next-1 {
				return nil
			}
			own := found[len(found)-len(picked)]
			if picked = picked[1:]; own.removed {
				return nil
			}
			h.row[at.Origin], h.row[at.FirstKey] = codec.Value{Int: own.origin}, codec.Value{Bytes: own.firstKey}
			return h.row
		})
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

// legacy is what a stored row hands on, unless the job's condition has it removed.
type legacy struct {
	origin   int64
	firstKey []byte
	removed  bool
}

// addReplacing adds the rows of a draft's file once more, with what the stored rows hand on now.
func (c *corrector) addReplacing(ctx context.Context, file shard.DraftFile, aside []shard.DraftFile, add draftAdder) error {
	now, came := newHeirs(c.table, c.shard), newHeirs(c.table, c.shard)
	stored := newKeyWalk(func(visit func(key []byte) error) error {
		return c.eachStored(ctx, file, now.want, func(key, payload []byte, _ bool) error {
			if err := now.decode(key, payload); err != nil {
				return err
			}
			return visit(key)
		})
	})
	copies := newKeyWalk(func(visit func(key []byte) error) error { return came.eachIn(aside, visit) })
	err := add(ctx, file, func(rows *columns.Batch) error {
		now.inherit(rows, &c.result.Corrected.Edits, func(key []byte) []codec.Value {
			if stored.has(key) {
				return now.row
			} else if copies.has(key) {
				return came.row
			}
			return nil
		})
		return nil
	})
	return errors.Join(err, stored.close(), copies.close())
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
