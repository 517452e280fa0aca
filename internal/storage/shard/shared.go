package shard

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Several Shared loads of a table can be prepared together, and they end in any order. No two that are published have
// a key in common, unless the second was checked after the first had been linked. So the order of linking is free.

func endedKey(shard int, version mvcc.Timestamp) []byte {
	return stateKey(shard, kindEnded, uint64(version))
}

// hasEnded reports whether it is too late to prepare a load.
func (m *Machine) hasEnded(shard int, h *header, id LoadID, shared bool) (bool, error) {
	if !shared || id.Version < h.Safe {
		return h.hasEnded(id), nil
	}
	marker, err := m.get(endedKey(shard, id.Version))
	return marker != nil, err
}

// forgetEnded drops the markers that a new floor makes needless.
func (c *change) forgetEnded(floor mvcc.Timestamp) {
	passed := Span{endedKey(c.state.id, c.state.header.Safe), endedKey(c.state.id, floor)}
	c.note(walk(c.m.db, passed, func(stored, _ []byte) (bool, error) { return true, c.batch.Delete(stored, nil) }))
}

// guardsItsKeys lets a prewrite pass every shared load. It meets one only by a key, which then waits for the outcome.
func guardsItsKeys(*Load) bool { return true }

// publishedAs returns a shared load as it is linked.
func (l Load) publishedAs(version mvcc.Timestamp) *Load {
	l.Version, l.Files = version, slices.DeleteFunc(slices.Clone(l.Files), func(f LoadFile) bool { return f.Aside && l.Inline })
	for i := range l.Files {
		l.Files[i].Kept = true
	}
	return &l
}

// Overlapping returns the other prepared loads that guard a unique key which a shared load adds or has in its draft, and
// those that remove a row which it removes. A load that only adds such a row's key cannot be published before it anyway.
func (m *Machine) Overlapping(ctx context.Context, shard int, id LoadID) (overlapping []Load, _ error) {
	s := m.shard(shard)
	s.mu.RLock()
	own, err := s.preparedLoad(id)
	others := s.header.Prepared
	s.mu.RUnlock()
	if err != nil {
		return nil, err
	}
	for _, p := range others {
		other := &p.Load
		if !other.Shared || other.Table != id.Table || other.Version == id.Version {
			continue
		}
		overlaps, err := m.overlap(ctx, shard, own, other)
		if err != nil && s.hasPrepared(other.ID()) { // otherwise its files have gone, into the store or for good
			return nil, err
		}
		if overlaps {
			overlapping = append(overlapping, *other)
		}
	}
	return overlapping, nil
}

func (s *state) hasPrepared(id LoadID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.header.preparedAs(id) != nil
}

func (m *Machine) overlap(ctx context.Context, shard int, own, other *Load) (bool, error) {
	if wants, err := m.wantsRetired(ctx, shard, own, other); wants || err != nil {
		return wants, err
	}
	if deletes, err := m.deletesRetired(shard, own, other); deletes || err != nil {
		return deletes, err
	}
	if retires, err := m.deletesRetired(shard, other, own); retires || err != nil {
		return retires, err
	}
	if may, err := mayOverlap(own, other); !may || err != nil {
		return false, err
	}
	shareKey := func(ours, theirs LoadFile) (_ bool, err error) {
		a, err := m.openRepaired(shard, own, ours)
		if err != nil {
			return false, err
		}
		defer func() { err = errors.Join(err, a.Close()) }()
		b, err := m.openRepaired(shard, other, theirs)
		if err != nil {
			return false, err
		}
		found := &findings{limit: 1}
		err = merge(a, b, found, func(*packed.Iter) (bool, error) { return true, nil })
		return found.full(), errors.Join(err, b.Close(), yield.Pause(ctx))
	}
	for _, ours := range own.guarded() {
		for _, theirs := range other.guarded() {
			adds := ours.unique() && !ours.Deletes && ours.Index == theirs.Index
			if !adds && (!ours.deletesRows() || !theirs.deletesRows()) {
				continue
			}
			if found, err := shareKey(ours, theirs); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}
