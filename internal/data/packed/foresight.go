package packed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/unionfilter"
)

// A union lies in the order of hashes, so any few thousand keys would read all of it. Whoever goes through a long list
// of keys therefore hashes far ahead, and asks once for all those.

// laneGroup is lanes that are asked only for the keys that pass their union, if they have one.
type laneGroup struct {
	union *Union
	// lanes has those of each of the union's own groups.
	lanes [][]laneProber
	// newest is the latest version in its runs.
	newest mvcc.Timestamp

	// passing is what the union has answered for the keys up to the foresight's last. marks has a bit for the beginning of each.
	passing []unionfilter.Print
	marks   []uint64
}

// foresight asks some runs for ascending keys, through the unions that cover them.
type foresight struct {
	groups []laneGroup
	// lanes are those of all groups.
	lanes []laneProber
	// ahead, unless nil, has the runs from which the keys come.
	ahead *Iter
	// unreadable is told of a union, which is then not asked again.
	unreadable func(*Union, error)

	// last is the key up to which the unions have been asked, or nil.
	last    []byte
	matches []match
	passed  Keys
}

// match is the position of a key, and a group that may have it.
type match struct{ key, group int }

func (f *foresight) add(runs []*Run, unions []*Union, newLane func(Lane) laneProber) {
	for _, union := range unions {
		var covered []*Run
		covered, runs = union.Split(runs)
		f.addGroup(union, covered, newLane)
	}
	f.addGroup(nil, runs, newLane)
}

func (f *foresight) addGroup(union *Union, runs []*Run, newLane func(Lane) laneProber) {
	g := laneGroup{union: union}
	var grouped [][]*Run
	for _, run := range runs {
		i := union.groupOf(run)
		for len(grouped) <= i {
			grouped, g.lanes = append(grouped, nil), append(g.lanes, nil)
		}
		grouped[i], g.newest = append(grouped[i], run), max(g.newest, run.Version())
	}
	for i, runs := range grouped {
		for _, lane := range Arrange(runs) {
			g.lanes[i] = append(g.lanes[i], newLane(lane))
		}
		f.lanes = append(f.lanes, g.lanes[i]...)
	}
	if len(runs) > 0 {
		f.groups = append(f.groups, g)
	}
}

func (f *foresight) close() (err error) {
	for _, l := range f.lanes {
		err = errors.Join(err, l.close())
	}
	return err
}

