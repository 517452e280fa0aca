package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// Retirement is the part of a load that removes rows by their primary keys alone: see packed.Retirement.
// Its job keeps writers off those rows from UpTo on, as it does for the rows that it deletes one by one.
type Retirement struct {
	// UpTo is the version at which the job has read the table.
	UpTo  mvcc.Timestamp
	Ranks columns.Intervals
	// Fields has every index of the table.
	Fields map[schema.IndexID]packed.RowField
	// Reason says why those rows go. The shard keeps it with the primary index's part, and never reads it.
	Reason []byte `cbor:",omitempty" since:"8"`
}

// unpublished stands for the version of a load that has none yet. Every snapshot sees it.
const unpublished mvcc.Timestamp = 1

// in returns its part in one index, or nil.
func (r *Retirement) in(index schema.IndexID, version mvcc.Timestamp) *packed.Retirement {
	if r == nil {
		return nil
	}
	field, found := r.Fields[index]
	if !found {
		return nil
	}
	part := &packed.Retirement{Version: version, UpTo: r.UpTo, Field: field, Ranks: r.Ranks}
	if index == schema.PrimaryID {
		part.Reason = r.Reason
	}
	return part
}

// applyTo has a new iterator read a table as it will be once the load is published.
func (r *Retirement) applyTo(iter *packed.Iter, shard int, table schema.TableID) {
	if r == nil {
		return
	}
	all := iter.Retirements()
	for index := range r.Fields {
		all = all.With(IndexSpan(shard, table, index).Lo, r.in(index, unpublished))
	}
	iter.Retire(all, decodePlain)
}

// Retirements returns those that a cursor applies to the index of its first span.
func (c *Cursor) Retirements() []*packed.Retirement {
	unseen := func(r *packed.Retirement) bool { return !c.read.Snapshot.Sees(r.Version) }
	return slices.DeleteFunc(slices.Clone(c.iter.Retirements().Of(c.spans[0].Lo)), unseen)
}

// EachRetired takes over a new, forward cursor with one span. It visits the entries that would be live but for a
// retirement, with its version. They are as its job saw them, since a purge begins only when all earlier garbage is gone.
func (c *Cursor) EachRetired(ctx context.Context, visit func(by mvcc.Timestamp, userKey, payload []byte) error) (err error) {
	c.iter.ShowRetired()
	c.passOver(c.spans[0])
	for valid, steps := c.iter.First(), 1; valid && err == nil; steps++ {
		if steps%pauseEvery == 0 {
			if err := yield.Pause(ctx); err != nil {
				return err
			}
		}
		if !c.read.Snapshot.Sees(c.iter.Version()) {
			valid = c.iter.Next()
			continue
		}
		if by := c.iter.RetiredAt(); by != 0 {
			var payload []byte
			if payload, err = c.iter.RetiredPayload(); err == nil {
				err = visit(by, c.iter.Key(), payload)
			}
		}
		valid = c.iter.NextKey()
	}
	return cmp.Or(err, c.iter.Error())
}

// wouldEnd reports whether a prepared load retires the entry that iter is at.
func (l *Load) wouldEnd(iter *packed.Iter) (bool, error) {
	if l.Retires == nil || codec.TableOf(iter.Key()) != l.Table {
		return false, nil
	}
	r := l.Retires.in(codec.IndexOf(iter.Key()), unpublished)
	if r == nil {
		return false, nil
	}
	return iter.WouldEnd(r)
}

func retiredKey(shard int, index Index, version mvcc.Timestamp) []byte {
	return stateKey(shard, kindRetired, uint64(index.Table), uint64(index.Index), uint64(version))
}

// linkRetirement gives each index a record of its own, since each is purged by itself.
func (c *change) linkRetirement(load *Load) {
	if load.Retires == nil {
		return
	}
	s := c.state
	for _, id := range slices.Sorted(maps.Keys(load.Retires.Fields)) {
		index, r := Index{load.Table, id}, load.Retires.in(id, load.Version)
		r.UpTo = min(r.UpTo, load.Version-1) // a load that has its table alone is published under the version that it has read
		c.set(retiredKey(s.id, index, r.Version), encode(r))
		c.mirror = append(c.mirror, func() { s.retired = s.retired.With(index.span(s.id).Lo, r) })
	}
}

