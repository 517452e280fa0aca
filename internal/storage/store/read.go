package store

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// Filter compiles a scan's Range.Filter into a test of each entry, and constraints that all entries which pass it meet.
type Filter func(spec []byte) (keep shard.Keep, where []columns.Constraint, err error)

// SetFilter gives Range.Filter its meaning. Until then, scans return every entry.
func (s *Store) SetFilter(f Filter) { s.filter.Store(&f) }

func (s *Store) keeps(spec []byte) (shard.Keep, error) {
	keep, _, err := s.compileFilter(spec)
	return keep, err
}

func (s *Store) compileFilter(spec []byte) (shard.Keep, []columns.Constraint, error) {
	if filter := s.filter.Load(); filter != nil && len(spec) > 0 {
		return (*filter)(spec)
	}
	return func(_, _ []byte) (bool, error) { return true, nil }, nil, nil
}

func (s *Store) validate(ctx context.Context, v remote.Validation) (none struct{}, err error) {
	s.gate.Statement()
	if err := s.catchUp(ctx, v.Shards); err != nil {
		return none, err
	}
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(s.ScansAtOnce())
	for _, id := range v.Shards {
		shards.Go(func() error { return s.replica(id).Validate(ctx, v, s.keeps) })
	}
	return none, shards.Wait()
}

// answerCopies counts a value as it is encoded, and as this node may also receive and decode it.
const answerCopies = 4

// keysPerCore are worth another goroutine.
const keysPerCore = 16

func (s *Store) get(ctx context.Context, keys []remote.Key) ([]remote.Item, error) {
	s.noteStatement(codec.IndexOf(keys[0].Key))
	shards := make([]int, len(keys))
	for i, k := range keys {
		shards[i] = codec.ShardOf(k.Key)
	}
	needAt := func(i int) need { return need{keys[i].Snapshot.At, keys[i].LastChange} }
	if err := s.catchUpFor(ctx, shards, needAt); err != nil {
		return nil, err
	}
	items := make([]remote.Item, len(keys))
	read := func(from, to int) error {
		for i := from; i < to; i++ {
			err := s.replica(shards[i]).Retry(ctx, 0, func() (err error) {
				items[i].Value, items[i].Found, err = s.machine.Get(ctx, keys[i].Snapshot, keys[i].Key)
				return err
			})
			if err != nil {
				return err
			}
			if err := admitRow(ctx, items[i].Value); err != nil {
				return err
			}
		}
		return nil
	}
	var others errgroup.Group
	share := max(len(keys)/s.ScansAtOnce(), keysPerCore)
	for from := share; from < len(keys); from += share {
		others.Go(func() error { return read(from, min(from+share, len(keys))) })
	}
	return items, cmp.Or(read(0, min(share, len(keys))), others.Wait())
}

// admitRow waits for the memory to pass on a value that has been read.
func admitRow(ctx context.Context, value []byte) error {
	if err := memory.CheckRow(ctx, len(value)); err != nil { // before any wait, which would keep the row
		return err
	}
	memory.TakeTurn(answerCopies * len(value))()
	return nil
}

func (s *Store) getForDump(ctx context.Context, keys []remote.Key) ([]remote.Item, error) {
	return s.get(memory.ForDump(ctx), keys)
}

// open returns a cursor on a replica that has caught up.
func (s *Store) open(ctx context.Context, id int, read shard.Read) (cursor *shard.Cursor, err error) {
	err = s.replica(id).Retry(ctx, 0, func() error {
		cursor, err = s.machine.Open(read)
		return err
	})
	return cursor, err
}
