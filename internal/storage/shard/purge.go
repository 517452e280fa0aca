package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// Once every reader sees a load's deletions, nobody can see what they cover. A replica then purges
// that by itself, run by run, and the deletions last. A restart in between only repeats some of the work.

// fewPages are cheaper to rewrite than the rest of their run is to copy.
const fewPages = 32

// sees reports whether every reader sees a load.
func (h *header) sees(load LoadID) bool {
	return slices.ContainsFunc(h.Seen, func(seen LoadID) bool { return seen.Table == load.Table && seen.Version >= load.Version })
}

// seeing returns Seen with more loads, and without the tables that are dropped.
func (h *header) seeing(loads []LoadID, dropped []Index) []LoadID {
	all := slices.Concat(h.Seen, loads)
	slices.SortFunc(all, func(a, b LoadID) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(b.Version, a.Version)) })
	all = slices.CompactFunc(all, func(a, b LoadID) bool { return a.Table == b.Table })
	return slices.DeleteFunc(all, func(load LoadID) bool { return slices.Contains(dropped, Index{load.Table, schema.PrimaryID}) })
}

// unseen returns the loads that have deletions among runs, and that it doesn't know every reader to see.
func (h *header) unseen(runs packed.Runs) (loads []LoadID) {
	for _, prefix := range slices.Sorted(maps.Keys(runs)) {
		for _, run := range slices.Concat(runs[prefix]...) {
			if load := loadOf(run); run.Deletes() && !h.sees(load) && !slices.Contains(loads, load) {
				loads = append(loads, load)
			}
		}
	}
	return loads
}

func loadOf(run *packed.Run) LoadID { return LoadID{codec.TableOf(run.Prefix()), run.Version()} }

// seenByAll also requires that the garbage from before the run is gone.
func (o *overview) seenByAll(run *packed.Run) bool {
	return run.Version() < o.clean && o.header.sees(loadOf(run))
}

// purge removes the deletions that every reader sees, with all that they cover.
func (m *Machine) purge(ctx context.Context, s *state) (err error) {
	s.mu.RLock()
	none := len(s.header.Seen) == 0
	s.mu.RUnlock()
	if none {
		return nil
	}
	for _, o := range m.survey(s) {
		runs := o.runs
		due := slices.DeleteFunc(slices.Clone(runs), func(run *packed.Run) bool { return !run.Deletes() || !o.seenByAll(run) })
		if len(due) == 0 || worthWaiting(due, runs) {
			continue
		}
		if failure := (purge{o.newRewrite(due, nil)}).run(ctx, runs); !errors.Is(failure, errGone) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// worthWaiting reports whether a few deletions should wait for more that will soon be due, since each purge may copy the whole index.
func worthWaiting(due, runs []*packed.Run) bool {
	const fewShare = 16
	deletions := slices.DeleteFunc(slices.Clone(runs), func(run *packed.Run) bool { return !run.Deletes() })
	return 2*entries(due) < entries(deletions) && fewShare*entries(due) < entries(runs)
}

// purge is the rewrite of an index's deletions, which leaves no copy. Its span is the whole index.
type purge struct{ *rewrite }

var errGone = errors.New("the index or the replica is gone")

func (p purge) run(ctx context.Context, runs []*packed.Run) error {
	for _, run := range runs {
		covering := slices.DeleteFunc(slices.Clone(p.due), func(d *packed.Run) bool {
			return d.Version() <= run.Version() || bytes.Compare(d.Last, run.First) < 0 || bytes.Compare(run.Last, d.First) < 0
		})
		for done := run.Deletes() || len(covering) == 0; !done; {
			var err error
			if done, err = p.cleanRun(ctx, run, covering); err == nil && !done {
				err = p.cleanPages(ctx, run, covering)
			}
			if err != nil {
				return err
			}
		}
	}
	for rest := p.left; rest.Lo != nil; {
		var err error
		if rest.Lo, err = p.cleanPlain(ctx, rest); err != nil {
			return err
		}
	}
	testhook.Wait(ctx, "mid-purge")
	return p.remove(p.due)
}

// current returns a run as it is now. The caller holds mu.
func (p purge) current(run *packed.Run) (*packed.Run, error) {
	runs := slices.Concat(p.state.runs.Of(run.Prefix())...)
	if i := slices.IndexFunc(runs, run.Is); i >= 0 && p.state.installs == p.installs {
		return runs[i], nil
	}
	return nil, errGone
}

// cleaning is a run and the deletions that are newer than it, at one moment.
type cleaning struct {
	purge
	run   *packed.Run
	cover *packed.Cover
}

func (p purge) newCleaning(ctx context.Context, run *packed.Run, covering []*packed.Run) (c cleaning, err error) {
	c.purge = p
	p.state.mu.RLock()
	defer p.state.mu.RUnlock()
	if c.run, err = p.current(run); err == nil {
		c.cover, err = packed.NewCover(p.m.db, c.run, covering, func() error { return yield.Pause(ctx) })
	}
	return c, err
}

// cleanPages erases the covered entries a few pages at a time. That costs more than a copy, but each step fits between two collections.
func (p purge) cleanPages(ctx context.Context, run *packed.Run, covering []*packed.Run) error {
	records := run.Records()
	size, err := p.m.db.EstimateDiskUsage(records.Start, records.End)
	for from := append([]byte{}, run.First...); from != nil && err == nil; {
		var c cleaning
		if c, err = p.newCleaning(ctx, run, covering); err == nil {
			from, err = c.eraseFrom(from, size)
			err = errors.Join(err, c.cover.Close())
		}
	}
	return err
}

// eraseFrom takes one step in a run of so many bytes, and returns the key to go on from, or nil.
func (c cleaning) eraseFrom(from []byte, size uint64) (next []byte, err error) {
	next, err = c.cover.FindFrom(from, fewPages)
	if err = cmp.Or(err, c.checkRoom(0)); err != nil || c.cover.Entries == 0 {
		return next, err
	}
	if done, err := c.erase(); !done {
		return from, err
	}
	c.state.mu.Lock()
	defer c.state.mu.Unlock()
	c.state.freed[indexOf(c.run.Prefix())] += size * uint64(c.cover.Entries) / uint64(c.run.Entries)
	return next, nil
}

// cleanRun takes the covered entries out of a run. It is not done if collection has changed the run meanwhile.
func (p purge) cleanRun(ctx context.Context, run *packed.Run, covering []*packed.Run) (done bool, err error) {
	c, err := p.newCleaning(ctx, run, covering)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, c.cover.Close()) }()
	if err := c.cover.Find(); err != nil {
		return false, err
	}
	switch left := c.run.Entries - c.run.Erased - c.cover.Entries; {
	case left == 0:
		return true, p.remove([]*packed.Run{c.run})
	case c.cover.Entries == 0:
		return true, nil
	case c.cover.Pages() <= fewPages && c.cover.Entries < left/fewPages:
		return c.erase()
	default:
		return c.replace(left)
	}
}

