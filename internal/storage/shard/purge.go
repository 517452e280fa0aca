package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// Once every reader sees a load's deletions, nobody can see what they cover. A replica then purges
// that by itself, run by run, and the deletions last. A restart in between only repeats some of the work.

// The purge only masks the entries of runs, which costs little. A run is rewritten later, when that is worth it.

// fewPages make a step that fits between two collections.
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

// unseen returns the loads that retire rows or have deletions among runs, and that it doesn't know every reader to see.
func (h *header) unseen(runs packed.Runs, retiring []LoadID) (loads []LoadID) {
	add := func(load LoadID) {
		if !h.sees(load) && !slices.Contains(loads, load) {
			loads = append(loads, load)
		}
	}
	for _, load := range retiring {
		add(load)
	}
	for _, prefix := range slices.Sorted(maps.Keys(runs)) {
		for _, run := range slices.Concat(runs[prefix]...) {
			if run.Deletes() {
				add(loadOf(run))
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
func (o *overview) purge(ctx context.Context) error {
	due := slices.DeleteFunc(slices.Clone(o.runs), func(run *packed.Run) bool { return !run.Deletes() || !o.seenByAll(run) })
	if len(due) == 0 {
		return nil
	}
	awaited := slices.ContainsFunc(o.dueRetirements(), o.awaitsList)
	if !awaited && o.purgedLately(ofDeletions) && (worthWaiting(due, o.runs) || worthGathering(due, o.runs)) {
		return nil
	}
	switch err := (purge{o.newRewrite(due, nil)}).run(ctx, o.runs); {
	case err == nil:
		o.notePurge(ofDeletions)
	case !errors.Is(err, errGone):
		return err
	}
	return nil
}

// A purge reads the keys of the oldest window and every unique filter, however few entries it takes out. So under
// steady expiry, an index whose runs overlap is purged only every few nights.
const (
	gatheredLanes = 4
	// gatheredLoads also counts the small ones, which are no lanes.
	gatheredLoads = 16
	// gatheredShare is the inverse of the share of an index from which its deletions are purged at once.
	gatheredShare = 16
)

// worthGathering reports whether some deletions should wait for those of the next nights.
func worthGathering(due, runs []*packed.Run) bool {
	read := slices.DeleteFunc(slices.Clone(due), func(run *packed.Run) bool { return run.Unpacked })
	stored := slices.DeleteFunc(slices.Clone(runs), (*packed.Run).Deletes)
	return entries(read) >= smallLoad && gatheredShare*entries(due) < entries(stored) &&
		len(byAge(read)) < gatheredLanes && len(byAge(due)) < gatheredLoads && depth(stored) >= fanIn
}

// purgeKind says what a purge takes out. Each kind is timed by itself, since one does none of the other's work.
type purgeKind int

const (
	ofDeletions purgeKind = iota
	ofRetirements
)

type purgeOf struct {
	index Index
	kind  purgeKind
}

// purgedLately is false after a restart, so that restarts put off no purge.
func (o *overview) purgedLately(kind purgeKind) bool {
	last, found := o.state.purgedAt.Load(purgeOf{indexOf(o.prefix), kind})
	return found && !o.m.hasPassed(last.(int64), o.m.longestGathering())
}

func (o *overview) notePurge(kind purgeKind) {
	o.state.purgedAt.Store(purgeOf{indexOf(o.prefix), kind}, o.m.now().Unix())
}

// worthWaiting reports whether a few deletions should wait for more that will soon be due, since each purge may search the whole index.
func worthWaiting(due, runs []*packed.Run) bool {
	const fewShare = 16
	deletions := slices.DeleteFunc(slices.Clone(runs), func(run *packed.Run) bool { return !run.Deletes() })
	return 2*entries(due) < entries(deletions) && fewShare*entries(due) < entries(runs)
}

// purge is the rewrite of an index's deletions, which leaves no copy. Its span is the whole index.
type purge struct{ *rewrite }

var errGone = errors.New("the index or the replica is gone")

func (p purge) run(ctx context.Context, runs []*packed.Run) error {
	covering, err := p.findCovering(ctx, runs)
	if err != nil {
		return err
	}
	covered := slices.DeleteFunc(slices.Clone(runs), func(run *packed.Run) bool { return len(covering[run]) == 0 })
	err = eachDespiteRoom(covered, func(run *packed.Run) error {
		return p.cleanRun(ctx, run, func(now *packed.Run, pause func() error) (*packed.Cover, error) {
			return packed.NewCover(p.m.db, p.m.newRunFiles(p.state), now, covering[run], pause)
		})
	})
	if err != nil {
		return err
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

// eachDespiteRoom goes on past a run whose masks find no room, since a later one may go whole and so make some.
func eachDespiteRoom(runs []*packed.Run, clean func(*packed.Run) error) (short error) {
	for _, run := range runs {
		if err := clean(run); fault.Is(err, fault.NoSpace) {
			short = err
		} else if err != nil {
			return err
		}
	}
	return short
}

// ofLikeSize groups deletions: the small loads together, and with each other load those up to twice its size.
func ofLikeSize(deletions []*packed.Run) (groups [][]*packed.Run) {
	var most int64
	for _, load := range bySize(deletions) {
		if size := entries(load); size >= most {
			groups, most = append(groups, nil), 2*size
			if size < smallLoad {
				most = smallLoad
			}
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], load...)
	}
	return groups
}

// findCovering returns, for each run that loses entries, deletions that include all that cover it. It keeps unlike
// loads apart: the nights that expire lie in few runs, whereas a correction may touch them all.
func (p purge) findCovering(ctx context.Context, runs []*packed.Run) (map[*packed.Run][]*packed.Run, error) {
	covering := map[*packed.Run][]*packed.Run{}
	for _, deletions := range ofLikeSize(p.due) {
		mayCover := func(run *packed.Run) []*packed.Run {
			return slices.DeleteFunc(slices.Clone(deletions), func(d *packed.Run) bool {
				return run.Deletes() || d.Version() <= run.Oldest() || !d.MayShareKeys(run)
			})
		}
		candidates := slices.DeleteFunc(slices.Clone(runs), func(run *packed.Run) bool { return len(mayCover(run)) == 0 })
		iter, err := p.m.readRuns(p.state)
		if err != nil {
			return nil, err
		}
		iter.LookUpThrough(&p.m.unions)
		covered, err := iter.Sharing(ctx, deletions, candidates)
		if err = errors.Join(err, iter.Close()); err != nil {
			return nil, err
		}
		for _, run := range covered {
			covering[run] = append(covering[run], mayCover(run)...)
		}
	}
	return covering, nil
}

// current returns a run as it is now. The caller holds mu.
func (p purge) current(run *packed.Run) (*packed.Run, error) {
	runs := slices.Concat(p.state.runs.Of(run.Prefix())...)
	if i := slices.IndexFunc(runs, run.Is); i >= 0 && p.state.installs == p.installs {
		return runs[i], nil
	}
	return nil, errGone
}

// cleaning is a run and what covers it, at one moment.
type cleaning struct {
	purge
	run   *packed.Run
	cover *packed.Cover
}

// coverer returns the cover of a run as it is now.
type coverer func(now *packed.Run, pause func() error) (*packed.Cover, error)

func (p purge) newCleaning(ctx context.Context, run *packed.Run, cover coverer) (c cleaning, err error) {
	c.purge = p
	p.state.mu.RLock()
	defer p.state.mu.RUnlock()
	if c.run, err = p.current(run); err == nil {
		c.cover, err = cover(c.run, func() error { return yield.Pause(ctx) })
	}
	return c, err
}

// cleanRun takes the covered entries out of a run. It tries the whole run in one step. If collection changes the run
// meanwhile, it goes on a few pages at a time, since such a step fits between two collections.
func (p purge) cleanRun(ctx context.Context, run *packed.Run, cover coverer) error {
	for from, pages := append([]byte{}, run.First...), math.MaxInt; from != nil; {
		c, err := p.newCleaning(ctx, run, cover)
		if err != nil {
			return err
		}
		var done bool
		next, err := c.cover.FindFrom(from, pages)
		if err == nil {
			done, err = c.takeOut()
		}
		if err = errors.Join(err, c.cover.Close()); err != nil {
			return err
		}
		if done {
			from = next
		} else {
			pages = fewPages
		}
	}
	return nil
}

// takeOut masks the entries that were found, or removes the run if they are all that it has.
func (c cleaning) takeOut() (done bool, err error) {
	if err := c.cover.Check(); err != nil {
		return false, err
	}
	switch c.cover.Entries {
	case c.run.Entries - c.run.Erased:
		return true, c.remove([]*packed.Run{c.run})
	case 0:
		return true, nil
	}
	if err := checkRoom(c.m.roomToFree, c.state.id, 0); err != nil {
		return false, err
	}
	if len(c.cover.Emptied()) == 0 {
		return c.maskInBatch()
	}
	return c.maskInFile()
}

func (c cleaning) maskInBatch() (done bool, err error) {
	batch := c.m.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	set := func(key, value []byte) error { return batch.Set(key, value, nil) }
	masked, err := c.cover.WriteMasks(set, c.m.now().Unix())
	if err != nil {
		return false, err
	}
	return c.ifUnchanged(masked, func() error { return batch.Commit(pebble.NoSync) })
}

// maskInFile keeps the deletion of pages out of the memtable. Its flush would span other runs, which Pebble would then
// compact.
func (c cleaning) maskInFile() (done bool, err error) {
	files := scratchFiles{m: c.m}
	defer func() { err = errors.Join(err, files.remove()) }()
	sst, err := files.create()
	if err != nil {
		return false, err
	}
	for _, pages := range c.cover.Emptied() {
		err = errors.Join(err, sst.DeleteRange(pages.Start, pages.End))
	}
	if err = errors.Join(err, sst.Close()); err != nil {
		return false, err
	}
	if sst, err = files.create(); err != nil {
		return false, err
	}
	masked, err := c.cover.WriteMasks(sst.Set, c.m.now().Unix())
	// Ingest is durable at once, so the entries that allow the purge must be.
	if err = errors.Join(err, sst.Close(), c.m.Sync()); err != nil {
		return false, err
	}
	return c.ifUnchanged(masked, func() error { return c.m.db.Ingest(context.Background(), files.paths) })
}

// ifUnchanged lets store write the run's masks, unless collection has rewritten one of its pages since it was read,
// which moves the entries. It holds mu throughout, so that a reader gets the masks and the run that knows of them.
func (c cleaning) ifUnchanged(masked *packed.Run, store func() error) (done bool, err error) {
	s := c.state
	s.erasing.Lock()
	defer s.erasing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := c.current(c.run)
	if err != nil || now.Erased != c.run.Erased {
		return false, err
	}
	if err := store(); err != nil { // the store may have changed all the same
		return false, errors.Join(err, c.m.loadRuns(s))
	}
	s.runs = s.runs.With(masked)
	return true, nil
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
