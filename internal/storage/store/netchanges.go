package store

import (
	"context"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/storage/shard"
)

// ChangedRow is a key that has been written since an earlier snapshot, as it was Before and is Now. Both may be alike.
type ChangedRow struct {
	Key         []byte
	Before, Now Row
}

// ScanBeforeAndNow is ScanChanges that also tells what each key was. Unless withRetired is set, it leaves out the
// payloads of retired rows. The slices are valid only during the visit.
func (s *Store) ScanBeforeAndNow(
	ctx context.Context, scan LocalScan, since shard.Since, withRetired bool, visit func(ChangedRow) error,
) error {
	then := scan
	then.Snapshot = since.Snapshot
	return s.withCursor(ctx, codec.ShardOf(scan.Lo), then.read(), func(ctx context.Context, earlier *shard.Cursor) error {
		var row ChangedRow
		return s.scanChanges(ctx, scan, since, func(changes *shard.Changes, key, payload []byte, live bool) (err error) {
			row.Key, row.Now = append(row.Key[:0], key...), Row{append(row.Now.Payload[:0], payload...), live}
			before := changes.Before(row.Key)
			row.Before = Row{Live: before == shard.WasLive}
			if before == shard.Unknown || row.Before.Live && withRetired {
				if row.Before.Payload, row.Before.Live, err = earlier.Get(row.Key); err != nil {
					return err
				}
			}
			return visit(row)
		})
	})
}

// IsUntouched reports whether nothing can have changed on a shard between two snapshots. It reads no row.
func (s *Store) IsUntouched(ctx context.Context, scan LocalScan, since shard.Since) (untouched bool, err error) {
	if scan.Snapshot.LastLoad != since.Snapshot.LastLoad {
		return false, nil
	}
	err = s.withCursor(ctx, codec.ShardOf(scan.Lo), scan.read(), func(_ context.Context, cursor *shard.Cursor) error {
		last, err := cursor.LastCommit()
		untouched = last <= since.Snapshot.At
		return err
	})
	return untouched, err
}
