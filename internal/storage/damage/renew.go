package damage

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// RenewLogs flushes a store until no write-ahead log has any bytes from before the call. Pebble otherwise reuses its
// logs, and overwrites only their beginnings. The options are those that OpenPebble was given.
func RenewLogs(ctx context.Context, db *pebble.DB, options *pebble.Options) error {
	renewing := options.FS.(watermarkFS).renewing
	renewing.Add(1)
	defer renewing.Add(-1)
	// Each flush begins a log in the place of the oldest spare one. After the first, all the old ones are spare.
	err := flush(ctx, db)
	for spare := db.Metrics().WAL.ObsoleteFiles; spare > 0 && err == nil; spare-- {
		err = flush(ctx, db)
	}
	return err
}

// flush gives up with ctx, since a flush waits for room on the disk.
func flush(ctx context.Context, db *pebble.DB) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
