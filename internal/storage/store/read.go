package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/base/goroutines"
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
	shards, ctx := goroutines.NewGroup(ctx)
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
	needAt := func(i int) need { return needOf(keys[i]) }
	if err := s.catchUpFor(ctx, shards, needAt); err != nil {
		return nil, err
	}
	items := make([]remote.Item, len(keys))
	lookups := make([]lookup, len(keys))
	for i := range keys {
		lookups[i] = lookup{&keys[i], &items[i]}
	}
	slices.SortFunc(lookups, func(a, b lookup) int { return bytes.Compare(a.key.Key, b.key.Key) })
	var others goroutines.Group
	share := min(max(len(keys)/s.ScansAtOnce(), keysPerCore), len(keys))
	for part := range slices.Chunk(lookups[share:], share) {
		others.Go(func() error { return s.lookUp(ctx, part) })
	}
	return items, cmp.Or(s.lookUp(ctx, lookups[:share]), others.Wait())
}

func (s *Store) getSinceLead(ctx context.Context, req remote.LedKeys) ([]remote.Item, error) {
	for i := range req.Keys {
		req.Keys[i].LastLead = req.LastLead
	}
	return s.get(ctx, req.Keys)
}

// lookup is a key, and the place for its answer.
type lookup struct {
	key  *remote.Key
	item *remote.Item
}

// keysPerCursor bounds the keys whose locks are checked in vain if a cursor stops early.
const keysPerCursor = 64

// lookUp answers ascending lookups, on replicas that have caught up.
func (s *Store) lookUp(ctx context.Context, lookups []lookup) error {
	for len(lookups) > 0 {
		first := lookups[0].key
		var keys, payloads [][]byte
		for _, l := range lookups[:min(len(lookups), keysPerCursor)] {
			sameIndex := bytes.HasPrefix(l.key.Key, first.Key[:codec.PrefixLen])
			if !sameIndex || l.key.Snapshot != first.Snapshot || !slices.Equal(l.key.Fields, first.Fields) {
				break
			}
			keys = append(keys, l.key.Key)
		}
		err := s.replica(codec.ShardOf(first.Key)).Retry(ctx, 0, func() (err error) {
			payloads, err = s.machine.GetSome(ctx, first.Snapshot, first.Fields, keys)
			return err
		})
		for i := 0; err == nil && i < len(payloads); i++ {
			*lookups[i].item, err = remote.Item{Value: payloads[i], Found: payloads[i] != nil}, admitRow(ctx, payloads[i])
		}
		if err != nil {
			return err
		}
		lookups = lookups[len(payloads):]
	}
	return nil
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
