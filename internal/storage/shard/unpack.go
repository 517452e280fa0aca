package shard

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// Pebble never merges runs, since each has keys of its own. Those that have
// become a burden are turned into plain entries, which it does merge.

const (
	// maxLanes bounds the pages that a point read opens.
	maxLanes = 16
	// maxSmallRuns bounds an index's runs of under smallRun entries, each of which is a file.
	maxSmallRuns, smallRun = 64, 4096
	// unpackSlice is how many bytes are copied at a time, while collection waits.
	unpackSlice = 16 << 20
)

// burdens returns those of an index's runs that should be unpacked.
func burdens(lanes []packed.Lane) []*packed.Run {
	var due, small []*packed.Run
	for i, lane := range lanes {
		for _, run := range lane {
			switch {
			case len(lanes) > maxLanes && i > 0, run.Erased*2 > run.Entries:
				due = append(due, run)
			case run.Entries < smallRun:
				small = append(small, run)
			}
		}
	}
	if len(small) > maxSmallRuns {
		return append(due, small...)
	}
	return due
}

// Unpack turns the runs that are due into plain entries. No reader can tell, so
// each replica does it by itself. One call may run at a time.
func (m *Machine) Unpack(ctx context.Context) error {
	for _, s := range m.held() {
		s.mu.RLock()
		runs, installs := s.runs, s.installs
		s.mu.RUnlock()
		for _, prefix := range slices.Sorted(maps.Keys(runs)) {
			if due := burdens(runs[prefix]); due != nil {
				if err := m.newUnpacking(s, installs, due).run(ctx); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// unpacking copies runs of one index, and then removes them. Meanwhile, or after
// a crash, an entry may be there twice: readers pass over one, and prune takes both.
type unpacking struct {
	m        *Machine
	state    *state
	installs int
	due      []*packed.Run
	// left is what is still to copy, in slices of so many bytes.
	left  Span
	slice int
}

func (m *Machine) newUnpacking(s *state, installs int, due []*packed.Run) *unpacking {
	return &unpacking{m, s, installs, due, indexOf(due[0].Prefix()).span(s.id), unpackSlice}
}

func (u *unpacking) run(ctx context.Context) error {
	for u.left.Lo != nil {
		if err := yield.Pause(ctx); err != nil {
			return err
		}
		if stale, err := u.step(); stale || err != nil {
			return err
		}
	}
	return nil
}

// step excludes whatever takes entries away, which the copy would bring back.
func (u *unpacking) step() (stale bool, err error) {
	s := u.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.RLock()
	stale = s.installs != u.installs || s.runs.Of(u.left.Lo) == nil
	s.mu.RUnlock()
	if stale {
		return true, nil
	}
	if err := u.copySlice(); err != nil || u.left.Lo != nil {
		return false, err
	}
	batch := u.m.db.NewBatch()
	for _, run := range u.due {
		records := run.Records()
		err = errors.Join(err, batch.DeleteRange(records.Start, records.End, nil))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.runs = s.runs.Without(u.due...)
		for _, run := range u.due {
			s.dead = append(s.dead, run.Records())
		}
	}
	return false, errors.Join(err, batch.Close())
}

func (u *unpacking) copySlice() (err error) {
	iter, err := packed.NewRunIter(u.m.db, packed.Runs{}.With(u.due...))
	if err != nil {
		return err
	}
	files := scratchFiles{m: u.m}
	defer func() { err = errors.Join(err, iter.Close(), files.remove()) }()
	iter.Within(u.left.Lo, u.left.Hi)
	if u.left.Lo = nil; !iter.First() {
		return iter.Error()
	}
	sst, err := files.create()
	if err != nil {
		return err
	}
	var key, value []byte
	for size := 0; iter.Valid() && err == nil; iter.Next() {
		if size >= u.slice && !slices.Equal(key[:len(key)-mvcc.VersionLen], iter.Key()) {
			u.left.Lo = slices.Clone(iter.Key())
			break
		}
		tag, payload, failure := iter.Value()
		key, value = mvcc.AppendVersion(append(key[:0], iter.Key()...), iter.Version()), append(append(value[:0], tag), payload...)
		size += len(key) - codec.PrefixLen + len(value)
		err = errors.Join(failure, sst.Set(key, value))
	}
	// Ingest is durable at once, so the entries that erased what the copy lacks must be.
	if err = errors.Join(err, iter.Error(), sst.Close(), u.m.Sync()); err != nil {
		return err
	}
	return u.m.ingest(files.paths, nil)
}
