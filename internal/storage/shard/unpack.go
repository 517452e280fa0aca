package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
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
	// unpackSlice is how many bytes are copied at a time, and leastSlice how many after a copy was wasted.
	unpackSlice, leastSlice = 16 << 20, 1 << 20
	// growth is about how much more room entries take once they are plain.
	growth = 3
	// pauseEvery is about how many entries are copied in a millisecond.
	pauseEvery = 2048
)

// Burdens returns those of an index's runs that should be unpacked.
func Burdens(lanes []packed.Lane) []*packed.Run {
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

// Unpack turns into plain entries the runs that choose picks from each index's. No reader
// can tell, so each replica does it by itself. One call may run at a time.
func (m *Machine) Unpack(ctx context.Context, choose func([]packed.Lane) []*packed.Run) (err error) {
	for _, s := range m.held() {
		s.mu.RLock()
		runs, installs := s.runs, s.installs
		s.mu.RUnlock()
		for _, lanes := range runs {
			if due := choose(lanes); len(due) > 0 && ctx.Err() == nil {
				err = errors.Join(err, m.newUnpacking(s, installs, due).run(ctx))
			}
		}
	}
	return err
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

// run begins only if the copy should fit. All replicas unpack on the same night, and must not fill their disks.
func (u *unpacking) run(ctx context.Context) error {
	var need uint64
	for _, run := range u.due {
		records := run.Records()
		size, err := u.m.db.EstimateDiskUsage(records.Start, records.End)
		if err != nil {
			return err
		}
		need += growth * size / uint64(run.Entries) * uint64(run.Entries-run.Erased)
	}
	for ; ; need = 0 {
		if room, err := u.m.room(); err != nil {
			return err
		} else if room <= need {
			return fault.New(fault.NoSpace, "shard %d has %d MiB of room, and needs more than %d", u.state.id, room>>20, need>>20)
		}
		if over, err := u.step(ctx); over || err != nil {
			return err
		}
	}
}

// erased counts the entries that the index's runs have lost, unless the index or the replica is gone.
func (u *unpacking) erased() (n int64, gone bool) {
	s := u.state
	s.mu.RLock()
	defer s.mu.RUnlock()
	lanes := s.runs.Of(u.due[0].Prefix())
	for _, run := range slices.Concat(lanes...) {
		n += run.Erased
	}
	return n, s.installs != u.installs || lanes == nil
}

// step copies one slice or, after the last, removes the runs.
func (u *unpacking) step(ctx context.Context) (over bool, err error) {
	if u.left.Lo == nil {
		testhook.Wait(ctx, "mid-merge")
		return true, u.remove()
	}
	erased, gone := u.erased()
	if gone {
		return true, nil
	}
	files := scratchFiles{m: u.m}
	defer func() { err = errors.Join(err, files.remove()) }()
	next, err := u.copySlice(ctx, &files)
	if err != nil {
		return false, err
	}
	listed, err := u.store(files.paths, erased)
	if listed == nil { // a shorter copy is likelier to fit between two collections
		u.slice = min(u.slice, leastSlice)
		return false, err
	}
	u.left.Lo, u.slice = next, min(2*u.slice, unpackSlice)
	return false, errors.Join(err, listed())
}

// store ingests a copy, unless entries have been taken away since it began: it would bring them back.
func (u *unpacking) store(paths []string, erased int64) (listed func() error, err error) {
	u.state.erasing.Lock()
	defer u.state.erasing.Unlock()
	if now, gone := u.erased(); gone || now != erased {
		return nil, nil
	}
	// Ingest is durable at once, so the entries that erased what the copy lacks must be.
	if err := u.m.Sync(); err != nil {
		return nil, err
	}
	return u.m.ingest(paths)
}

func (u *unpacking) remove() (err error) {
	s := u.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	if _, gone := u.erased(); gone {
		return nil
	}
	batch := u.m.db.NewBatch()
	var dead []pebble.KeyRange
	for _, run := range u.due {
		records := run.Records()
		dead, err = append(dead, records), errors.Join(err, batch.DeleteRange(records.Start, records.End, nil))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err == nil {
		s.runs, s.dead = s.runs.Without(u.due...), append(s.dead, dead...)
	}
	return errors.Join(err, batch.Close())
}

// copySlice writes a file, and returns the key that the next begins at, or nil.
func (u *unpacking) copySlice(ctx context.Context, files *scratchFiles) (next []byte, err error) {
	iter, err := packed.NewRunIter(u.m.db, packed.Runs{}.With(u.due...))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	sst, err := files.create()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, sst.Close()) }()
	iter.Within(u.left.Lo, u.left.Hi)
	var key, value []byte
	for valid, size, n := iter.First(), 0, 0; valid; valid, n = iter.Next(), n+1 {
		if n%pauseEvery == 0 {
			if err := yield.Pause(ctx); err != nil {
				return nil, err
			}
		}
		if size >= u.slice && !slices.Equal(key[:len(key)-mvcc.VersionLen], iter.Key()) {
			return slices.Clone(iter.Key()), nil
		}
		tag, payload, err := iter.Value()
		key, value = mvcc.AppendVersion(append(key[:0], iter.Key()...), iter.Version()), append(append(value[:0], tag), payload...)
		size += len(key) - codec.PrefixLen + len(value)
		if err = errors.Join(err, sst.Set(key, value)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
