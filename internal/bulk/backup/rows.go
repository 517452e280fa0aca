package backup

import (
	"context"
	"errors"
	"fmt"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// A part is a quarter of what its shard has written before it, within these bounds. So a small table's restore
// has enough tasks for every core, and a large table has few files.
const leastPart, largestPart = 2 << 20, 128 << 20

// Scan visits rows in key order, with all of their columns.
type Scan func(visit func(*columns.Batch) error) error

// Changes visits keys in order. Each has its row's payload or, unless it is live, has been deleted.
type Changes func(visit func(key, payload []byte, live bool) error) error

// Moved is told of the bytes of each step of a long operation.
type Moved func(bytes int) error

// WriteShard stores a shard's rows. It reads each part back from the place and decodes it, so what it
// returns is known to give the rows that were scanned.
func (w *Writer) WriteShard(ctx context.Context, layout columns.Layout, shard int, scan Scan, moved Moved) ([]Part, error) {
	p := w.newParts(layout, Part{Shard: shard}, moved)
	if err := scan(func(rows *columns.Batch) error { return p.add(ctx, rows) }); err != nil {
		return nil, err
	}
	return p.parts, p.finish(ctx)
}

// WriteChanges is WriteShard for an incremental backup. It gathers the deleted keys in a spool of their own.
func (w *Writer) WriteChanges(
	ctx context.Context, table *codec.Table, shard int, changes Changes, spool *source.Spool, moved Moved,
) ([]Part, error) {
	return w.writeChanges(ctx, table.Layout(0), table.NewBatcher, shard, changes, spool, moved)
}

func (w *Writer) writeChanges(
	ctx context.Context, layout columns.Layout, newBatcher func(visit func(*columns.Batch) error) *codec.Batcher,
	shard int, changes Changes, spool *source.Spool, moved Moved,
) ([]Part, error) {
	rows := w.newParts(layout, Part{Shard: shard}, moved)
	keys := NewWriter(w.place, w.token, spool).newParts(keysOf(layout), Part{Shard: shard, Deletes: true}, moved)
	written := newBatcher(func(batch *columns.Batch) error { return rows.add(ctx, batch) })
	deleted := codec.NewKeyBatcher(layout, func(batch *columns.Batch) error { return keys.add(ctx, batch) })
	err := changes(func(key, payload []byte, live bool) error {
		if live {
			return written.Add(key, payload)
		}
		return deleted.Add(key, nil)
	})
	if err == nil {
		err = errors.Join(written.Flush(), deleted.Flush())
	}
	if err == nil {
		err = errors.Join(rows.finish(ctx), keys.finish(ctx))
	}
	return append(rows.parts, keys.parts...), err
}

func keysOf(layout columns.Layout) columns.Layout { return columns.Layout{Key: layout.Key} }

// partsWriter cuts batches in key order into parts.
type partsWriter struct {
	*Writer
	layout  columns.Layout
	builder *pages.Builder
	moved   Moved
	hasher  verify.Hasher
	page    []byte

	parts   []Part
	written int64
	// blank is what every part begins as.
	blank, open Part
}

func (w *Writer) newParts(layout columns.Layout, blank Part, moved Moved) *partsWriter {
	blank.Fields = len(layout.Key) + len(layout.Payload)
	return &partsWriter{Writer: w, layout: layout, builder: pages.NewBuilder(layout), moved: moved, blank: blank, open: blank}
}

func (p *partsWriter) add(ctx context.Context, rows *columns.Batch) error {
	if rows.Len == 0 {
		return nil
	}
	if p.open.First == nil {
		p.open.First = columns.AppendEntry(nil, rows.Key(), 0)
	}
	p.open.Last = columns.AppendEntry(p.open.Last[:0], rows.Key(), rows.Len-1)
	p.open.Rows.Merge(p.hasher.Rows(rows))
	err := pages.Split(rows, func(rows *columns.Batch, size int) error {
		p.page, p.open.LargestPage = p.builder.Pack(p.page[:0], rows, size), max(p.open.LargestPage, size)
		return p.frames.add(p.page)
	})
	if err != nil || p.frames.spool.Size() < min(max(p.written/4, leastPart), largestPart) {
		return err
	}
	return p.finish(ctx)
}

func (p *partsWriter) finish(ctx context.Context) (err error) {
	part := p.open
	part.File, err = p.frames.put(ctx, p.place, p.newName(fmt.Sprintf("shard-%d-%d", part.Shard, len(p.parts))))
	if err != nil || part.File.Size == 0 {
		return err
	}
	p.parts, p.written, p.open = append(p.parts, part), p.written+part.File.Size, p.blank
	return part.Read(ctx, p.place, p.layout, func(page Page) error { return p.moved(page.Size) })
}

// Page is some rows of a Part. They are valid only while they are visited, and the visitor may change them.
type Page struct {
	Rows *columns.Batch
	// Size is about how long the rows are, and Stored how much of the file they take.
	Size, Stored int
}

// Read visits a part's rows. They are known to be those that were backed up only when it returns nil.
// They lack the fields of the layout that the table has gained since.
func (p Part) Read(ctx context.Context, place source.Place, layout columns.Layout, visit func(Page) error) error {
	var (
		unpacker pages.Unpacker
		hasher   verify.Hasher
		digest   verify.Digest
	)
	err := p.File.Read(ctx, place, func(frame []byte) error {
		rows, err := unpacker.Unpack(frame, layout, nil)
		if err != nil || rows.Len > columns.BatchLen || p.Fields > len(rows.Columns) {
			return damaged(place, p.File.Name, "has a page that does not fit its table")
		}
		written := *rows
		if p.Fields > 0 {
			written.Columns = rows.Columns[:p.Fields]
		}
		digest.Merge(hasher.Rows(&written))
		return visit(Page{Rows: rows, Size: pages.SizeOf(frame), Stored: headerLen + len(frame)})
	})
	if err == nil && digest != p.Rows {
		return damaged(place, p.File.Name, "gives other rows than the %d that were backed up", p.Rows.Count)
	}
	return err
}
