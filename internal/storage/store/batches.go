package store

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/storage/shard"
)

// ScanBatches is ScanLocal in batches of the index's layout, which come in key order and are valid only during the visit.
// A page that nothing overlaps is never joined into entries. Old rows may lack columns: see codec.Backfiller.
func (s *Store) ScanBatches(ctx context.Context, scan LocalScan, layout columns.Layout, visit func(*columns.Batch) error) error {
	const cutBytes = 128 << 10
	var unpacker pages.Unpacker
	var cutter columns.Cutter
	unpaced := 0
	pass := func(b *columns.Batch) error {
		if len(b.Columns) != len(layout.Key)+len(layout.Payload) {
			return fault.New(fault.Corrupt, "stored entries near key %.64x have fields that their index lacks", columns.AppendEntry(nil, b.Key(), 0))
		}
		if scan.Pace != nil {
			if err := scan.Pace(unpaced); err != nil {
				return err
			}
		}
		if unpaced = 0; yield.Pause(ctx) != nil {
			return context.Cause(ctx)
		}
		return visit(b)
	}
	read := scan.read()
	read.Lazy = true
	return s.withScanCursor(ctx, read, func(ctx context.Context, cursor *shard.Cursor) (err error) {
		for err == nil && cursor.Next() {
			size := cursor.Size()
			if page, kept := cursor.TakePage(); page != nil {
				if cutter.Len() > 0 {
					if err = pass(cutter.Cut(layout)); err != nil {
						break
					}
				}
				var b *columns.Batch
				if b, err = unpacker.Unpack(page, layout, scan.Fields); err == nil {
					b.Keep(kept)
					unpaced += size * b.Len
					err = pass(b)
				}
				continue
			}
			cutter.Add(cursor.Key()[codec.PrefixLen:], cursor.Payload())
			if unpaced += size; cutter.Len() == columns.BatchLen || cutter.Size() >= cutBytes {
				err = pass(cutter.Cut(layout))
			}
		}
		if err == nil && cutter.Len() > 0 && cursor.Err() == nil {
			err = pass(cutter.Cut(layout))
		}
		if err == nil && scan.Recount != nil && cursor.Err() == nil {
			*scan.Recount, err = cursor.Count(ctx)
		}
		return err
	})
}

// ScanStaged visits the entries in this replica's copy of a prepared file.
func (s *Store) ScanStaged(id int, load *Load, file LoadFile, visit func(userKey, payload []byte) error) error {
	return s.machine.ScanFile(id, load, file, visit)
}

// IndexBytes is about the room that a scan's index takes on this node's replica.
func (s *Store) IndexBytes(ctx context.Context, scan LocalScan) (size uint64, err error) {
	err = s.withScanCursor(ctx, scan.read(), func(context.Context, *shard.Cursor) error { // by then the replica has linked all that the scan sees
		size, err = s.machine.IndexBytes(scan.Lo)
		return err
	})
	return size, err
}
