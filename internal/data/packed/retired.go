package packed

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/pages"
)

// A load can remove a range of rows without naming them. Every entry of every index holds its row's primary key, so one
// set of ranks of that key's first field says which entries go, whoever wrote them and however they are stored now.
//
// A retired entry reads as a tombstone. A packed one may also be left out, for the reason that Where gives. A plain one
// may not, since it can lie right above another row's.

// RowField says where an index's entries hold the first field of their row's primary key.
type RowField struct {
	InKey bool
	// Layout has the fields of the key, or else of the payload, up to that one.
	Layout []columns.Field
}

// boundsIn returns the ranks that a run's entries may have.
func (f RowField) boundsIn(run *Run) columns.Interval {
	var fields []columns.Interval
	if b := run.Bounds; b != nil && !f.InKey {
		fields = b.Payload
	} else if b != nil && bytes.HasPrefix(b.KeyLayout, f.Layout) {
		fields = b.Key
	}
	if len(fields) < len(f.Layout) {
		return columns.Everything
	}
	return fields[len(f.Layout)-1]
}

// RankIn returns the rank of one entry, whose key lacks its prefix.
func (f RowField) RankIn(cutter *columns.Cutter, key, payload []byte) columns.Interval {
	if !f.InKey {
		key = payload
	}
	cutter.Add(key, nil)
	return cutter.Cut(columns.Layout{Key: f.Layout}).Columns[len(f.Layout)-1].Rank(0)
}

// Retirement ends the live entries of one index that are no newer than UpTo, and whose Field has one of the Ranks.
type Retirement struct {
	// Version is that of its load.
	Version, UpTo mvcc.Timestamp
	Field         RowField
	Ranks         columns.Intervals
	// Reason is kept for whoever checks it.
	Reason []byte `cbor:",omitempty"`
}

// MayEnd reports whether it may end an entry of a run.
func (r *Retirement) MayEnd(run *Run) bool {
	return !run.Deletes() && run.Oldest() <= r.UpTo && r.Ranks.Overlaps(r.Field.boundsIn(run))
}

// ShareOf guesses how much of a run it ends, from 0 to 1.
func (r *Retirement) ShareOf(run *Run) float64 {
	if !r.MayEnd(run) {
		return 0
	}
	return r.Ranks.ShareOf(r.Field.boundsIn(run))
}

// EndsAll reports whether a run's head proves that it ends all of its entries.
func (r *Retirement) EndsAll(run *Run) bool {
	return !run.Deletes() && run.Version() <= r.UpTo && r.Ranks.Covers(r.Field.boundsIn(run))
}

// HasRow reports whether the user key of a row has one of its ranks, if it is the primary index's.
func (r *Retirement) HasRow(key []byte) bool {
	return r.Ranks.Covers(r.Field.RankIn(new(columns.Cutter), key[codec.PrefixLen:], nil))
}

// Retirements has those of each index by its prefix, the oldest first. It is replaced, never modified.
type Retirements map[string][]*Retirement

// Of returns those of the index that key belongs to.
func (rs Retirements) Of(key []byte) []*Retirement { return rs[string(key[:codec.PrefixLen])] }

// Replacing gives an index other retirements.
func (rs Retirements) Replacing(prefix []byte, own []*Retirement) Retirements {
	next := Retirements{}
	maps.Copy(next, rs)
	next[string(prefix)] = own
	maps.DeleteFunc(next, func(_ string, own []*Retirement) bool { return len(own) == 0 })
	return next
}

// With adds one to an index.
func (rs Retirements) With(prefix []byte, r *Retirement) Retirements {
	own := append(slices.Clone(rs.Of(prefix)), r)
	slices.SortStableFunc(own, func(a, b *Retirement) int { return cmp.Compare(a.Version, b.Version) })
	return rs.Replacing(prefix, own)
}

// retiring is what an Iter knows of retirements.
type retiring struct {
	all    Retirements
	decode PlainDecoder
	// seen are those of the index that it is within, as far as its snapshot sees them.
	seen []*Retirement
	// shown keeps it from leaving retired entries out.
	shown  bool
	cutter columns.Cutter
}

