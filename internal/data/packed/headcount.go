package packed

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// A table's rows can be counted by the heads of their runs. Two runs have the same key only if a deletion, a tombstone
// or a retirement lies between the two entries (see Where), or if a merge has copied one run into the other and not yet
// dropped it. So the heads add up to the rows, but for a few exceptional keys, which are looked up.

const (
	// rowsPerException is about how many rows a Counter reads in the time of one lookup.
	rowsPerException = 128
	// leastExceptions are always worth looking up, and mostExceptions bound the memory.
	leastExceptions, mostExceptions = 1 << 10, 1 << 16
	// rowsPerRange is about how many rows are read in the time that it takes to count around one retired range.
	rowsPerRange = 32
	// witnessTries is how many of a run's keys may prove that another run is not its copy.
	witnessTries = 8
)

// keyRange is the keys from lo up to hi, without their prefix. A nil hi is no bound.
type keyRange struct{ lo, hi []byte }

func (r keyRange) isEmpty() bool { return !below(r.lo, r.hi) }

func (r keyRange) has(key []byte) bool { return bytes.Compare(r.lo, key) <= 0 && below(key, r.hi) }

func (r keyRange) within(other keyRange) keyRange {
	if bytes.Compare(other.lo, r.lo) > 0 {
		r.lo = other.lo
	}
	if other.hi != nil && below(other.hi, r.hi) {
		r.hi = other.hi
	}
	return r
}

func (r *Run) keyRange() keyRange { return keyRange{r.First, append(slices.Clip(r.Last), 0)} }

// without returns what is left of a range that has an end. The holes must be in order of their beginnings.
func (r keyRange) without(holes []keyRange) (left []keyRange) {
	for _, hole := range holes {
		if hole = hole.within(r); hole.isEmpty() {
			continue
		}
		left, r.lo = append(left, keyRange{r.lo, hole.lo}), hole.hi
	}
	return slices.DeleteFunc(append(left, r), keyRange.isEmpty)
}

// headCount is the state of CountByHeads.
type headCount struct {
	reader *Iter
	decode PlainDecoder
	span   keyRange
	// counted are the runs whose entries are in the total as if no other source had their keys.
	counted []*Run
	// ranges has where in the span those entries lie.
	ranges map[*Run][]keyRange
	total  int64
	// exceptions are the keys for which that may be wrong. Once it has spent its lookups, the count is not known.
	exceptions [][]byte
	lookups    int64
}

// CountByHeads returns how many live keys its snapshot sees in its span of a primary index, unless a Counter would be
// quicker. It reads the pages at the ends of the span and of retired ranges, and those of the exceptions.
// It must come after Within, with no Where, and leaves it in another span.
func (it *Iter) CountByHeads(ctx context.Context, decode PlainDecoder) (keys int64, known bool, err error) {
	c := &headCount{reader: it, decode: decode, span: keyRange{it.lo, it.hi}, ranges: map[*Run][]keyRange{}}
	var listed []*Run
	for _, run := range slices.Concat(it.seenLanes()...) {
		if c.span.within(run.keyRange()).isEmpty() {
			continue
		}
		if !c.goesByKeys(run) {
			listed = append(listed, run)
		} else if live, few := c.liveRanges(run); few {
			err = c.add(ctx, run, live)
		} else {
			err = c.addByReading(ctx, run)
		}
		if err != nil {
			return 0, false, err
		}
	}
	c.lookups = min(max(c.total/rowsPerException, leastExceptions), mostExceptions)
	c.listPlain()
	defer func(was bool) { it.everyCopy = was }(it.everyCopy)
	it.everyCopy = true
	for _, run := range listed {
		c.list(run, c.span)
	}
	for _, run := range c.possibleCopies() {
		for _, keys := range c.ranges[run] {
			c.list(run, keys)
		}
	}
	if c.lookups < 0 {
		return 0, false, it.Error()
	}
	slices.SortFunc(c.exceptions, bytes.Compare)
	for _, key := range slices.CompactFunc(c.exceptions, bytes.Equal) {
		c.total += c.lookUp(key).correction
		if err := cmp.Or(it.Error(), yield.Pause(ctx)); err != nil {
			return 0, false, err
		}
	}
	return c.total, true, it.Error()
}

