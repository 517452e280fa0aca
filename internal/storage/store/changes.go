package store

import (
	"cmp"
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/storage/shard"
)

// ScanChanges is ScanLocal for the keys that have been written or deleted since an earlier snapshot: see shard.Changes.
// It fails unless they are as many as it then counts by other means.
func (s *Store) ScanChanges(
	ctx context.Context, scan LocalScan, since shard.Since, visit func(key, payload []byte, live bool) error,
) error {
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		changes, err := cursor.Changes(since)
		if err != nil {
			return err
		}
		var visited int64
		unpaced := 0
		for ; changes.Next(); visited++ {
			key, payload, live := changes.Entry()
			if err := visit(key, payload, live); err != nil {
				return err
			}
			unpaced += len(key) + len(payload)
			if unpaced < paceBytes {
				continue
			}
			if err := scan.pause(ctx, unpaced); err != nil {
				return err
			}
			unpaced = 0
		}
		if err := cmp.Or(cursor.Err(), scan.pause(ctx, unpaced)); err != nil {
			return err
		}
		counted, err := changes.Count(ctx)
		if err == nil && counted != visited {
			const message = "verification failed on shard %d: %d of its keys have changed, but its scan gave %d"
			return fault.New(fault.Corrupt, message, codec.ShardOf(scan.Lo), counted, visited)
		}
		return err
	})
}

func (scan LocalScan) pause(ctx context.Context, bytesRead int) error {
	if scan.Pace != nil {
		if err := scan.Pace(bytesRead); err != nil {
			return err
		}
	}
	return yield.Pause(ctx)
}