// Retire applies the retirements that its snapshot sees, in the place of any others. It must come before Within.
func (it *Iter) Retire(all Retirements, decode PlainDecoder) {
	it.retiring.all, it.retiring.decode, it.prefix = all, decode, nil
}

// Retirements returns those that it was given.
func (it *Iter) Retirements() Retirements { return it.retiring.all }

// ShowRetired has it visit every retired entry. It must come before Within.
func (it *Iter) ShowRetired() { it.retiring.shown, it.prefix = true, nil }

// retirementsOf returns those of an index that its snapshot sees.
func (it *Iter) retirementsOf(key []byte) []*Retirement {
	own := it.retiring.all.Of(key)
	unseen := func(r *Retirement) bool { return !it.sees(r.Version) }
	if slices.ContainsFunc(own, unseen) {
		return slices.DeleteFunc(slices.Clone(own), unseen)
	}
	return own
}

// AnyMayEnd reports whether one of some retirements may end an entry of a run.
func AnyMayEnd(retirements []*Retirement, run *Run) bool {
	return slices.ContainsFunc(retirements, func(r *Retirement) bool { return r.MayEnd(run) })
}

// Retires reports whether a run may have entries that are retired for it. The run's head counts those too.
func (it *Iter) Retires(run *Run) bool { return AnyMayEnd(it.retirementsOf(run.Prefix()), run) }

// RetiredShare guesses how much of a run is retired for it, from 0 to 1.
func (it *Iter) RetiredShare(run *Run) (share float64) {
	for _, r := range it.retirementsOf(run.Prefix()) {
		share += r.ShareOf(run)
	}
	return min(share, 1)
}

// unretired returns some lanes of one index without the runs that it may leave out whole. A reader that checks what it
// reads takes no head's word for that.
func (it *Iter) unretired(lanes []Lane) (left []Lane) {
	if len(it.retiring.all) == 0 || len(lanes) == 0 || it.retiring.shown || it.denied != nil {
		return lanes
	}
	seen := it.retirementsOf(lanes[0][0].Prefix())
	if len(seen) == 0 {
		return lanes
	}
	search := newEndSearch(seen)
	for _, lane := range lanes {
		if first := slices.IndexFunc(lane, search.isEnded); first >= 0 {
			lane = append(slices.Clone(lane[:first]), slices.DeleteFunc(slices.Clone(lane[first+1:]), search.isEnded)...)
		}
		if len(lane) > 0 {
			left = append(left, lane)
		}
	}
	return left
}

// endSearch finds the runs that some retirements of one index end. Every read does so, and a long retention keeps
// thousands of both, so it seldom tries each pair: the runs that are left mostly lie beyond all retirements, and the
// others come in the order of theirs, or in its reverse.
type endSearch struct {
	among []*Retirement
	hull  columns.Interval
	// last is the one that has ended a run last, and tries counts the pairs that were tried.
	last, tries int
}

func newEndSearch(among []*Retirement) endSearch {
	s := endSearch{among: among, hull: columns.Nothing}
	for _, r := range among {
		hull := r.Ranks.Hull()
		s.hull = columns.Interval{Least: min(s.hull.Least, hull.Least), Most: max(s.hull.Most, hull.Most)}
	}
	return s
}

func (s *endSearch) isEnded(run *Run) bool {
	if bounds := s.among[0].Field.boundsIn(run); run.Deletes() || bounds.Least < s.hull.Least || bounds.Most > s.hull.Most {
		return false
	}
	for n := range s.among {
		step := (n + 1) / 2
		if n%2 == 0 {
			step = len(s.among) - step
		}
		i := (s.last + step) % len(s.among)
		if s.tries++; s.among[i].EndsAll(run) {
			s.last = i
			return true
		}
	}
	return false
}

// RetiredAt returns the version of the load that has retired the entry, or 0.
func (it *Iter) RetiredAt() mvcc.Timestamp {
	source := &it.sources[0]
	if p := source.place; p != nil {
		return p.retiredSince()
	} else if len(it.retiring.seen) == 0 {
		return 0
	}
	value, err := it.plain.ValueAndErr()
	if err != nil {
		it.err = cmp.Or(it.err, err)
		return 0
	}
	payload, live := it.retiring.decode(value)
	if !live {
		return 0
	}
	return it.retiring.of(source.key, payload, source.version)
}

