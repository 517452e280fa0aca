package runs

import "math/bits"

// item stands for an entry while it is sorted.
type item struct {
	word   uint64 // see wordAt
	offset uint32
	chunk  uint16
	size   uint16 // of the entry, capped: only a hint for fetching it
}

const (
	maxDigitBits = 11
	// insertionMax is the most items that an insertion sort beats a radix pass on.
	insertionMax = 24
)

// sortWords sorts items by word, most significant digit first, so that after
// one pass each bucket fits the cache. scratch is at least as long as items.
func sortWords(items, scratch []item) {
	if len(items) > insertionMax {
		partition(items, scratch[:len(items)], true)
	}
	// No item has to leave its small bucket.
	for i := 1; i < len(items); i++ {
		if items[i].word >= items[i-1].word {
			continue
		}
		moved, j := items[i], i
		for ; j > 0 && items[j-1].word > moved.word; j-- {
			items[j] = items[j-1]
		}
		items[j] = moved
	}
}

// partition orders from into buckets of at most insertionMax unequal words.
// The result is left in from if stay is set, and otherwise in to.
func partition(from, to []item, stay bool) {
	var varying uint64
	first := from[0].word
	for i := range from {
		varying |= from[i].word ^ first
	}
	if varying == 0 {
		if !stay {
			copy(to, from)
		}
		return
	}
	var table [1 << maxDigitBits]uint32
	d, width := chooseDigit(varying, min(bits.Len(uint(len(from)))+1, maxDigitBits))
	ends := table[:1<<width]
	for i := range from {
		table[d.of(from[i].word)]++
	}
	var sum uint32
	for i, n := range ends {
		ends[i], sum = sum, sum+n
	}
	for _, it := range from {
		slot := &table[d.of(it.word)]
		to[*slot] = it
		*slot++
	}

	var start, settled uint32
	for _, end := range ends {
		if end-start > insertionMax {
			if stay {
				copy(from[settled:start], to[settled:start])
			}
			partition(to[start:end], from[start:end], !stay)
			settled = end
		}
		start = end
	}
	if stay {
		copy(from[settled:], to[settled:])
	}
}

// digit gathers the highest bits in which words differ. Text varies in few bits
// of each byte (four, for decimal digits), so it takes them from three places.
type digit struct {
	shift0, shift1, shift2 uint8
	mask0, mask1, mask2    uint64
}

func (d *digit) of(word uint64) uint64 {
	return (word>>(d.shift0&63)&d.mask0 | word>>(d.shift1&63)&d.mask1 | word>>(d.shift2&63)&d.mask2) & (1<<maxDigitBits - 1)
}

func chooseDigit(varying uint64, limit int) (d digit, width int) {
	var lows, lengths [3]int
	for i := 0; i < 3 && varying != 0 && width < limit; i++ {
		top := bits.Len64(varying)
		lengths[i] = min(bits.LeadingZeros64(^(varying << (64 - top))), limit-width)
		lows[i] = top - lengths[i]
		varying &= 1<<lows[i] - 1
		width += lengths[i]
	}
	place := func(i, below int) (uint8, uint64) {
		return uint8(max(lows[i]-below, 0)), (1<<lengths[i] - 1) << below
	}
	d.shift0, d.mask0 = place(0, lengths[1]+lengths[2])
	d.shift1, d.mask1 = place(1, lengths[2])
	d.shift2, d.mask2 = place(2, 0)
	return d, width
}
