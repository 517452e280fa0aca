package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// preparedLoad returns a load that is still prepared. The caller holds mu.
func (s *state) preparedLoad(id LoadID) (*Load, error) {
	if err := s.present(); err != nil {
		return nil, err
	}
	p := s.header.preparedAs(id)
	if p == nil {
		return nil, fault.New(fault.Fenced, "the load is not prepared on shard %d", s.id)
	}
	return &p.Load, nil
}

// uniqueSpans returns the load's indexes in which keys can collide.
func (l *Load) uniqueSpans(shard int) []Span {
	var spans []Span
	var seen []schema.IndexID
	for _, f := range l.Files {
		if f.unique() && !slices.Contains(seen, f.Index) {
			seen = append(seen, f.Index)
			spans = append(spans, IndexSpan(shard, l.Table, f.Index))
		}
	}
	return spans
}

// Contenders returns the transactions that hold a lock on a staged key or a retiring row. They
// must be resolved before Conflicts; later ones were checked at their prewrite.
func (m *Machine) Contenders(shard int, id LoadID) (_ []LockOwner, err error) {
	s := m.shard(shard)
	s.mu.RLock()
	load, err := s.preparedLoad(id)
	var locks, retiring []lock
	if err == nil {
		for _, span := range load.uniqueSpans(shard) {
			locks = append(locks, s.locks.writing(span, math.MaxUint64)...)
		}
		retiring = s.locksOnRetiring(load)
	}
	s.mu.RUnlock()

	staged := m.newStaged(shard)
	locks = slices.DeleteFunc(locks, func(l lock) bool {
		_, found, failure := staged.find(load, l.key)
		err = errors.Join(err, failure)
		return !found
	})
	return ownersOf(append(locks, retiring...)), errors.Join(err, staged.close())
}

// Conflicts returns up to limit staged keys that another row has or had.
// A slice has none: its build compares the whole index with the rows at its end.
func (m *Machine) Conflicts(ctx context.Context, shard int, id LoadID, limit int) (_ [][]byte, err error) {
	s := m.shard(shard)
	s.mu.RLock()
	var v storeView
	load, err := s.preparedLoad(id)
	if err == nil {
		v, err = m.view(s)
	}
	s.mu.RUnlock()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, v.iter.Close()) }()

	found := &findings{limit: max(limit, 1)}
	if !load.IndexBuild && !load.Draft {
		err = v.collisions(ctx, load, found)
	}
	return found.keys, err
}

// keyChecksFor returns how many large loads may be checked at once beside a cache of some size. A check holds a chunk of
// keys, and the hashes of a million.
func keyChecksFor(cache int64) int64 {
	const memoryPerCheck = 12 << 20
	return max(cache/memoryPerCheck, 1)
}

func (v *storeView) collisions(ctx context.Context, load *Load, found *findings) (err error) {
	shard := v.state.id
	if err := v.m.repair(shard, load.Attached()); err != nil {
		return err
	}
	if !load.Inline {
		if err := v.m.keyChecks.Acquire(ctx, 1); err != nil {
			return err
		}
		defer v.m.keyChecks.Release(1)
	}
	var deletions []opener
	for _, f := range load.Files {
		if f.unique() && f.Deletes {
			deletions = append(deletions, func() (*packed.Iter, error) { return v.m.openLoadFile(shard, load, f) })
		}
	}
	deleted, err := openDeletions(deletions)
	defer func() { err = errors.Join(err, deleted.close()) }()
	if err == nil && (len(deleted) > 0 || load.Retires != nil) {
		err = v.checkUntouched(load, deleted)
	}
	load.Retires.applyTo(v.iter, shard, load.Table)
	// Older indexes come first, or an unfinished one could use up the limit and hide what decides the load's fate.
	for _, f := range slices.SortedStableFunc(slices.Values(load.Files), func(a, b LoadFile) int { return cmp.Compare(a.Index, b.Index) }) {
		if f.unique() && !f.Aside && !f.Deletes && err == nil {
			err = v.collisionsOf(ctx, load, f, deleted, found)
		}
	}
	return err
}

func (v *storeView) collisionsOf(ctx context.Context, load *Load, f LoadFile, deleted deletedKeys, found *findings) error {
	if load.Inline && (len(deleted) == 0 || !f.Plain && slices.ContainsFunc(load.Files, LoadFile.isPlain)) {
		return v.probeInline(ctx, load, f, found)
	}
	open := func() (*packed.Iter, error) { return v.m.openLoadFile(v.state.id, load, f) }
	index := IndexSpan(v.state.id, load.Table, f.Index)
	return v.intersect(ctx, open, index, deleted, found, verdict{load.collides, load.follows})
}

// collides judges a staged key by the newest version in the store. Even a
// tombstone collides if it is newer than the import: it would bury the new row. A shared load will be newer than any.
func (l *Load) collides(iter *packed.Iter) (bool, error) {
	if ts := iter.Version(); !l.follows(ts) {
		return ts > l.Version, nil // the load's own version, if it is just being linked
	}
	return isLive(iter)
}

func (l *Load) follows(version mvcc.Timestamp) bool { return version < l.Version || l.Shared }

