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
	pages [][]byte
	radix
	emit func(key, value []byte) error
}

// sortBatch emits in order the count entries of the pages, whose keys share their first depth bytes.
func sortBatch(pages [][]byte, count, depth int, emit func(key, value []byte) error) error {
	items := itemPool.Get(count)
	b := batch{pages: pages, radix: radix{scratch: itemPool.Get(count)}, emit: emit}
	defer itemPool.Put(items)
	defer itemPool.Put(b.scratch)

	rest := items
	for i, page := range pages {
		rest = listItems(rest, page, pages[min(i+1, len(pages)-1)], uint16(i), depth)
	}
	return b.sortAndEmit(items, depth)
}

// listItems fills an item for each entry of a page, and returns the others.
// Each entry says where the next begins, so without help they would leave memory one at a time.
func listItems(items []item, page, following []byte, number uint16, depth int) []item {
	n := 0
	for offset := 0; offset < len(page); n++ {
		entries := page[offset:]
		mid, size := shortEntry(entries)
		var key []byte
		if size > 0 {
			key = entries[shortHead:mid]
		} else {
			var rest []byte
			key, _, rest = nextLong(entries)
			size = len(entries) - len(rest)
		}
		it := &items[n]
		it.word, it.offset, it.page, it.size = wordAt(key, depth), uint32(offset), number, uint16(min(size, math.MaxUint16))
		if offset < len(following) {
			prefetch(&following[offset], size)
		}
		offset += size
	}
	return items[n:]
}

func (b *batch) entry(it item) (key, value []byte) {
	key, value, _ = Next(b.pages[it.page][it.offset:])
	return key, value
}

// sortAndEmit takes items whose words hold their keys from depth on.
func (b *batch) sortAndEmit(items []item, depth int) error {
	b.sortWords(items)
	for i := 0; i < len(items); {
		it, end := &items[i], i+1
		if i+fetchAhead < len(items) {
			b.fetch(items[i+fetchAhead])
		}
		for end < len(items) && items[end].word == it.word {
			end++
		}
		var err error
		if entry := b.pages[it.page][it.offset:]; end > i+1 {
			err = b.emitTied(items[i:end], depth+wordBytes)
		} else if mid, size := shortEntry(entry); size > 0 {
			err = b.emit(entry[shortHead:mid], entry[mid:size])
		} else {
			err = b.emit(b.entry(*it))
		}
		if err != nil {
			return err
		}
		i = end
	}
	return nil
}

func (b *batch) fetch(it item) { prefetch(&b.pages[it.page][it.offset], int(it.size)) }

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
