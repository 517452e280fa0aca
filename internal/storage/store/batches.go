package store

import (
	"context"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
)

// ScanBatches is ScanLocal in batches of the index's layout, which are valid only during the visit.
// They come in key order, unless the scan is Unordered. No packed entry is joined.
// Old rows may lack columns: see codec.Backfiller.
func (s *Store) ScanBatches(ctx context.Context, scan LocalScan, layout columns.Layout, visit func(*columns.Batch) error) error {
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) (err error) {
		batches := cursor.Batches(layout, scan.Recount != nil)
		for {
			batch, size, err := batches.Next(ctx)
			if err != nil {
				return err
			} else if batch == nil {
				break
			}
			if err := scan.pause(ctx, size+batch.Len*codec.PrefixLen); err != nil {
				return err
			}
			if err := visit(batch); err != nil {
				return err
			}
		}
		if scan.Recount != nil {
			*scan.Recount, err = batches.Count(ctx)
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
