package shard

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// safePoints has, for each table, the oldest timestamp at which the shard still serves it. A shard raises a table's
// only as far as it has something to collect, so an old transaction can still turn to a table that has not changed.
// It is replaced, never modified.
type safePoints struct {
	// base is that of every table that is not in ahead.
	base mvcc.Timestamp
	// ahead has the tables that were collected further. A dropped table stays here until base passes it, or an
	// old reader would find it empty.
	ahead map[schema.TableID]mvcc.Timestamp
}

func (p safePoints) of(table schema.TableID) mvcc.Timestamp { return max(p.base, p.ahead[table]) }

// checkAge refuses a snapshot of a table that may have lost versions.
func (p safePoints) checkAge(table schema.TableID, at mvcc.Timestamp) error {
	if at < p.of(table) {
		return tooOld(at, p.of(table))
	}
	return nil
}

func (m *Machine) loadSafePoints(s *state) error {
	s.safe = safePoints{cmp.Or(s.header.Kept, s.header.Safe), map[schema.TableID]mvcc.Timestamp{}}
	return walk(m.db, kindSpan(s.id, kindSafePoint), func(stored, value []byte) (bool, error) {
		table := schema.TableID(binary.BigEndian.Uint64(stored[stateKeyLen:]))
		s.safe.ahead[table] = mvcc.Timestamp(binary.BigEndian.Uint64(value))
		return true, nil
	})
}

// belowLocks lowers a timestamp to the start of the oldest lock, which may yet commit below anything newer.
func (s *state) belowLocks(safe mvcc.Timestamp) mvcc.Timestamp {
	for start := range s.locks.owners {
		safe = min(safe, start)
	}
	return safe
}

// reachableFloor returns how far header.Safe can follow the cluster's floor. It passes no lock and no prepared load.
func (s *state) reachableFloor(floor mvcc.Timestamp) mvcc.Timestamp {
	for _, p := range s.header.Prepared {
		floor = min(floor, p.Load.Version)
	}
	return max(s.belowLocks(floor), s.header.Safe)
}

// reachable is reachableFloor for the safe point of one table, which other tables' loads do not hold back.
func (s *state) reachable(table schema.TableID, safe mvcc.Timestamp) mvcc.Timestamp {
	for _, p := range s.header.Prepared {
		if p.Load.Table == table {
			safe = min(safe, p.Load.Version)
		}
	}
	return max(s.belowLocks(safe), s.safe.of(table))
}

// raised returns the safe points with a new base, and new ones for some tables. It lowers none.
func (p safePoints) raised(base mvcc.Timestamp, tables map[schema.TableID]mvcc.Timestamp) safePoints {
	next := safePoints{max(p.base, base), map[schema.TableID]mvcc.Timestamp{}}
	for _, points := range []map[schema.TableID]mvcc.Timestamp{p.ahead, tables} {
		for table, safe := range points {
			if safe > next.of(table) {
				next.ahead[table] = safe
			}
		}
	}
	return next
}

// raiseSafePoints stores and returns the safe points that follow a command. It also raises those in h.
func (c *change) raiseSafePoints(h *header, command *Collect) safePoints {
	s := c.state
	reached := map[schema.TableID]mvcc.Timestamp{}
	for table, safe := range command.Tables {
		reached[table] = s.reachable(table, safe)
	}
	h.Safe, h.Kept = s.reachableFloor(command.Safe), 0
	next := s.safe.raised(min(command.lowest(), h.Safe), reached)
	if next.base < h.Safe {
		h.Kept = next.base
	}
	c.setSafePoints(next)
	return next
}

func (c *change) setSafePoints(next safePoints) {
	s := c.state
	for _, table := range slices.Sorted(maps.Keys(s.safe.ahead)) {
		if next.ahead[table] == 0 {
			c.delete(stateKey(s.id, kindSafePoint, uint64(table)))
		}
	}
	for _, table := range slices.Sorted(maps.Keys(next.ahead)) {
		if safe := next.ahead[table]; safe > s.safe.ahead[table] {
			c.set(stateKey(s.id, kindSafePoint, uint64(table)), binary.BigEndian.AppendUint64(nil, uint64(safe)))
		}
	}
	c.mirror = append(c.mirror, func() { s.safe = next })
}

// clean returns a table's safe point or, if that is older, the first commit whose garbage is still there.
// The caller holds mu.
func (s *state) clean(table schema.TableID) mvcc.Timestamp {
	if head := s.queueHeads[table]; head != nil {
		return min(head.commit(), s.safe.of(table))
	}
	return s.safe.of(table)
}
