package packed

import (
	"bytes"
	"context"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
)

// Counter counts the live keys that an Iter's snapshot sees in its span. It is the witness of a scan that must be
// whole, so it shares no step with one: it reads pages backwards, and finds equal keys by their hashes and not by their
// order.
type Counter struct {
	reader *Iter
	decode PlainDecoder
	lanes  []*countedLane
	// from is the key from which on nothing has been counted yet.
	from []byte

	// plain has the next plain keys, the highest first. plainBelow is the stored key to go on below, or nil.
	plain      []plainKey
	plainBelow []byte

	entries []countedEntry
	// slots is a hash table of positions in entries, each plus one.
	slots  []uint32
	joiner columns.Joiner
}

// countedLane has a page whose entries from first up to end are yet to be counted.
type countedLane struct {
	*place
	first, end int
	// hashes has those of the page's keys, once another lane has overlapped it.
	hashes []uint64
}

type plainKey struct {
	key     []byte
	version mvcc.Timestamp
	live    bool
}

// countedEntry is a position in an open lane's page or, if lane is negative, in plain.
type countedEntry struct {
	hash     uint64
	lane, at int32
}

// NewCounter must come after Within, and lasts until the next.
func (it *Iter) NewCounter(decode PlainDecoder) *Counter {
	it.sources = it.sources[:0]
	c := &Counter{reader: it, decode: decode, from: it.lo}
	for _, p := range it.newBulkPlaces(it.seenLanes()) {
		c.lanes = append(c.lanes, &countedLane{place: p})
	}
	return c
}

// Lanes is how many pages each call of CountUpTo opens at least.
func (c *Counter) Lanes() int { return len(c.lanes) }

// CountUpTo returns how many keys lie below one of the span, which lacks its prefix, and were not counted before.
// Nil stands for the span's end.
func (c *Counter) CountUpTo(ctx context.Context, to []byte) (total int64, _ error) {
	it := c.reader
	open := slices.DeleteFunc(slices.Clone(c.lanes), func(l *countedLane) bool { return !l.openLast(c.from, to) })
	c.plain, c.plainBelow = nil, mvcc.Bare(it.userKeyOrEnd(to))
	for {
		open = slices.DeleteFunc(open, func(l *countedLane) bool { return !l.turnBack(c.from) })
		if err := c.readPlain(); err != nil {
			return 0, err
		} else if len(open) == 0 && len(c.plain) == 0 {
			c.from = bytes.Clone(to)
			return total, it.Error()
		}
		total += c.countStretch(open)
		if err := yield.Pause(ctx); err != nil {
			return 0, err
		}
	}
}

func (it *Iter) userKeyOrEnd(key []byte) []byte {
	if key == nil {
		key = it.hi
	}
	if key == nil {
		return indexEnd(it.prefix)
	}
	return slices.Concat(it.prefix, key)
}

// openLast loads the last page that may have an entry in a range.
func (l *countedLane) openLast(from, to []byte) bool {
	if to == nil {
		to = l.reader.hi
	}
	run, key := len(l.lane)-1, to
	if to != nil {
		run = min(run, l.lane.reaching(to))
	}
	if below(l.lane[run].Last, to) {
		key = l.lane[run].Last
	}
	if !l.openBackFrom(run, key, true, from) {
		return false
	}
	l.enterPage(from, to)
	return true
}

// turnBack moves to an earlier page while this one has nothing left to count.
func (l *countedLane) turnBack(from []byte) bool {
	for l.first >= l.end {
		if !l.openBackFrom(l.run, l.bound, false, from) {
			return false
		}
		l.enterPage(from, nil)
	}
	return true
}

func (l *countedLane) enterPage(from, to []byte) {
	l.first, l.end, l.hashes = 0, l.page.Len(), l.hashes[:0]
	if bytes.Compare(l.page.Key(0), from) < 0 {
		l.first = l.page.Search(from)
	}
	if !below(l.bound, to) {
		l.end = l.page.Search(to)
	}
	if !l.reader.sees(l.versionOf(0)) { // it sees all or none
		l.end = 0
	}
}