// RetiredPayload returns what an entry had before it was retired. It is valid until it moves.
func (it *Iter) RetiredPayload() ([]byte, error) {
	if p := it.sources[0].place; p != nil {
		return p.payload(p.at)
	}
	value, err := it.plain.ValueAndErr()
	if err != nil {
		return nil, err
	}
	payload, _ := it.retiring.decode(value)
	return payload, nil
}

// retiredSince is RetiredAt for the entry that it is at.
func (p *place) retiredSince() mvcc.Timestamp {
	if len(p.retiredAt) == 0 {
		return 0
	}
	return p.retiredAt[p.kept[p.at]]
}

// ChangedAt is the version from which on the entry reads as it does.
func (it *Iter) ChangedAt() mvcc.Timestamp { return cmp.Or(it.RetiredAt(), it.Version()) }

// WouldEnd reports whether a retirement that it does not apply would end the entry.
func (it *Iter) WouldEnd(r *Retirement) (bool, error) {
	if it.Version() > r.UpTo {
		return false, nil
	}
	tag, payload, err := it.Value()
	if err != nil || tag == mvcc.Tombstone {
		return false, err
	} else if !it.Packed() {
		payload, _ = it.retiring.decode(it.plain.Value())
	}
	return r.Ranks.Covers(r.Field.RankIn(&it.retiring.cutter, it.sources[0].key, payload)), nil
}

// of is RetiredAt for a live entry, whose key lacks its prefix.
func (r *retiring) of(key, payload []byte, version mvcc.Timestamp) mvcc.Timestamp {
	rank := columns.Nothing
	for _, seen := range r.seen {
		if version > seen.UpTo {
			continue
		} else if rank == columns.Nothing {
			rank = seen.Field.RankIn(&r.cutter, key, payload)
		}
		if seen.Ranks.Covers(rank) {
			return seen.Version
		}
	}
	return 0
}

// decodePlain is decode, for which a retired entry is not live.
func (it *Iter) decodePlain(decode PlainDecoder, key, value []byte, version mvcc.Timestamp) (payload []byte, live bool) {
	payload, live = decode(value)
	return payload, live && it.retiring.of(key, payload, version) == 0
}

// markRetired sets retiredAt, if one of the page's entries may be retired for its reader.
func (p *place) markRetired(run *Run, encoded []byte) (err error) {
	var field *columns.Column
	for _, r := range p.reader.retiring.seen {
		if !r.MayEnd(run) {
			continue
		}
		if field == nil {
			if field, err = p.unpacker.Field(encoded, r.Field.InKey, r.Field.Layout); err != nil {
				return err
			}
			clear(columns.Resize(&p.retiredAt, pages.LenOf(encoded)))
		}
		p.candidates = field.Within(r.Ranks.Hull(), append(p.candidates[:0], p.kept...))
		isExact := len(r.Ranks) == 1 && field.Numbers != nil && field.Cells == nil
		for _, i := range p.candidates {
			isOld := len(p.versions) == 0 || mvcc.Timestamp(p.versions[i]) <= r.UpTo
			if isOld && p.retiredAt[i] == 0 && (isExact || r.Ranks.Covers(field.Rank(int(i)))) {
				p.retiredAt[i] = r.Version
			}
		}
		if p.denied != nil && r.EndsAll(run) && slices.ContainsFunc(p.kept, func(i uint32) bool { return p.retiredAt[i] == 0 }) {
			p.denied(damaged("the page under %.64x has an entry that is not retired, but by its bounds all of its run are", p.bound))
		}
	}
	return nil
}

// takeOutRetired moves them out of kept. They are valid until the next page.
func (p *place) takeOutRetired() (retired []uint32) {
	if len(p.retiredAt) == 0 {
		return nil
	}
	live, retired := p.kept[:0], p.candidates[:0]
	for _, i := range p.kept {
		if p.retiredAt[i] == 0 {
			live = append(live, i)
		} else {
			retired = append(retired, i)
		}
	}
	p.kept, p.candidates = live, retired
	return retired
}
