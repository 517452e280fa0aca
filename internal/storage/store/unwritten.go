package store

import (
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

// ErrRowWritten is how a statement's job loses to another write.
var ErrRowWritten = fault.New(fault.Conflict, "another write has changed one of the statement's rows")

// CheckUnwritten is ErrRowWritten if a prepared load deletes a key of the scan that has been written since an earlier
// snapshot, as far as the scan's own snapshot sees.
func (s *Store) CheckUnwritten(ctx context.Context, scan LocalScan, since mvcc.Snapshot, load *Load) error {
	const keysBetweenPauses = 4096
	for _, file := range load.Files {
		if !file.Deletes || file.Index != codec.IndexOf(scan.Lo) {
			continue
		}
		err := s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
			written, err := cursor.Changes(shard.Since{Snapshot: since, Settled: since.LastLoad})
			if err != nil {
				return err
			}
			keys := 0
			return s.ScanStaged(codec.ShardOf(scan.Lo), load, file, func(key, _ []byte) error {
				keys++
				found, err := written.Find(key)
				switch {
				case found:
					return ErrRowWritten
				case err == nil && keys%keysBetweenPauses == 0:
					return yield.Pause(ctx)
				}
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
