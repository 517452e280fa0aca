package backup

import (
	"context"
	"fmt"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// A part is a quarter of what its shard has written before it, within these bounds. So a small table's restore
// has enough tasks for every core, and a large table has few files.
const leastPart, largestPart = 2 << 20, 128 << 20

// Scan visits rows in key order, with all of their columns.
type Scan func(visit func(*columns.Batch) error) error

// WriteShard stores a shard's rows. It reads each part back from the place and decodes it, so what it
// returns is known to give the rows that were scanned. It calls moved with the bytes of each step of that.
func (w *Writer) WriteShard(ctx context.Context, layout columns.Layout, shard int, scan Scan, moved func(bytes int) error) ([]Part, error) {
	var (
		parts   []Part
		written int64
		digest  verify.Digest
		largest int
		hasher  verify.Hasher
		page    []byte
	)
	finishPart := func() error {
		file, err := w.frames.put(ctx, w.place, w.newName(fmt.Sprintf("shard-%d-%d", shard, len(parts))))
		if err != nil || file.Size == 0 {
			return err
		}
		part := Part{File: file, Shard: shard, Rows: digest, LargestPage: largest}
		parts, written, digest, largest = append(parts, part), written+file.Size, verify.Digest{}, 0
		return part.Read(ctx, w.place, layout, func(p Page) error { return moved(p.Size) })
	}
	builder := pages.NewBuilder(layout)
	err := scan(func(rows *columns.Batch) error {
		digest.Merge(hasher.Rows(rows))
		err := pages.Split(rows, func(rows *columns.Batch, size int) error {
			page, largest = builder.Pack(page[:0], rows, size), max(largest, size)
			return w.frames.add(page)
		})
		if err != nil || w.frames.spool.Size() < min(max(written/4, leastPart), largestPart) {
			return err
		}
		return finishPart()
	})
	if err == nil {
		err = finishPart()
	}
	return parts, err
}

// Page is some rows of a Part. They are valid only while they are visited, and the visitor may change them.
type Page struct {
	Rows *columns.Batch
	// Size is about how long the rows are, and Stored how much of the file they take.
	Size, Stored int
}

// Read visits a part's rows. They are known to be those that were backed up only when it returns nil.
func (p Part) Read(ctx context.Context, place source.Place, layout columns.Layout, visit func(Page) error) error {
	var (
		unpacker pages.Unpacker
		hasher   verify.Hasher
		digest   verify.Digest
	)
	err := p.File.Read(ctx, place, func(frame []byte) error {
		rows, err := unpacker.Unpack(frame, layout, nil)
		if err != nil || rows.Len > columns.BatchLen {
			return damaged(place, p.File.Name, "has a page that does not fit its table")
		}
		digest.Merge(hasher.Rows(rows))
		return visit(Page{Rows: rows, Size: pages.SizeOf(frame), Stored: headerLen + len(frame)})
	})
	if err == nil && digest != p.Rows {
		return damaged(place, p.File.Name, "gives other rows than the %d that were backed up", p.Rows.Count)
	}
	return err
}