// goesByKeys reports whether their keys alone say which of a run's entries the reader takes for rows.
func (c *headCount) goesByKeys(run *Run) bool {
	needsMore := func(r *Retirement) bool {
		return r.MayEnd(run) && (run.Version() > r.UpTo || !r.Field.InKey || len(r.Field.Layout) > 1 || r.Field.boundsIn(run) == columns.Everything)
	}
	return !run.Deletes() && c.reader.sees(run.Version()) && !slices.ContainsFunc(c.reader.retiring.seen, needsMore)
}

// liveRanges returns where in the span a run's entries are not retired, unless reading the run is quicker.
func (c *headCount) liveRanges(run *Run) (_ []keyRange, few bool) {
	var retired []keyRange
	for _, r := range c.reader.retiring.seen {
		if !r.MayEnd(run) {
			continue
		}
		bounds := r.Field.boundsIn(run)
		ranks := r.Ranks.Touching(bounds)
		keysOf := func(i int) keyRange { return keysOfRanks(r.Field.Layout[0], ranks[i], bounds) }
		first := sort.Search(len(ranks), func(i int) bool { return below(c.span.lo, keysOf(i).hi) })
		end := sort.Search(len(ranks), func(i int) bool { return !below(keysOf(i).lo, c.span.hi) })
		if int64(len(retired)+end-first) > 1+run.Entries/rowsPerRange {
			return nil, false
		}
		for i := first; i < end; i++ {
			retired = append(retired, keysOf(i))
		}
	}
	slices.SortFunc(retired, func(a, b keyRange) int { return bytes.Compare(a.lo, b.lo) })
	return c.span.within(run.keyRange()).without(retired), true
}

// keysOfRanks is for a run whose first field has the given bounds.
func keysOfRanks(field columns.Field, ranks, bounds columns.Interval) (keys keyRange) {
	if ranks.Least > bounds.Least {
		keys.lo = columns.AppendRank(nil, field, ranks.Least)
	}
	if ranks.Most < bounds.Most {
		keys.hi = columns.AppendRank(nil, field, ranks.Most+1)
	}
	return keys
}

// add counts a run's entries inside some ranges and outside them in turns, until either is done.
func (c *headCount) add(ctx context.Context, run *Run, ranges []keyRange) error {
	inside := rangeCounter{place: c.placeIn(run), ranges: ranges}
	outside := rangeCounter{place: c.placeIn(run), ranges: run.keyRange().without(ranges)}
	defer inside.release()
	defer outside.release()
	for len(inside.ranges) > 0 && len(outside.ranges) > 0 {
		inside.step()
		outside.step()
		if err := cmp.Or(inside.err, outside.err, yield.Pause(ctx)); err != nil {
			return err
		}
	}
	if len(inside.ranges) > 0 {
		inside.entries = run.Entries - run.Erased - outside.entries
	}
	c.note(run, ranges, inside.entries)
	return inside.err
}

// addByReading counts a run's entries in the span, and has each page say which of them are retired.
func (c *headCount) addByReading(ctx context.Context, run *Run) error {
	ranges := []keyRange{c.span.within(run.keyRange())}
	live := rangeCounter{place: c.placeIn(run), ranges: ranges}
	defer live.release()
	live.reader, live.inBulk = c.reader, true
	for len(live.ranges) > 0 {
		live.step()
		if err := cmp.Or(live.err, yield.Pause(ctx)); err != nil {
			return err
		}
	}
	c.note(run, ranges, live.entries)
	return nil
}

func (c *headCount) note(run *Run, ranges []keyRange, entries int64) {
	if c.total += entries; entries > 0 {
		c.counted, c.ranges[run] = append(c.counted, run), ranges
	}
}

// placeIn shows all of a run's entries that are not masked.
func (c *headCount) placeIn(run *Run) *place { return newPlace(Lane{run}, c.reader.records, nil) }

// rangeCounter counts the entries of one run in some ranges, which have ends and ascend.
type rangeCounter struct {
	*place
	ranges  []keyRange
	from    []byte
	entries int64
}

