package store

import (
	"context"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/storage/shard"
)

// Split cuts the whole index that a scan covers into at most so many ranges of about equal size.
func (s *Store) Split(ctx context.Context, scan LocalScan, ranges int) (split shard.Split, err error) {
	read := scan.read()
	read.Lazy = true
	err = s.withScanCursor(ctx, read, func(_ context.Context, cursor *shard.Cursor) error {
		split, err = cursor.Split(ranges)
		return err
	})
	return split, err
}

// Tally returns how many keys ScanLocal would visit. It reads no payload.
func (s *Store) Tally(ctx context.Context, scan LocalScan) (keys int64, err error) {
	read := scan.read()
	read.Lazy = true
	err = s.withScanCursor(ctx, read, func(ctx context.Context, cursor *shard.Cursor) error {
		keys, err = cursor.Tally(ctx)
		return err
	})
	return keys, err
}

// Cuts is shard.Cursor's, for the whole index that a scan covers. It reads nothing.
func (s *Store) Cuts(ctx context.Context, scan LocalScan, perRange int64) (cuts [][]byte, err error) {
	err = s.withCursor(ctx, codec.ShardOf(scan.Lo), scan.read(), func(_ context.Context, cursor *shard.Cursor) error {
		cuts = cursor.Cuts(perRange)
		return nil
	})
	return cuts, err
}