// SpanOf returns the index that the run at path belongs to.
func (m *Machine) SpanOf(path string) (span Span, err error) {
	f, err := m.openStaged(path)
	if err != nil {
		return span, err
	}
	for prefix := range f.Runs() {
		span = indexOf([]byte(prefix)).span(codec.ShardOf([]byte(prefix)))
	}
	return span, f.Close()
}

// Taken returns up to limit keys of the load's file at path that are live in the
// cursor's snapshot, and not in its files of deletions. The cursor must be new, and have the file's index as its span.
func (c *Cursor) Taken(ctx context.Context, path string, deletions []string, limit int) ([][]byte, error) {
	found := &findings{limit: limit}
	var files []opener
	for _, path := range deletions {
		files = append(files, c.m.opener(path))
	}
	deleted, err := openDeletions(files)
	if err == nil {
		err = c.intersect(ctx, c.m.opener(path), c.read.Spans[0], deleted, found, verdict{c.sees, c.read.Snapshot.Sees})
	}
	return found.keys, errors.Join(err, deleted.close())
}

// Shared visits, in order, the entries that Taken would name. It too needs a new cursor.
func (c *Cursor) Shared(ctx context.Context, path string, visit func(key, payload []byte) error) error {
	c.iter.ReadFiles(c.m.newRunFiles(c.state))
	visitLive := func(iter *packed.Iter) (bool, error) {
		if live, err := c.sees(iter); !live || err != nil {
			return false, err
		}
		return false, visit(c.key, c.payload)
	}
	return c.intersect(ctx, c.m.opener(path), c.read.Spans[0], nil, &findings{limit: 1}, verdict{collides: visitLive})
}

func (c *Cursor) sees(iter *packed.Iter) (bool, error) {
	key := bytes.Clone(iter.Key())
	return c.settle(true) && bytes.Equal(c.key, key), c.err
}

type findings struct {
	keys  [][]byte
	limit int
}

func (f *findings) add(key []byte) { f.keys = append(f.keys, bytes.Clone(key)) }
func (f *findings) full() bool     { return len(f.keys) >= f.limit }

// judge says whether a key that is both staged and stored collides. It gets an
// iterator at the key's newest version, and may move it on.
type judge func(*packed.Iter) (bool, error)

// verdict is a judge, and the versions that decide for it: it looks at no older one, and lets such a deletion pass.
type verdict struct {
	collides judge
	// decides is nil for a judge that reads the entries of most keys: see packed.Prober.Guess.
	decides func(mvcc.Timestamp) bool
}

// opener opens a load's file.
type opener func() (*packed.Iter, error)

func (m *Machine) opener(path string) opener {
	return func() (*packed.Iter, error) { return m.openStaged(path) }
}

// intersect finds the keys of a load's file, of the given index, that collide with the store's. Those that it also deletes don't.
func (v *storeView) intersect(
	ctx context.Context, open opener, index Span, deleted deletedKeys, found *findings, by verdict,
) (err error) {
	f, err := open()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.iter.Error(), f.Close()) }()
	f.Within(index.Lo, index.Hi)
	return v.probe(ctx, f, index, deleted.of(index.Lo), found, by)
}

// judgeHits judges those of some keys that a run has, or that are among the plain ones.
func (v *storeView) judgeHits(
	ctx context.Context, prober *packed.Prober, keys *packed.Keys, plain [][]byte, found *findings, by verdict,
) error {
	if by.decides == nil {
		prober.Guess()
	}
	hits, err := prober.Hits(ctx, keys, plain, by.decides)
	if err = cmp.Or(err, yield.Pause(ctx)); err != nil {
		return err
	}
	for _, hit := range hits {
		key := hit.Bare[:len(hit.Bare)-1]
		collides := v.iter.FirstOf(hit)
		if collides {
			collides, err = by.collides(v.iter)
		}
		if err = errors.Join(err, v.iter.Error()); err != nil || found.full() {
			return err
		}
		if collides {
			found.add(key)
		}
	}
	return nil
}

// stepsBeforeSeek is how many keys one side of a merge passes before a seek is cheaper.
const stepsBeforeSeek = 24

// merge walks a load's file and the store side by side. A failed read is an error, not the end.
func merge(f, iter *packed.Iter, found *findings, collides judge) error {
	f.First()
	iter.First()
	for oursPassed, theirsPassed := 0, 0; f.Valid() && iter.Valid() && !found.full(); {
		ours, theirs := f.Key(), iter.Key()
		switch order := bytes.Compare(ours, theirs); {
		case order > 0 && theirsPassed < stepsBeforeSeek:
			iter.Next()
			oursPassed, theirsPassed = 0, theirsPassed+1
		case order > 0:
			iter.SeekGE(ours)
		case order < 0 && oursPassed < stepsBeforeSeek:
			f.Next()
			oursPassed, theirsPassed = oursPassed+1, 0
		case order < 0:
			f.SeekGE(theirs)
		default:
			if hit, err := collides(iter); err != nil {
				return err
			} else if hit {
				found.add(ours)
			}
			f.Next()
		}
	}
	return errors.Join(f.Error(), iter.Error())
}
