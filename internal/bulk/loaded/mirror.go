package loaded

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// The hidden table of a rewrite will be the same table to its users. So it gets its source's records as they are,
// where a copy only inherits entries.

// Mirror copies all the records that a table has now, for a job that holds the hidden one. It may be repeated.
func (h History) Mirror(ctx context.Context, job catalog.Job, from schema.TableID) error {
	if _, err := h.of(from).convertFormer(ctx); err != nil {
		return err
	}
	var after []byte
	for {
		records, err := h.of(from).recordsFrom(ctx, after)
		if err == nil {
			err = h.MirrorRecords(ctx, job, records)
		}
		if err != nil || len(records) < digestsAtOnce {
			return err
		}
		after = append(records[len(records)-1].Key, 0)
	}
}

// recordsFrom returns a batch of them, in the order of their keys.
func (h History) recordsFrom(ctx context.Context, first []byte) (records []Record, _ error) {
	err := h.view(ctx, func(r *reader) error {
		in := txn.Range{Table: r.id, Index: schema.LoadedFilesID, Shards: Shards(r.table), Spans: []txn.Span{{Lo: first}}}
		records = nil
		for entries := r.tx.Scan(in); len(records) < digestsAtOnce; {
			key, value, err := entries.Next(ctx)
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			records = append(records, Record{Key: bytes.Clone(key[codec.PrefixLen:]), Value: bytes.Clone(value)})
		}
		return nil
	})
	return records, err
}

// MirrorRecords is Mirror for some records. It is fault.Fenced once the job's epoch is over.
func (h History) MirrorRecords(ctx context.Context, job catalog.Job, records []Record) error {
	for batch := range slices.Chunk(records, digestsAtOnce) {
		err := h.update(ctx, func(r *reader) error {
			err := h.checkEpoch(ctx, job)
			for i := 0; i < len(batch) && err == nil; i++ {
				err = r.mirror(batch[i])
			}
			return err
		})
		if err != nil {
			return err
		}
		h.progressed()
	}
	return nil
}

func (r *reader) mirror(record Record) error {
	switch kind, rest := record.Key[0], record.Key[1:]; kind {
	case kindFormerHead, kindFormerPart: // they have been converted
		return nil
	case kindDigest:
		return r.tx.Put(r.digestKey(Digest(rest)), record.Value)
	default:
		return r.tx.Put(append(r.key(0, kind), rest...), record.Value)
	}
}

// NoteRewrite tells the hidden table if its source's loads have other keys there: by its definition, or by a
// backfill that calls for the given note.
func (h History) NoteRewrite(ctx context.Context, source, hidden *schema.Table, note Note) error {
	if !schema.KeepsKeys(source, hidden) {
		note = Moved
	}
	if note == Unchanged {
		return nil
	}
	return h.update(ctx, func(r *reader) error { return r.addNote(ctx, note, source.LastLoad) })
}

// RewrittenColumns lists those to which a hidden table's definition may give other values.
func RewrittenColumns(source, hidden *schema.Table) (positions []int) {
	if !slices.Equal(source.Indexes[0].Columns, hidden.Indexes[0].Columns) { // other columns are watched from now on
		return []int{AllColumns}
	}
	for position := range source.Columns {
		if !schema.KeepsValues(source, hidden, position) {
			positions = append(positions, position)
		}
	}
	return positions
}
