package runs

import (
	"math"
	"slices"

	"bulkhead/internal/base/pool"
)

const (
	// itemCost is the memory that sorting takes for an entry: its item, twice.
	itemCost = 2 * 16
	// fetchAhead is how many entries before its turn one is asked into the cache.
	fetchAhead = 16
	// compareMax is the most tied entries that are sorted by comparing whole keys.
	compareMax = 4
)

var itemPool pool.Slices[item]

// batch sorts entries where they lie. It orders small items by a few key bytes,
// and then visits the entries in that order, settling ties just before it emits
// them. So most entries leave main memory once, while others are being emitted.
type batch struct {
	chunks  [][]byte
	scratch []item
	emit    func(key, value []byte) error
}

// position is a place in a list of chunks.
type position struct{ chunk, offset int }

// sortBatch emits in order the count entries that begin at from, whose keys
// share their first depth bytes, and moves from past them.
func sortBatch(chunks [][]byte, from *position, count, depth int, emit func(key, value []byte) error) error {
	items := itemPool.Get(count)
	b := batch{chunks: chunks, scratch: itemPool.Get(count), emit: emit}
	defer itemPool.Put(items)
	defer itemPool.Put(b.scratch)

	chunk, offset := from.chunk, from.offset
	for i := range items {
		for offset == len(chunks[chunk]) {
			chunk, offset = chunk+1, 0
		}
		entries := chunks[chunk][offset:]
		key, _, rest := Next(entries)
		size := len(entries) - len(rest)
		items[i] = item{wordAt(key, depth), uint32(offset), uint16(chunk), uint16(min(size, math.MaxUint16))}
		offset += size
	}
	*from = position{chunk, offset}
	return b.sortAndEmit(items, depth)
}

func (b *batch) entry(it item) (key, value []byte) {
	key, value, _ = Next(b.chunks[it.chunk][it.offset:])
	return key, value
}

// sortAndEmit takes items whose words hold their keys from depth on.
func (b *batch) sortAndEmit(items []item, depth int) error {
	sortWords(items, b.scratch)
	cached := 0
	for start, end := 0, 0; start < len(items); start = end {
		word := items[start].word
		for end++; end < len(items) && items[end].word == word; {
			end++
		}
		// A long tie fetches for itself.
		if end-start > fetchAhead {
			cached = max(cached, end)
		}
		for ; cached < min(end+fetchAhead, len(items)); cached++ {
			b.fetch(items[cached])
		}
		var err error
		if end-start == 1 {
			err = b.emit(b.entry(items[start]))
		} else {
			err = b.emitTied(items[start:end], depth+wordBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) fetch(it item) { prefetch(&b.chunks[it.chunk][it.offset], int(it.size)) }

// emitTied takes items with equal words, which end at depth.
func (b *batch) emitTied(items []item, depth int) error {
	if len(items) > compareMax && !keyEndsIn(items[0].word) {
		return b.sortAndEmit(items, b.reload(items, depth))
	}
	slices.SortFunc(items, func(x, y item) int {
		keyX, valueX := b.entry(x)
		keyY, valueY := b.entry(y)
		return compareEntries(keyX, valueX, keyY, valueY)
	})
	for _, it := range items {
		if err := b.emit(b.entry(it)); err != nil {
			return err
		}
	}
	return nil
}

// reload fills the words from the first byte at or after depth in which the
// keys differ, and returns its position.
func (b *batch) reload(items []item, depth int) int {
	first, _ := b.entry(items[0])
	shared := first[depth:]
	stale := 0 // the words before it were taken too deep
	for i := range items {
		if i+fetchAhead < len(items) {
			b.fetch(items[i+fetchAhead])
		}
		key, _ := b.entry(items[i])
		if shorter := sharedPrefix(shared, key[depth:]); len(shorter) < len(shared) {
			shared, stale = shorter, i
		}
		items[i].word = wordAt(key, depth+len(shared))
	}
	depth += len(shared)
	for i := range items[:stale] {
		key, _ := b.entry(items[i])
		items[i].word = wordAt(key, depth)
	}
	return depth
}