func (m *Machine) loadRetirements(s *state) error {
	s.retired = nil
	return walk(m.db, kindSpan(s.id, kindRetired), func(stored, value []byte) (bool, error) {
		table, index := binary.BigEndian.Uint64(stored[stateKeyLen:]), binary.BigEndian.Uint64(stored[stateKeyLen+8:])
		r := new(packed.Retirement)
		err := wire.Unmarshal(value, r)
		s.retired = s.retired.With(IndexSpan(s.id, schema.TableID(table), schema.IndexID(index)).Lo, r)
		return true, err
	})
}

// dropRetirements goes with dropping an index. The caller keeps rewrites out.
func (c *change) dropRetirements(index Index) {
	s, prefix := c.state, index.span(c.state.id).Lo
	for _, r := range s.retired.Of(prefix) {
		c.delete(retiredKey(s.id, index, r.Version))
	}
	c.mirror = append(c.mirror, func() { s.retired = s.retired.Replacing(prefix, nil) })
}

// retiringLoads returns those that the shard has yet to purge. The caller holds mu.
func (s *state) retiringLoads() (loads []LoadID) {
	for _, prefix := range slices.Sorted(maps.Keys(s.retired)) {
		for _, r := range s.retired[prefix] {
			loads = append(loads, LoadID{codec.TableOf([]byte(prefix)), r.Version})
		}
	}
	return loads
}

// locksOnRetiring returns those on rows whose keys a prepared load retires. The caller holds mu.
func (s *state) locksOnRetiring(load *Load) []lock {
	r := load.Retires.in(schema.PrimaryID, unpublished)
	if r == nil {
		return nil
	}
	locks := s.locks.writing(IndexSpan(s.id, load.Table, schema.PrimaryID), math.MaxUint64)
	return slices.DeleteFunc(locks, func(l lock) bool { return !r.HasRow(l.key) })
}

// hadRetired reports whether a key had an entry that a load retires, when the load read it.
func (v *storeView) hadRetired(load *Load, key []byte) (bool, error) {
	if load.Retires == nil {
		return false, nil
	}
	for valid := seekKey(v.iter, key); valid; valid = v.iter.Next() {
		if v.iter.Version() <= load.Retires.UpTo {
			return load.wouldEnd(v.iter)
		}
	}
	return false, v.iter.Error()
}

// wantsRetired reports whether a load adds a key that is stored, and that another prepared load would retire.
// So it meets that load as it would meet its deletions.
func (m *Machine) wantsRetired(ctx context.Context, shard int, own, other *Load) (_ bool, err error) {
	if other.Retires == nil {
		return false, nil
	}
	v, err := m.viewOf(shard)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, v.iter.Close()) }()
	found, by := &findings{limit: 1}, verdict{other.wouldEnd, func(mvcc.Timestamp) bool { return true }}
	for _, f := range own.guarded() {
		if f.unique() && !f.Deletes && err == nil {
			open := func() (*packed.Iter, error) { return m.openRepaired(shard, own, f) }
			err = v.intersect(ctx, open, IndexSpan(shard, own.Table, f.Index), nil, found, by)
		}
	}
	return found.full(), err
}

// deletesRetired reports whether a load deletes a row that another prepared load would retire.
func (m *Machine) deletesRetired(shard int, own, other *Load) (found bool, err error) {
	retired := other.Retires.in(schema.PrimaryID, unpublished)
	if retired == nil {
		return false, nil
	}
	v, err := m.viewOf(shard)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, v.iter.Close()) }()
	for _, f := range own.Files {
		if !f.deletesRows() {
			continue
		}
		deletions, err := m.openRepaired(shard, own, f)
		if err != nil {
			return false, err
		}
		for valid := deletions.First(); valid && !found && err == nil; valid = deletions.NextKey() {
			if retired.HasRow(deletions.Key()) {
				found, err = v.hadRetired(other, deletions.Key())
			}
		}
		if err = errors.Join(err, deletions.Close()); found || err != nil {
			return found, err
		}
	}
	return false, nil
}