// readPlain reads more plain keys, if none is left. It meets the versions of each oldest first.
func (c *Counter) readPlain() error {
	if len(c.plain) > 0 || c.plainBelow == nil {
		return nil
	}
	iter := c.reader.plain
	valid := iter.SeekLT(c.plainBelow)
	for c.plainBelow = nil; valid; valid = iter.Prev() {
		userKey, version := mvcc.Decode(iter.Key())
		key, n := userKey[codec.PrefixLen:], len(c.plain)
		isNew := n == 0 || !bytes.Equal(key, c.plain[n-1].key)
		if bytes.Compare(key, c.from) < 0 {
			break
		} else if isNew && n == columns.BatchLen {
			c.plainBelow = mvcc.Bare(slices.Concat(c.reader.prefix, c.plain[n-1].key))
			break
		} else if !c.reader.sees(version) {
			continue
		}
		value, err := iter.ValueAndErr()
		if err != nil {
			return err
		}
		if isNew {
			c.plain = append(c.plain, plainKey{key: bytes.Clone(key)})
		}
		newest := &c.plain[len(c.plain)-1]
		newest.version = version
		_, newest.live = c.reader.decodePlain(c.decode, key, value, version)
	}
	return iter.Error()
}

// countStretch counts down to the highest key at which a lane needs another page.
func (c *Counter) countStretch(open []*countedLane) (live int64) {
	var floor []byte
	if len(c.plain) > 0 {
		floor = c.plain[len(c.plain)-1].key
	}
	for _, l := range open {
		if first := l.page.Key(l.first); bytes.Compare(first, floor) > 0 {
			floor = first
		}
	}
	var parts []stretchPart
	for i, l := range open {
		if bytes.Compare(l.page.Key(l.end-1), floor) < 0 {
			continue
		}
		part := stretchPart{i, l.first, l.end}
		if bytes.Compare(l.page.Key(l.first), floor) < 0 {
			part.from = l.page.Search(floor)
		}
		if !l.lane[l.run].Deletes() {
			live += int64(part.to - part.from)
		}
		parts, l.end = append(parts, part), part.from
	}
	c.entries = c.entries[:0]
	for i := 0; i < len(c.plain) && bytes.Compare(c.plain[i].key, floor) >= 0; i++ {
		c.entries = append(c.entries, countedEntry{xxh3.Hash(c.plain[i].key), -1, int32(i)})
		if c.plain[i].live {
			live++
		}
	}
	plain := len(c.entries)
	if len(parts)+min(plain, 1) > 1 {
		for _, part := range parts {
			c.addEntries(open[part.lane], part)
		}
		live -= c.countHidden(open)
	}
	c.plain = c.plain[plain:]
	return live
}

func (c *Counter) addEntries(l *countedLane, part stretchPart) {
	if len(l.hashes) == 0 {
		keys := c.joiner.Join(nil, l.page.Keys(), nil, l.page.Len())
		l.hashes = columns.AppendHashes(l.hashes, keys.Text, keys.Cells)
	}
	added := columns.Extend(&c.entries, part.to-part.from)
	for i, hash := range l.hashes[part.from:part.to] {
		added[i] = countedEntry{hash, int32(part.lane), int32(part.from + i)}
	}
}

// countHidden returns how many of the entries are live, but not the newest of their keys.
func (c *Counter) countHidden(open []*countedLane) (hidden int64) {
	const slotsPerEntry = 8
	slots := columns.Resize(&c.slots, 1<<bits.Len(uint(slotsPerEntry*len(c.entries))))
	clear(slots)
	mask := uint64(len(slots) - 1)
	for i, entry := range c.entries {
		slot, newest := entry.hash&mask, i
		for ; slots[slot] != 0; slot = (slot + 1) & mask {
			other := c.entries[slots[slot]-1]
			if other.hash != entry.hash {
				continue
			}
			key, age, live := c.describe(open, entry)
			otherKey, otherAge, loserIsLive := c.describe(open, other)
			if !bytes.Equal(key, otherKey) {
				continue
			}
			if otherAge.compare(age) < 0 {
				newest, loserIsLive = int(slots[slot]-1), live
			}
			if loserIsLive {
				hidden++
			}
			break
		}
		slots[slot] = uint32(newest + 1)
	}
	return hidden
}

func (c *Counter) describe(open []*countedLane, entry countedEntry) (key []byte, _ age, live bool) {
	if entry.lane < 0 {
		plain := c.plain[entry.at]
		return plain.key, age{version: plain.version}, plain.live
	}
	l := open[entry.lane]
	deletes := l.lane[l.run].Deletes()
	return l.page.Key(int(entry.at)), age{l.versionOf(int(entry.at)), deletes}, !deletes
}
