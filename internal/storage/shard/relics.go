package shard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Relic is about how much room something takes that only readers of the past need.
type Relic struct {
	// Ended is the last timestamp at which it counts as present. It can go once the safe point has passed that.
	Ended mvcc.Timestamp
	Bytes uint64
}

// Indexes lists all that have keys on a shard, in use or not.
func (m *Machine) Indexes(shard int) ([]Index, error) {
	s := m.shard(shard)
	s.mu.RLock()
	runs, retired := s.runs, s.retired
	s.mu.RUnlock()
	return m.indexes(shard, runs, retired)
}

// Relics measures a shard's past: the indexes that are dropped, the rows that loads have removed, and the
// versions that transactions have overwritten.
func (m *Machine) Relics(ctx context.Context, shard int, dropped map[past.Index]mvcc.Timestamp) (relics []Relic, err error) {
	indexes, err := m.Indexes(shard)
	if err != nil {
		return nil, err
	}
	v, err := m.viewOf(shard)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, v.iter.Close()) }()
	for _, index := range indexes {
		span := index.span(shard)
		size, err := m.bytesOf(span)
		if err != nil {
			return nil, err
		} else if at := dropped[past.Index(index)]; at != 0 {
			relics = append(relics, Relic{at, size})
		} else {
			relics = append(relics, removedByLoads(slices.Concat(v.iter.Runs().Of(span.Lo)...), v.iter.Retirements().Of(span.Lo), size)...)
		}
	}
	overwritten, err := v.overwritten(ctx)
	return append(relics, overwritten...), err
}

// removedByLoads takes all the entries of an index to be of one size.
func removedByLoads(runs []*packed.Run, retirements []*packed.Retirement, size uint64) (relics []Relic) {
	var entries int64
	for _, run := range runs {
		entries += run.Entries
	}
	add := func(at mvcc.Timestamp, removed float64) {
		relics = append(relics, Relic{at, uint64(float64(size) * min(removed/float64(max(entries, 1)), 1))})
	}
	for _, run := range runs {
		if run.Deletes() {
			add(run.Version(), 2*float64(run.Entries)) // each deletion goes too
		}
	}
	for _, r := range retirements {
		var removed float64
		for _, run := range runs {
			removed += float64(run.Entries-run.Erased) * r.ShareOf(run)
		}
		add(r.Version, removed)
	}
	return relics
}

// overwritten goes through the garbage queues. Of a long one it looks up ever fewer keys, each for those since the last.
func (v *storeView) overwritten(ctx context.Context) (relics []Relic, err error) {
	const lookedUpInFull = 256
	seen, unmeasured := 0, 0
	err = walk(v.m.db, kindSpan(v.state.id, kindGarbage), func(stored, _ []byte) (bool, error) {
		if seen, unmeasured = seen+1, unmeasured+1; unmeasured <= seen/lookedUpInFull {
			return true, nil
		}
		entry := queueEntryOf(stored)
		size, err := v.sizeBefore(entry.key(), entry.commit())
		relics, unmeasured = append(relics, Relic{entry.commit(), uint64(unmeasured * (len(stored) + size))}), 0
		return true, errors.Join(err, yield.Pause(ctx))
	})
	return relics, err
}

// sizeBefore returns that of the version of a key which a commit has overwritten.
func (v *storeView) sizeBefore(key []byte, commit mvcc.Timestamp) (int, error) {
	for valid := seekKey(v.iter, key); valid && bytes.Equal(v.iter.Key(), key); valid = v.iter.Next() {
		if v.iter.Version() < commit {
			old, err := versionAt(v.iter)
			return len(key) + len(old.payload), err
		}
	}
	return 0, v.iter.Error()
}
