package store

import (
	"context"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/shard"
)

// LaterLoads returns the versions of the loads that have written a key, newest first. It leaves out those whose row a
// transaction has deleted for good. The keys must come in order, and may have the prefix of another table.
type LaterLoads func(key []byte) ([]mvcc.Timestamp, error)

// WithLaterLoads lends one for the loads after a version. The scans are of the tables that have held the rows since
// then, newest first.
func (s *Store) WithLaterLoads(
	ctx context.Context, scans []LocalScan, after mvcc.Timestamp, use func(context.Context, LaterLoads) error,
) error {
	since := shard.Since{Snapshot: mvcc.Snapshot{At: after, LastLoad: after}, Settled: after}
	var tables []*shard.Changes
	var own []byte
	find := func(key []byte) (loads []mvcc.Timestamp, _ error) {
		deleted := false
		for i := 0; i < len(tables) && !deleted; i++ {
			own = append(append(own[:0], scans[i].Lo[:codec.PrefixLen]...), key[codec.PrefixLen:]...)
			found, err := tables[i].Find(own)
			if found {
				err = tables[i].Versions(func(version mvcc.Timestamp, live bool) bool {
					if version.IsLoad() {
						loads = append(loads, version)
					}
					deleted = !live && len(loads) == 0 // a later load may be an undo, which brings a row back
					return !deleted
				})
			}
			if err != nil {
				return nil, err
			}
		}
		return loads, nil
	}
	var open func(context.Context) error
	open = func(ctx context.Context) error {
		if len(tables) == len(scans) {
			return use(ctx, find)
		}
		scan := scans[len(tables)]
		return s.withCursor(ctx, codec.ShardOf(scan.Lo), scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
			changes, err := cursor.Changes(since)
			if err != nil {
				return err
			}
			tables = append(tables, changes)
			return open(ctx)
		})
	}
	return open(ctx)
}