// askGroup calls ask with each lane of a group, and those of some keys that it may have. Matches, unless nil, has their
// positions. The keys are among all, which come after any earlier ones.
func (f *foresight) askGroup(ctx context.Context, g *laneGroup, all, keys *Keys, ask func(laneProber, *Keys, []match) error) error {
	if len(keys.Bare) == 0 {
		return nil
	}
	if g.union != nil && (f.last == nil || bytes.Compare(all.key(len(all.Bare)-1), f.last) > 0) {
		if err := f.lookAhead(ctx, all); err != nil {
			return err
		}
	}
	askEach := func(lanes []laneProber, keys *Keys, matches []match) (err error) {
		for i := 0; i < len(lanes) && err == nil; i++ {
			err = ask(lanes[i], keys, matches)
		}
		return err
	}
	if g.union == nil {
		return askEach(slices.Concat(g.lanes...), keys, nil)
	}
	f.matches = g.appendMatches(f.matches[:0], keys.Hashes)
	for rest := f.matches; len(rest) > 0; {
		passed, group, n := &f.passed, rest[0].group, 0
		passed.Bare, passed.Hashes = passed.Bare[:0], passed.Hashes[:0]
		for ; n < len(rest) && rest[n].group == group; n++ {
			passed.Bare, passed.Hashes = append(passed.Bare, keys.Bare[rest[n].key]), append(passed.Hashes, keys.Hashes[rest[n].key])
		}
		if err := askEach(g.lanes[group], passed, rest[:n]); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// lookAhead asks all the unions for some keys, and for as many of the later ones as it can hold.
func (f *foresight) lookAhead(ctx context.Context, keys *Keys) error {
	f.last = append([]byte{}, keys.key(len(keys.Bare)-1)...)
	var later []Lane
	var count int64
	if f.ahead != nil {
		for _, lane := range f.ahead.runs.Of(keys.Bare[0]) {
			if bytes.Compare(lane[len(lane)-1].Last, f.last) > 0 {
				later, count = append(later, slices.Clone(lane)), count+lane.entries()
			}
		}
	}
	pile := unionfilter.NewPile(int(min(max(count, int64(len(keys.Bare))), unionfilter.MostPiled)))
	defer pile.Release()
	pile.Add(keys.Hashes, 0)
	if len(later) > 0 {
		if err := f.pileUp(ctx, keys.Bare[0], later, pile); err != nil {
			return err
		}
	}
	pile.Sort()
	for i := range f.groups {
		g := &f.groups[i]
		if g.union == nil {
			continue
		}
		passing, err := g.union.Ask(ctx, pile)
		if errors.Is(err, unionfilter.ErrUnreadable) {
			f.unreadable(g.union, err)
			g.union = nil
		} else if err != nil {
			return err
		}
		g.setPassing(passing)
	}
	return nil
}

// pileUp adds the keys of some lanes of an index that come after last, and moves that on.
func (f *foresight) pileUp(ctx context.Context, index []byte, lanes []Lane, pile *unionfilter.Pile) error {
	it := &Iter{records: f.ahead.records, runs: f.ahead.runs, files: f.ahead.files, external: f.ahead.external}
	it.Within(slices.Concat(lanes[0][0].Prefix(), f.last, []byte{0}), indexEnd(index))
	walk, err := it.walkKeys(lanes)
	for err == nil && len(walk.open) > 0 && pile.Len() < unionfilter.MostPiled {
		f.last, err = walk.take(ctx)
		pile.Add(walk.hashes, 0)
	}
	it.leave()
	return cmp.Or(err, it.err)
}

// forgetEmptied leaves out the lanes that have no runs left, for which a deleted night would have every key pass.
func (g *laneGroup) forgetEmptied() {
	changed := false
	for i, lanes := range g.lanes {
		if lanes != nil && !slices.ContainsFunc(lanes, func(l laneProber) bool { return len(l.pages.lane) > 0 }) {
			g.lanes[i], changed = nil, true
		}
	}
	if changed {
		g.setPassing(g.passing)
	}
}

// setPassing keeps the prints of the groups that still have runs.
func (g *laneGroup) setPassing(prints []unionfilter.Print) {
	const leastWords = 64
	g.passing = slices.DeleteFunc(prints, func(p unionfilter.Print) bool { return p.Group() >= len(g.lanes) || g.lanes[p.Group()] == nil })
	clear(columns.Resize(&g.marks, max(1<<bits.Len(uint(len(g.passing)/2)), leastWords)))
	for _, p := range g.passing {
		mark := g.markOf(uint64(p))
		g.marks[mark/64] |= 1 << (mark % 64)
	}
}

func (g *laneGroup) markOf(hash uint64) uint64 { return hash >> 32 * uint64(64*len(g.marks)) >> 32 }

// appendMatches gives them by group, and then in order.
func (g *laneGroup) appendMatches(dst []match, hashes []uint64) []match {
	if len(g.passing) == 0 {
		return dst
	}
	byHash := func(p, sought unionfilter.Print) int { return cmp.Compare(p.Hash(), sought) }
	for key, hash := range hashes {
		if mark := g.markOf(hash); g.marks[mark/64]>>(mark%64)&1 == 0 {
			continue
		}
		sought := unionfilter.PrintOf(hash, 0)
		for i, _ := slices.BinarySearchFunc(g.passing, sought, byHash); i < len(g.passing) && g.passing[i].Hash() == sought; i++ {
			dst = append(dst, match{key, g.passing[i].Group()})
		}
	}
	slices.SortFunc(dst, func(a, b match) int { return cmp.Or(a.group-b.group, a.key-b.key) })
	return slices.Compact(dst)
}