func (c cleaning) erase() (done bool, err error) {
	var eraser packed.Eraser
	batch := c.m.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	if err := c.cover.Erase(&eraser); err != nil {
		return false, err
	}
	erased, err := eraser.Write(batch)
	if err != nil {
		return false, err
	}
	return c.ifUnchanged(func() ([]*packed.Run, error) { return erased, batch.Commit(pebble.NoSync) })
}

// ifUnchanged lets change store the run anew, unless it has lost entries since it was read: they would come back.
// It holds mu throughout: Pebble shows an excise before the file that comes with it, so an iterator opened in between would see neither.
func (c cleaning) ifUnchanged(change func() ([]*packed.Run, error)) (done bool, err error) {
	s := c.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := c.current(c.run)
	if err != nil || now.Erased != c.run.Erased {
		return false, err
	}
	changed, err := change()
	if err != nil { // the store may have changed all the same
		return false, errors.Join(err, c.m.loadRuns(s))
	}
	s.runs = s.runs.With(changed...)
	return true, nil
}

// replace puts a copy of the entries that are left in the run's place, in one step and under its id.
// A reader that takes the copy for the run only looks for entries that it would not have seen.
func (c cleaning) replace(left int64) (done bool, err error) {
	records := c.run.Records()
	size, err := c.m.db.EstimateDiskUsage(records.Start, records.End)
	if err = cmp.Or(err, c.checkRoom(size)); err != nil {
		return false, err
	}
	files := scratchFiles{m: c.m}
	defer func() { err = errors.Join(err, files.remove()) }()
	target, err := c.cover.Target()
	if err != nil {
		return false, err
	}
	f, err := files.createFile()
	if err != nil {
		return false, err
	}
	w := packed.NewStoreWriter(f, target)
	if err := errors.Join(c.cover.Copy(w), w.Close()); err != nil {
		return false, err
	} else if w.Run().Entries != left || !w.Run().Is(c.run) {
		return false, c.faulty("has %d of the %d entries that no load has deleted", w.Run().Entries, left)
	}
	written, err := c.m.openStaged(files.paths[0])
	if err != nil {
		return false, err
	} else if err := c.cover.CheckCopy(written); err != nil {
		return false, err
	}
	// Ingest is durable at once, so the entries that allow the purge must be.
	if err := cmp.Or(c.m.Sync(), c.m.checkEdges(records)); err != nil {
		return false, err
	}
	return c.ifUnchanged(func() ([]*packed.Run, error) {
		_, err := c.m.db.IngestAndExcise(context.Background(), files.paths, nil, nil, records)
		return []*packed.Run{w.Run()}, err
	})
}

// cleanPlain deletes a batch of the plain entries that are covered, and returns the key to go on from, or nil.
func (p purge) cleanPlain(ctx context.Context, span Span) (next []byte, err error) {
	plain, plainErr := packed.NewIter(p.m.db, nil)
	deleted, deletedErr := packed.NewRunIter(p.m.db, packed.Runs{}.With(p.due...))
	batch := p.m.db.NewBatch()
	defer func() { err = errors.Join(err, plain.Close(), deleted.Close(), batch.Close()) }()
	if err := errors.Join(plainErr, deletedErr, yield.Pause(ctx)); err != nil {
		return nil, err
	}
	plain.Within(span.Lo, span.Hi)
	deleted.Within(span.Lo, span.Hi)
	var freed uint64
	stopped := &findings{limit: 1}
	err = merge(deleted, plain, stopped, func(*packed.Iter) (full bool, err error) {
		if batch.Count() >= pauseEvery {
			return true, nil
		}
		for key := deleted.Key(); plain.Valid() && bytes.Equal(plain.Key(), key) && err == nil; plain.Next() {
			var live bool // the load's own version is its tombstone, unless it adds the key again
			if live, err = isLive(plain); err == nil && (plain.Version() < deleted.Version() || plain.Version() == deleted.Version() && !live) {
				freed += uint64(plain.Size())
				err = batch.Delete(mvcc.AppendVersion(key, plain.Version()), nil)
			}
		}
		return false, err
	})
	if err != nil {
		return nil, err
	} else if stopped.full() {
		next = stopped.keys[0]
	}
	s := p.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := p.current(p.due[0]); err != nil || batch.Empty() {
		return next, err
	}
	s.freed[indexOf(span.Lo)] += freed
	return next, batch.Commit(pebble.NoSync)
}
