package store

import (
	"bytes"
	"cmp"
	"context"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

// ScanChanges is ScanLocal for the keys that have been written or deleted since an earlier snapshot: see shard.Changes.
// It fails unless they are as many as it then counts by other means.
func (s *Store) ScanChanges(
	ctx context.Context, scan LocalScan, since shard.Since, visit func(key, payload []byte, live bool) error,
) error {
	return s.scanChanges(ctx, scan, since, func(_ *shard.Changes, key, payload []byte, live bool) error {
		return visit(key, payload, live)
	})
}

func (s *Store) scanChanges(
	ctx context.Context, scan LocalScan, since shard.Since, visit func(_ *shard.Changes, key, payload []byte, live bool) error,
) error {
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		changes, err := cursor.Changes(since)
		if err != nil {
			return err
		}
		var visited int64
		unpaced := 0
		for ; changes.Next(); visited++ {
			key := changes.Key()
			payload, live, err := changes.Value()
			if err == nil {
				err = visit(changes, key, payload, live)
			}
			if err != nil {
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

// ScanSuperseded visits the rows of the earlier snapshot whose keys ScanChanges would.
func (s *Store) ScanSuperseded(
	ctx context.Context, scan LocalScan, since shard.Since, visit func(key, payload []byte) error,
) error {
	then := scan
	then.Snapshot = since.Snapshot
	return s.WithFinder(ctx, then, func(ctx context.Context, findEarlier Finder) error {
		return s.ScanChanges(ctx, scan, since, func(key, _ []byte, _ bool) error {
			row, err := findEarlier(key)
			if err != nil || !row.Live {
				return err
			}
			return visit(key, row.Payload)
		})
	})
}

// Finder looks up keys, which must come in order. They may have the prefix of another table.
type Finder func(key []byte) (Row, error)

// WithFinder lends one for the index and the snapshot of a scan.
func (s *Store) WithFinder(ctx context.Context, scan LocalScan, use func(context.Context, Finder) error) error {
	return s.withCursor(ctx, codec.ShardOf(scan.Lo), scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		keys, own := cursor.Keys(), bytes.Clone(scan.Lo)
		return use(ctx, func(key []byte) (Row, error) {
			own = append(own[:codec.PrefixLen], key[codec.PrefixLen:]...)
			return rowIn(keys, own, Row{})
		})
	})
}

// Row is a key's payload in one snapshot, if the key is Live there.
type Row struct {
	Payload []byte
	Live    bool
}

// LoadedRow is a key that a load has written or deleted: as it was Before the load, After it, and is Now.
type LoadedRow struct {
	Key                []byte
	Before, After, Now Row
}

// ScanLoad visits the keys of a published load, in order. The scan's snapshot is what they are Now.
// Unless the load removes rows, none of its keys was live before it, and the older rows are not read at all.
func (s *Store) ScanLoad(
	ctx context.Context, scan LocalScan, version mvcc.Timestamp, removes bool, visit func(LoadedRow) error,
) error {
	after, before := scan, scan
	after.Snapshot.At, after.Snapshot.LastLoad = version, version
	before.Snapshot.At, before.Snapshot.LastLoad = version, version-1
	id := codec.ShardOf(scan.Lo)
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, now *shard.Cursor) error {
		return s.withCursor(ctx, id, after.read(), func(ctx context.Context, afterLoad *shard.Cursor) error {
			return s.withCursor(ctx, id, before.read(), func(ctx context.Context, beforeLoad *shard.Cursor) error {
				loaded, loadedErr := afterLoad.Changes(shard.Since{Snapshot: before.Snapshot, Settled: version - 1})
				later, laterErr := now.Changes(shard.Since{Snapshot: after.Snapshot, Settled: version})
				if err := cmp.Or(loadedErr, laterErr); err != nil {
					return err
				}
				l := loadScan{LocalScan: scan, loaded: loaded, later: later}
				if removes {
					earlier, err := beforeLoad.KeysDeletedBy(ctx, version)
					if err != nil {
						return err
					}
					l.earlier = earlier
				}
				return l.run(ctx, visit)
			})
		})
	})
}

type loadScan struct {
	LocalScan
	// earlier may be nil.
	earlier, loaded, later *shard.Changes
}

func (l loadScan) run(ctx context.Context, visit func(LoadedRow) error) (err error) {
	unpaced := 0
	for l.loaded.Next() {
		row := LoadedRow{Key: l.loaded.Key()}
		if row.After.Payload, row.After.Live, err = l.loaded.Value(); err != nil {
			return err
		}
		if row.Now, err = rowIn(l.later, row.Key, row.After); err != nil {
			return err
		}
		if row.Before, err = rowIn(l.earlier, row.Key, Row{}); err != nil {
			return err
		}
		if err := visit(row); err != nil {
			return err
		}
		unpaced += len(row.Key) + len(row.Before.Payload) + len(row.After.Payload)
		if unpaced < paceBytes {
			continue
		}
		if err := l.pause(ctx, unpaced); err != nil {
			return err
		}
		unpaced = 0
	}
	return l.pause(ctx, unpaced)
}

func rowIn(keys *shard.Changes, key []byte, otherwise Row) (row Row, err error) {
	if keys == nil {
		return otherwise, nil
	}
	if found, err := keys.Find(key); !found {
		return otherwise, err
	}
	row.Payload, row.Live, err = keys.Value()
	return row, err
}

func (scan LocalScan) pause(ctx context.Context, bytesRead int) error {
	if scan.Pace != nil {
		if err := scan.Pace(bytesRead); err != nil {
			return err
		}
	}
	return yield.Pause(ctx)
}
