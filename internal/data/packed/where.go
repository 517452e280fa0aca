package packed

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// A reader with constraints passes over whole runs by their bounds, and over a page's entries by decoding only the
// constrained fields.
//
// Passing over a packed entry never uncovers an older value of its key. A load adds a key only if that is vacant
// or if the load also deletes it, so a tombstone or a deletion lies between the two, and stays until the older value
// is gone. Deletions and plain entries are never passed over, so no newer version is hidden either.

// Where lets it leave out packed entries that fail one of the constraints. Which of them it leaves out does not
// depend on the direction. It must come before Within.
func (it *Iter) Where(constraints []columns.Constraint) { it.where = constraints }

// Except lets it leave out the runs whose bounds tell its caller enough. It must come before Within.
func (it *Iter) Except(known func(*columns.Bounds) bool) { it.known = known }

// allowing returns the lanes without the runs that their bounds rule out.
func (it *Iter) allowing(lanes []Lane) (left []Lane) {
	if len(it.where) == 0 && it.known == nil {
		return lanes
	}
	for _, lane := range lanes {
		lane = slices.DeleteFunc(slices.Clone(lane), func(run *Run) bool {
			return !run.Deletes() && run.Bounds != nil && (!run.Bounds.Allows(it.where) || it.known != nil && it.known(run.Bounds))
		})
		if len(lane) > 0 {
			left = append(left, lane)
		}
	}
	return left
}

// Newest is First for a span of one key, but may leave out the packed versions below the newest that a snapshot sees.
// It asks the newest runs first, and the others not at all once it has found the key.
func (it *Iter) Newest(snapshot mvcc.Snapshot) bool {
	if len(it.places)+len(it.closed) < 2 {
		return it.First()
	}
	type candidate struct {
		run *Run
		// version is the run's. place is nil if its lane is closed.
		version mvcc.Timestamp
		place   *place
	}
	candidates := make([]candidate, 0, len(it.places)+len(it.closed))
	add := func(lane Lane, p *place) {
		if i := lane.reaching(it.lo); i < len(lane) && snapshot.Sees(lane[i].Oldest()) {
			candidates = append(candidates, candidate{lane[i], lane[i].Version(), p})
		}
	}
	for _, p := range it.places {
		add(p.lane, p)
	}
	for _, lane := range it.closed {
		add(lane, nil)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.version, a.version) })
	l := it.lookupOfKey()
	var found []*place
	var newest mvcc.Timestamp
	for _, c := range candidates {
		if c.version < newest {
			break
		}
		if c.place == nil && l.mayBeIn(Lane{c.run}) {
			it.openLanes(func(lane Lane) bool { return slices.Contains(lane, c.run) })
			c.place = it.places[len(it.places)-1]
		}
		if p := c.place; p != nil && l.seek(p) && snapshot.Sees(p.version()) {
			found, newest = append(found, p), max(newest, p.version())
		}
	}
	return it.start(false, it.plain != nil && it.plain.First(), func(p *place) bool { return slices.Contains(found, p) })
}

// FirstOf confines it to a hit's key, and is First without the runs that cannot matter. It leaves the plain entries out
// too, if the hit is known to have none. Within must come before any other seek.
func (it *Iter) FirstOf(hit Hit) bool {
	key, run := hit.Bare[:len(hit.Bare)-1], hit.Run
	after := append(slices.Clip(key), 0)
	if run != nil && hit.OnlyPacked {
		it.confineRuns(key, after)
	} else if it.Within(key, after); run == nil {
		return it.First()
	}
	it.openLanes(everyLane)
	if it.holder.run != run {
		it.holder.run, it.holder.lane = run, slices.IndexFunc(it.places, func(p *place) bool {
			i := p.lane.reaching(run.Last)
			return i < len(p.lane) && p.lane[i] == run
		})
	}
	return it.start(false, !hit.OnlyPacked && it.plain.First(), func(p *place) bool {
		return p.number == it.holder.lane && p.seekGE(it.lo, it.hi)
	})
}

// surfaceEvery is about how many pages a reader passes over in one step.
const surfaceEvery = 64

// choose sets kept to the positions of the entries that the reader should meet on the page under bound.
func (p *place) choose(run *Run, encoded []byte) {
	p.retiredAt = p.retiredAt[:0]
	p.kept, p.err = pages.AppendPositions(p.kept[:0], encoded)
	if p.err == nil {
		p.err = p.readVersions(run, encoded)
	}
	if p.err == nil {
		p.err = p.applyMask(run)
	}
	if p.err != nil || len(p.kept) == 0 || p.reader == nil {
		return
	}
	p.err = p.markRetired(run, encoded)
	if p.onlyChooses {
		return
	}
	retired := p.takeOutRetired()
	if len(p.kept) > 0 {
		p.narrow(run, encoded)
	}
	switch {
	case len(retired) == 0 || p.inBulk: // which would take them for live ones
	case p.reader.retiring.shown || p.reader.isOneKey(): // which may have asked no other run
		p.kept = append(p.kept, retired...)
		slices.Sort(p.kept)
	case len(p.kept) == 0 && p.surfaces():
		p.kept = append(p.kept, retired[0])
	}
}

// narrow takes the entries that the reader does not see or want out of kept.
func (p *place) narrow(run *Run, encoded []byte) {
	first := p.kept[0]
	p.leaveOutUnseen(run)
	if len(p.reader.where) > 0 && !run.Deletes() && !p.long {
		p.kept = p.unpacker.Select(encoded, p.reader.where, p.kept)
	}
	if len(p.kept) == 0 && p.surfaces() {
		p.kept = append(p.kept, first)
	}
}

// surfaces reports whether the page shows an entry though none is wanted. One now and then lets a long scan yield,
// report progress and be cancelled. One on the span's last page ends the scan there.
func (p *place) surfaces() bool {
	return xxh3.Hash(p.bound)%surfaceEvery == 0 || !below(p.bound, p.reader.hi)
}
