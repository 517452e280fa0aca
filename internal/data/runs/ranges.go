package runs

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"bulkhead/internal/base/pool"
)

// Visiting many megabytes of entries in key order misses the caches and the TLB
// at every step. So entries are filed as they arrive, under key ranges that are
// sorted one after another. The first entries choose the ranges; if they are
// unlike the rest, some ranges grow large, which costs only time.
const (
	rangeCount = 64
	// divideAt is how much is taken into one range before it is divided.
	divideAt = 512 << 10
	// A range grows by one page at a time.
	minPage = 4 << 10
	maxPage = 32 << 10
	// leastDivided is the least budget in which half-filled pages are a small part.
	leastDivided = 4 * rangeCount * maxPage
)

// keyRange holds the entries whose words lie between two bounds.
type keyRange struct {
	open  []byte // the page that is being filled
	pages [][]byte
	count int
	// The bits that are set in some word, and clear in some word.
	ones, zeros uint64
}

// division says which range a key belongs to.
type division struct {
	// prefix is what the keys that chose the bounds begin with. Words are taken after it.
	prefix []byte
	// bounds is a tree with its root at 1. Words up to bounds[i] go on to 2i, and the others to 2i+1.
	bounds [rangeCount]uint64
}

// group is some entries on their way into ranges. Each step takes all of them,
// in a loop so short that the processor works on several at once.
type group struct {
	words  [groupSize]uint64
	sizes  [groupSize]uint16
	ranges [groupSize]uint8
}

const groupSize = 64

// rangesOf walks the tree for each word, with no branch to mispredict.
func (d *division) rangesOf(ranges []uint8, words []uint64) {
	ranges = ranges[:len(words)]
	for n, word := range words {
		down := func(i uint64) uint64 {
			_, above := bits.Sub64(d.bounds[i%rangeCount], word, 0)
			i, _ = bits.Add64(i, i, above)
			return i
		}
		ranges[n] = uint8(down(down(down(down(down(down(1)))))) % rangeCount)
	}
}

// list fills g from the first entries, until one has a key that it cannot take a word of.
func (d *division) list(g *group, entries []byte) (n int) {
	for at := 0; n < groupSize; n++ {
		entry := entries[at:]
		start := shortHead
		mid, size := shortEntry(entry)
		if size == 0 {
			key, value, rest := nextLong(entry)
			if size = len(entry) - len(rest); key == nil || size > math.MaxUint16 {
				break
			}
			mid = size - len(value)
			start = mid - len(key)
		}
		key := entry[start:mid]
		if !hasPrefix(key, d.prefix) {
			break
		}
		g.words[n], g.sizes[n] = wordAt(key, len(d.prefix)), uint16(size)
		at += size
	}
	d.rangesOf(g.ranges[:], g.words[:n])
	return n
}

// file copies the first count entries of g into their ranges, until one needs a new page.
func (s *Sorter) file(g *group, count int, entries []byte) (rest []byte, n int) {
	ranges, at := (*[rangeCount]keyRange)(s.ranges), 0
	for ; n < min(count, groupSize); n++ {
		r, size := &ranges[g.ranges[n]%rangeCount], int(g.sizes[n])
		end := len(r.open) + size
		if end > cap(r.open) {
			break
		}
		r.note(g.words[n])
		r.open = r.open[:end]
		r.count++
		at += size
		copy(r.open[end-size:], entries[at-size:at])
	}
	s.inMemory += n
	s.total += int64(n)
	return entries[at:], n
}

func (r *keyRange) note(word uint64) { r.ones, r.zeros = r.ones|word, r.zeros|^word }

// place returns the range of a key, and takes note of the key.
func (s *Sorter) place(key []byte) *keyRange {
	d := s.division
	if d == nil || !hasPrefix(key, d.prefix) {
		return s.placeStray(key)
	}
	word := wordAt(key, len(d.prefix))
	var i [1]uint8
	d.rangesOf(i[:], []uint64{word})
	s.ranges[i[0]].note(word)
	return &s.ranges[i[0]]
}

// placeStray is place for a key that has no word to go by.
func (s *Sorter) placeStray(key []byte) *keyRange {
	if s.shared == nil {
		s.shared = append([]byte{}, key...)
	}
	s.shared = sharedPrefix(s.shared, key)
	r := &s.ranges[0]
	if s.division != nil && bytes.Compare(key, s.division.prefix) > 0 {
		r = &s.ranges[rangeCount-1]
	}
	r.ones, r.zeros = math.MaxUint64, math.MaxUint64
	return r
}

// hasPrefix is bytes.HasPrefix without a call, for the few bytes that most keys share.
func hasPrefix(key, prefix []byte) bool {
	if n := len(prefix); n <= 8 && n <= len(key) && cap(key) >= 8 && cap(prefix) >= 8 {
		return (binary.BigEndian.Uint64(key[:8])^binary.BigEndian.Uint64(prefix[:8]))>>(64-8*uint(n)) == 0
	}
	return bytes.HasPrefix(key, prefix)
}

// depth is a number of bytes that all of the range's keys share.
func (s *Sorter) depth(r *keyRange) int {
	if r.count == 0 || r.zeros&keyGoesOn != 0 {
		return len(s.shared)
	}
	return len(s.division.prefix) + min(bits.LeadingZeros64(r.ones&r.zeros)/8, wordBytes)
}

// divide chooses bounds from the entries of the only range, and files those again.
func (s *Sorter) divide() error {
	only := s.ranges[0]
	pages := append(only.pages, only.open)
	d := &division{prefix: append(make([]byte, 0, 8), s.shared...)}
	words := make([]uint64, 0, only.count)
	for _, page := range pages {
		for key, _, rest := Next(page); key != nil; key, _, rest = Next(rest) {
			words = append(words, wordAt(key, len(d.prefix)))
		}
	}
	const perRange = 16
	if every := len(words) / (perRange * rangeCount); every > 1 {
		for i := range len(words) / every {
			words[i] = words[i*every]
		}
		words = words[:len(words)/every]
	}
	slices.Sort(words)
	for i := 1; i < rangeCount; i++ {
		level := bits.Len(uint(i))
		d.bounds[i] = words[(2*i+1-1<<level)*len(words)>>level]
	}
	s.division, s.ranges = d, make([]keyRange, rangeCount)
	s.capacity, s.inMemory, s.total = 0, 0, s.total-int64(only.count)
	for _, page := range pages {
		if err := s.AddAll(page); err != nil {
			return err
		}
		pool.Put(page)
	}
	return nil
}

// sortInMemory emits in order the entries in the ranges. It frees each range
// when it is done, for whatever takes the entries to use.
func (s *Sorter) sortInMemory(emit emitFunc) error {
	for i := range s.ranges {
		r := &s.ranges[i]
		if err := sortBatch(append(r.pages, r.open), r.count, s.depth(r), emit); err != nil {
			return err
		}
		s.free(r)
	}
	return nil
}

func (s *Sorter) free(r *keyRange) {
	for _, page := range append(r.pages, r.open) {
		s.capacity -= int64(cap(page))
		pool.Put(page)
	}
	s.inMemory -= r.count
	*r = keyRange{}
}
