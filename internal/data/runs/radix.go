package runs

import (
	"math"
	"math/bits"
)

// item stands for an entry while it is sorted.
type item struct {
	word   uint64 // see wordAt
	offset uint32
	page   uint16
	size   uint16 // of the entry, capped: only a hint for fetching it
}

const (
	maxDigitBits = 11
	// insertionMax is the most items that an insertion sort beats a radix pass on.
	insertionMax = 24
)

// radix is the memory that sorting items takes.
type radix struct {
	scratch []item // as long as the longest list
	next    [1 << maxDigitBits]uint32
}

// sortWords sorts items by word. Two passes order them by more bits than it takes
// to tell most of them apart, which leaves few branches for the processor to guess.
func (r *radix) sortWords(items []item) {
	if len(items) <= insertionMax {
		insertionSort(items)
		return
	}
	var varying uint64
	first := items[0].word
	for i := range items {
		varying |= items[i].word ^ first
	}
	if varying == 0 {
		return
	}
	limit := min((bits.Len(uint(len(items)))+7)/2, maxDigitBits)
	high, varying := chooseDigit(varying, limit)
	low, varying := chooseDigit(varying, limit)
	scratch := r.scratch[:len(items)]
	low.scatter(scratch, items, &r.next)
	high.scatter(items, scratch, &r.next)
	if varying == 0 {
		return
	}
	unsorted := uint64(math.MaxUint64) >> bits.LeadingZeros64(varying)
	for end := 1; end < len(items); end++ {
		if items[end].word^items[end-1].word <= unsorted {
			start := end - 1
			for end++; end < len(items) && items[end].word^items[start].word <= unsorted; {
				end++
			}
			r.sortWords(items[start:end])
		}
	}
}

func insertionSort(items []item) {
	for i := 1; i < len(items); i++ {
		moved, j := items[i], i
		for ; j > 0 && items[j-1].word > moved.word; j-- {
			items[j] = items[j-1]
		}
		items[j] = moved
	}
}

// scatter orders from into to by the digit, and keeps the order of those that share it.
func (d *digit) scatter(to, from []item, next *[1 << maxDigitBits]uint32) {
	used := next[:1<<d.width]
	clear(used)
	for i := range from {
		next[d.of(from[i].word)]++
	}
	var sum uint32
	for i, n := range used {
		used[i], sum = sum, sum+n
	}
	for i := range from {
		slot := &next[d.of(from[i].word)]
		to[*slot] = from[i]
		*slot++
	}
}

// digit gathers the highest bits in which words differ. Text varies in few bits
// of each byte (four, for decimal digits), so it takes them from three places.
type digit struct {
	shift0, shift1, shift2 uint8
	mask0, mask1, mask2    uint64
	width                  int
}

func (d *digit) of(word uint64) uint64 {
	return (word>>(d.shift0&63)&d.mask0 | word>>(d.shift1&63)&d.mask1 | word>>(d.shift2&63)&d.mask2) & (1<<maxDigitBits - 1)
}

// chooseDigit takes up to limit of the varying bits, and returns the others.
func chooseDigit(varying uint64, limit int) (d digit, rest uint64) {
	var lows, lengths [3]int
	for i := 0; i < 3 && varying != 0 && d.width < limit; i++ {
		top := bits.Len64(varying)
		lengths[i] = min(bits.LeadingZeros64(^(varying << (64 - top))), limit-d.width)
		lows[i] = top - lengths[i]
		varying &= 1<<lows[i] - 1
		d.width += lengths[i]
	}
	place := func(i, below int) (uint8, uint64) {
		return uint8(max(lows[i]-below, 0)), (1<<lengths[i] - 1) << below
	}
	d.shift0, d.mask0 = place(0, lengths[1]+lengths[2])
	d.shift1, d.mask1 = place(1, lengths[2])
	d.shift2, d.mask2 = place(2, 0)
	return d, varying
}
