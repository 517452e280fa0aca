package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/runs"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// Filter compiles a scan's Range.Filter into a test of each entry.
type Filter func(spec []byte) (keep func(userKey, payload []byte) (bool, error), err error)

// SetFilter gives Range.Filter its meaning. Until then, scans return every entry.
func (s *Store) SetFilter(f Filter) { s.filter.Store(&f) }

func (s *Store) get(ctx context.Context, keys []remote.Key) ([]remote.Item, error) {
	s.gate.Statement()
	shards := make([]int, len(keys))
	for i, k := range keys {
		shards[i] = codec.ShardOf(k.Key)
	}
	if err := s.catchUp(ctx, slices.Compact(slices.Sorted(slices.Values(shards)))); err != nil {
		return nil, err
	}
	items := make([]remote.Item, len(keys))
	for i, k := range keys {
		err := s.replica(shards[i]).Retry(ctx, 0, func() (err error) {
			items[i].Value, items[i].Found, err = s.machine.Get(k.Snapshot, k.Key)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return items, nil
}

// open returns a cursor on a replica that has caught up.
func (s *Store) open(ctx context.Context, id int, read shard.Read) (cursor *shard.Cursor, err error) {
	err = s.replica(id).Retry(ctx, 0, func() error {
		cursor, err = s.machine.Open(read)
		return err
	})
	return cursor, err
}

// examinedPerEntry bounds the work of a page whose filter keeps little.
const examinedPerEntry = 256

func (s *Store) page(ctx context.Context, req remote.PageRequest) (remote.Page, error) {
	s.gate.Statement()
	if err := s.catchUp(ctx, req.Range.Shards); err != nil {
		return remote.Page{}, err
	}
	if req.Long && len(req.Range.Filter) > 0 {
		return s.sift(ctx, req)
	}
	return s.walk(ctx, req)
}

// sift filters the shards side by side. Keys are spread by hash, so equal shares of the work reach about equally far.
func (s *Store) sift(ctx context.Context, req remote.PageRequest) (page remote.Page, err error) {
	shards := req.Range.Shards
	parts := make([]remote.Page, len(shards))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(s.ScansAtOnce())
	for i := range shards {
		part := req
		part.Range.Shards, part.Entries, part.Bytes = shards[i:i+1], max(req.Entries/len(shards), remote.FewestEntries), req.Bytes/len(shards)+1
		workers.Go(func() (err error) {
			parts[i], err = s.walk(ctx, part)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return page, err
	}
	entries, reached := remote.Order{Reverse: req.Range.Reverse}.Join(parts)
	for page.Reached = reached; entries.Next(); {
		page.Entries = runs.Append(page.Entries, entries.Key(), entries.Payload())
	}
	return page, nil
}

// walk fills a page from the shards' merged keys.
func (s *Store) walk(ctx context.Context, req remote.PageRequest) (page remote.Page, err error) {
	r := &req.Range
	keep := func(_, _ []byte) (bool, error) { return true, nil }
	if filter := s.filter.Load(); filter != nil && len(r.Filter) > 0 {
		if keep, err = (*filter)(r.Filter); err != nil {
			return page, err
		}
	}
	var cursors []remote.Source
	for _, id := range r.Shards {
		spans := r.On(id)
		if len(spans) == 0 {
			break
		}
		cursor, failure := s.open(ctx, id, shard.Read{Snapshot: req.Snapshot, Spans: spans, Reverse: r.Reverse, Fields: r.Fields, Lazy: true})
		if failure != nil {
			return page, failure
		}
		defer func() { err = errors.Join(err, cursor.Close()) }()
		cursors = append(cursors, cursor)
	}
	entries := remote.Order{Reverse: r.Reverse}.Merge(cursors)
	for kept, examined := 0, 1; entries.Next(); examined++ {
		if ok, err := keep(entries.Key(), entries.Payload()); err != nil {
			return page, err
		} else if ok {
			page.Entries, kept = runs.Append(page.Entries, entries.Key(), entries.Payload()), kept+1
		}
		if kept >= req.Entries || len(page.Entries) >= req.Bytes || examined >= req.Entries*examinedPerEntry {
			page.Reached = bytes.Clone(entries.Key())
			break
		}
	}
	return page, nil
}

// withCursor runs use on a cursor of this node's replica, once that holds the whole snapshot.
func (s *Store) withCursor(ctx context.Context, id int, read shard.Read, use func(context.Context, *shard.Cursor) error) error {
	return s.use(ctx, func(ctx context.Context) error {
		if err := s.host.ReadBarrier(ctx, id); err != nil {
			return err
		}
		cursor, err := s.open(ctx, id, read)
		if err != nil {
			return err
		}
		if err := use(ctx, cursor); err != nil {
			_ = cursor.Close() // the visitor's own error is the one that its caller looks for
			return err
		}
		return cursor.Close()
	})
}

// ScansAtOnce is how many whole shards one statement should scan side by side. Each
// block read becomes garbage, and a small node's collector cannot keep up with every core.
func (s *Store) ScansAtOnce() int { return min(max(int(s.memory/memoryPerScan), 1), s.cores) }

const memoryPerScan = 8 << 20

// paceBytes is how much a scan reads between calls to its Pace.
const paceBytes = 128 << 10

// LocalScan is the keys from Lo up to Hi, which lie in one index on one shard.
type LocalScan struct {
	Snapshot mvcc.Snapshot
	Lo, Hi   []byte
	// Fields are as in shard.Read.
	Fields pages.Fields
	// Pace, unless nil, is told of the bytes that are read, those of the other fields too.
	Pace func(bytes int) error
}

// ScanLocal visits the live keys on this node's replica. The slices are valid only during the visit.
func (s *Store) ScanLocal(ctx context.Context, scan LocalScan, visit func(userKey, payload []byte) error) error {
	if bytes.Compare(scan.Lo, scan.Hi) >= 0 {
		return nil
	}
	id, read := codec.ShardOf(scan.Lo), shard.Read{Snapshot: scan.Snapshot, Spans: []shard.Span{{Lo: scan.Lo, Hi: scan.Hi}}, Fields: scan.Fields}
	return s.withCursor(ctx, id, read, func(ctx context.Context, cursor *shard.Cursor) error {
		if need := min(cursor.Memory(), s.memory); need > memoryPerScan {
			if err := s.longRows.Acquire(ctx, need); err != nil {
				return err
			}
			defer s.longRows.Release(need)
		}
		for n, unpaced := 1, 0; cursor.Next(); n++ {
			if scan.Pace != nil {
				if unpaced += cursor.Size(); unpaced >= paceBytes {
					if err := scan.Pace(unpaced); err != nil {
						return err
					}
					unpaced = 0
				}
			}
			if err := visit(cursor.Key(), cursor.Payload()); err != nil {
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