// step counts those on the next page.
func (c *rangeCounter) step() {
	if bytes.Compare(c.ranges[0].lo, c.from) > 0 {
		c.from = append(c.from[:0], c.ranges[0].lo...)
	}
	if !c.open(0, c.from) {
		c.ranges = nil
		return
	}
	c.from = append(append(c.from[:0], c.bound...), 0)
	for ; len(c.ranges) > 0; c.ranges = c.ranges[1:] {
		c.entries += int64(c.page.Search(c.ranges[0].hi) - c.page.Search(c.ranges[0].lo))
		if below(c.from, c.ranges[0].hi) {
			return
		}
	}
}

func (c *headCount) except(key []byte) {
	c.exceptions, c.lookups = append(c.exceptions, bytes.Clone(key)), c.lookups-1
}

// listPlain must come while its reader is within the span.
func (c *headCount) listPlain() {
	plain := c.reader.plain
	for valid := plain.First(); valid && c.lookups >= 0; valid = plain.NextPrefix() {
		key, _ := mvcc.Decode(plain.Key())
		c.except(key[len(c.reader.prefix):])
	}
	c.reader.err = cmp.Or(c.reader.err, plain.Error())
}

func (c *headCount) list(run *Run, keys keyRange) {
	c.eachKey(run, keys, func(key []byte) bool {
		c.except(key)
		return c.lookups >= 0
	})
}

func (c *headCount) eachKey(run *Run, keys keyRange, visit func(key []byte) (more bool)) {
	p := c.placeIn(run)
	defer p.release()
	for valid := c.lookups >= 0 && p.seekGE(keys.lo, keys.hi); valid && visit(p.key()); {
		valid = p.next(keys.hi)
	}
	c.reader.err = cmp.Or(c.reader.err, p.err)
}

// possibleCopies returns the smaller of each two counted runs of which one may be copied in the other. A copy has every
// row of its source that lies between its first key and its last. So one such row that no other source has clears it.
func (c *headCount) possibleCopies() (runs []*Run) {
	for _, source := range c.counted {
		var lone [][]byte
		for _, other := range c.counted {
			shared := source.keyRange().within(other.keyRange())
			if other == source || c.span.within(shared).isEmpty() || slices.ContainsFunc(lone, shared.has) {
				continue
			}
			smaller := source
			if other.Entries < source.Entries {
				smaller = other
			}
			if key, failed := c.loneKey(source, shared); key != nil {
				lone = append(lone, key)
			} else if failed && !slices.Contains(runs, smaller) {
				runs = append(runs, smaller)
			}
		}
	}
	return runs
}

// loneKey returns a row of a run that has no other entry. It has not failed if the run has no key in the range.
func (c *headCount) loneKey(run *Run, keys keyRange) (lone []byte, failed bool) {
	tries := 0
	c.eachKey(run, keys, func(key []byte) bool {
		if found := c.lookUp(key); found.entries == 1 && found.live {
			lone = append([]byte{}, key...)
		}
		tries, c.lookups = tries+1, c.lookups-1
		return lone == nil && tries < witnessTries
	})
	return lone, lone == nil && tries > 0
}

// keyEntries is what all sources have of one key. The correction makes the total right for it.
type keyEntries struct {
	entries    int
	live       bool
	correction int64
}

func (c *headCount) lookUp(key []byte) (found keyEntries) {
	it, decided := c.reader, false
	whole := slices.Concat(it.prefix, key, []byte{0})
	it.Within(whole[:len(whole)-1], whole)
	for valid := it.First(); valid; valid = it.Next() {
		if found.entries++; !it.sees(it.Version()) {
			continue
		}
		p, live := it.sources[0].place, !it.Deleted()
		if p == nil && live {
			value, err := it.plain.ValueAndErr()
			if it.err = cmp.Or(it.err, err); err != nil {
				break
			}
			_, live = c.decode(value)
		} else if live && c.ranges[p.lane[p.run]] != nil {
			found.correction--
		}
		if !decided && live {
			found.live, found.correction = true, found.correction+1
		}
		decided = true
	}
	return found
}
