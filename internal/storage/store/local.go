package store

import (
	"bytes"
	"cmp"
	"context"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/storage/shard"
)

// withCursor runs use on a cursor of this node's replica, once that holds the whole snapshot.
func (s *Store) withCursor(ctx context.Context, id int, read shard.Read, use func(context.Context, *shard.Cursor) error) error {
	var n need
	if read.Issued {
		n = need{at: read.Snapshot.At, lastChange: read.Snapshot.At}
	}
	return s.use(ctx, func(ctx context.Context) (err error) {
		if err := s.catchUpFor(ctx, []int{id}, func(int) need { return n }); err != nil {
			return err
		}
		cursor, err := s.open(ctx, id, read)
		if err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, cursor.Close()) }() // the visitor's own error is the one that its caller looks for
		return use(ctx, cursor)
	})
}

// ScansAtOnce is how many whole shards one statement should scan side by side. Each
// block read becomes garbage, and a small node's collector cannot keep up with every core.
func (s *Store) ScansAtOnce() int { return min(max(int(s.memory/memoryPerScan), 1), s.cores) }

// ChecksAtOnce is ScansAtOnce for scans that also ask the filters, and so hold twice as much.
func (s *Store) ChecksAtOnce() int { return min(max(int(s.memory/(2*memoryPerScan)), 1), s.cores) }

const memoryPerScan = 8 << 20

// visitCopies counts a row as an expression decodes and converts it, and the next row's blocks.
const visitCopies = 6

// paceBytes is how much a scan reads between calls to its Pace.
const paceBytes = 128 << 10

// LocalScan is the keys from Lo up to Hi, which lie in one index on one shard.
type LocalScan struct {
	Snapshot mvcc.Snapshot
	Lo, Hi   []byte
	// Fields, Where, Except, Denied, Recurs, Unordered, Issued and Retiring are as in shard.Read.
	Fields                    pages.Fields
	Where                     []columns.Constraint
	Except                    func(*columns.Bounds) bool
	Denied                    func(error)
	Recurs, Unordered, Issued bool
	Retiring                  *shard.Retirement
	// Pace, unless nil, is told of the bytes that are read, those of the other fields too.
	Pace func(bytes int) error
	// Recount, unless nil, is where ScanBatches puts how many keys it should have visited. It counts them by other
	// means, but in the same view of the store, since what Where leaves out depends on how the entries are stored.
	Recount *int64
}

// ScanLocal visits the live keys on this node's replica. The slices are valid only during the visit.
func (s *Store) ScanLocal(ctx context.Context, scan LocalScan, visit func(userKey, payload []byte) error) error {
	if bytes.Compare(scan.Lo, scan.Hi) >= 0 {
		return nil
	}
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		endTurn := func() {}
		defer func() { endTurn() }()
		for n, unpaced := 1, 0; cursor.Next(); n++ {
			endTurn()
			endTurn = func() {}
			if scan.Pace != nil {
				if unpaced += cursor.Size(); unpaced >= paceBytes {
					if err := scan.Pace(unpaced); err != nil {
						return err
					}
					unpaced = 0
				}
			}
			payload := cursor.Payload()
			endTurn = memory.TakeTurn(visitCopies * len(payload))
			if err := visit(cursor.Key(), payload); err != nil {
				return err
			}
			if n%4096 == 0 {
				if err := yield.Pause(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// withScanCursor is withCursor, once there is memory for the index's longest entries.
func (s *Store) withScanCursor(ctx context.Context, read shard.Read, use func(context.Context, *shard.Cursor) error) error {
	var held int64
	defer func() { s.longRows.Release(held) }() // only once the cursor has closed, and let go of its pages
	return s.withCursor(ctx, codec.ShardOf(read.Spans[0].Lo), read, func(ctx context.Context, cursor *shard.Cursor) error {
		if need := min(cursor.Memory(), s.memory); need > memoryPerScan {
			if err := s.longRows.Acquire(ctx, need); err != nil {
				return err
			}
			held = need
		}
		return use(ctx, cursor)
	})
}

// CountLocal returns how many keys ScanLocal must visit, and shares no step with it.
func (s *Store) CountLocal(ctx context.Context, scan LocalScan) (keys int64, err error) {
	err = s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		keys, err = cursor.Count(ctx)
		return err
	})
	return keys, err
}

// CountRows is CountLocal for rows, at a cost that follows the exceptions among them: see packed.Iter.CountByHeads.
func (s *Store) CountRows(ctx context.Context, scan LocalScan) (rows int64, err error) {
	err = s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		rows, err = cursor.CountRows(ctx)
		return err
	})
	return rows, err
}

// Retirements returns those that a scan would apply on this node's replica.
func (s *Store) Retirements(ctx context.Context, scan LocalScan) (applied []*packed.Retirement, err error) {
	err = s.withCursor(ctx, codec.ShardOf(scan.Lo), scan.read(), func(_ context.Context, cursor *shard.Cursor) error {
		applied = cursor.Retirements()
		return nil
	})
	return applied, err
}

// ScanRetired is shard.Cursor.EachRetired, on this node's replica.
func (s *Store) ScanRetired(ctx context.Context, scan LocalScan, visit func(by mvcc.Timestamp, userKey, payload []byte) error) error {
	if bytes.Compare(scan.Lo, scan.Hi) >= 0 {
		return nil
	}
	return s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error { return cursor.EachRetired(ctx, visit) })
}

// Shapes is that of packed.Iter, for this node's replica of an index.
func (s *Store) Shapes(ctx context.Context, scan LocalScan) (shapes []uint64, err error) {
	err = s.withCursor(ctx, codec.ShardOf(scan.Lo), scan.read(), func(_ context.Context, cursor *shard.Cursor) error {
		shapes = cursor.Shapes()
		return nil
	})
	return shapes, err
}

// HashStored is that of packed.Iter, for this node's replica of an index.
func (s *Store) HashStored(
	ctx context.Context, scan LocalScan, layout columns.Layout, common []uint64,
) (hash uint64, err error) {
	err = s.withScanCursor(ctx, scan.read(), func(ctx context.Context, cursor *shard.Cursor) error {
		hash, err = cursor.HashStored(ctx, layout, common)
		return err
	})
	return hash, err
}

func (scan LocalScan) read() shard.Read {
	return shard.Read{
		Snapshot: scan.Snapshot, Spans: []shard.Span{{Lo: scan.Lo, Hi: scan.Hi}},
		Fields: scan.Fields, Where: scan.Where, Except: scan.Except, Denied: scan.Denied, Recurs: scan.Recurs, Unordered: scan.Unordered,
		Issued: scan.Issued, Retiring: scan.Retiring,
	}
}
