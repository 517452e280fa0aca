package segments

import (
	"math/bits"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

var allItems pool.Slices[uint64]

// order sorts positions by keys of any length. An item has a position in its low bits, and a window on the key above them.
type order struct {
	spare  []uint64
	counts []uint32 // of each digit that is being sorted by
	low    uint
	pause  func() error
	// unpaused counts the items that have been sorted since the last pause.
	unpaused int
	// window gives items that are tied so far the next bits of their keys. It returns the round of those that follow, or 0.
	window func(items []uint64, round uint) (next uint)
}

// newOrder returns one that sorts up to most items at a time, whose positions are below end.
func newOrder(most, end int, pause func() error) *order {
	return &order{spare: allItems.Get(most), low: uint(bits.Len(uint(end))), pause: pause}
}

func (o *order) release() { allItems.Put(o.spare) }

func (o *order) mask() uint64 { return 1<<o.low - 1 }

// positions sets items to those from first on.
//
//go:noinline
func positions(items []uint64, first int) {
	for i := range items {
		items[i] = uint64(first + i)
	}
}

func (o *order) sort(items []uint64) { o.sortRound(items, 0) }

func (o *order) sortRound(items []uint64, round uint) {
	o.radixSort(items, o.window(items, round))
}

const (
	// Up to cachedItems are sorted by two digits, the lower first. They have sparseBits more than
	// it takes to number the items, so that few are left tied: settling those is what mispredicts.
	cachedItems, sparseBits = 8 << 10, 6
	// More are first cut by one digit, into no more places than the cache can keep open.
	largeDigit = 8
	fewItems   = 24

	itemsPerPause = 32 << 10
)

// radixSort sorts by the windows, and those that are equal by the next round's, unless that is 0.
func (o *order) radixSort(items []uint64, next uint) {
	o.unpaused += len(items)
	if o.unpaused >= itemsPerPause {
		o.unpaused = 0
		_ = o.pause() // the caller finds the end of its context afterwards
	}
	if len(items) <= fewItems {
		insertionSort(items)
		o.settle(items, o.low, next)
		return
	}
	var differ uint64
	for _, item := range items {
		differ |= item ^ items[0]
	}
	top, spare := max(uint(bits.Len64(differ)), o.low), o.spare[:len(items)]
	width := min(uint(bits.Len(uint(len(items)))+sparseBits+1)/2, (top-o.low+1)/2)
	switch {
	case width == 0:
	case len(items) > cachedItems:
		width = min(largeDigit, top-o.low)
		counts := columns.Resize(&o.counts, 1<<width)
		top -= width
		countOne(counts, items, top)
		scatter(spare, items, counts, top)
		copy(items, spare)
	default:
		counts := columns.Resize(&o.counts, 2<<width)
		lower, upper := counts[:1<<width], counts[1<<width:]
		top = max(top-2*width, o.low)
		countTwo(lower, upper, items, top, top+width)
		scatter(spare, items, lower, top)
		scatter(items, spare, upper, top+width)
	}
	o.settle(items, top, next)
}

// settle sorts each stretch of items that are equal from bit sorted up.
func (o *order) settle(items []uint64, sorted, next uint) {
	if sorted == o.low && next == 0 {
		return
	}
	for {
		from, to := tied(items, 1<<sorted)
		if from == to {
			return
		} else if sorted == o.low {
			o.sortRound(items[from:to], next)
		} else {
			o.radixSort(items[from:to], next)
		}
		items = items[to:]
	}
}

// tied finds the first stretch of two or more items that differ only in the bits below limit.
//
//go:noinline
func tied(items []uint64, limit uint64) (from, to int) {
	for to = 1; to < len(items); to++ {
		if items[to]^items[to-1] >= limit {
			continue
		}
		for from = to - 1; to < len(items) && items[to]^items[from] < limit; to++ {
		}
		return from, to
	}
	return 0, 0
}

func countOne(counts []uint32, items []uint64, shift uint) {
	clear(counts)
	for _, item := range items {
		counts[item>>(shift&63)&uint64(len(counts)-1)]++
	}
}

//go:noinline
func countTwo(lower, upper []uint32, items []uint64, lowerShift, upperShift uint) {
	clear(lower)
	clear(upper)
	mask, factor := uint64(len(lower)-1), uint64(1)<<((64-upperShift+lowerShift)&63)
	upper = upper[:len(lower)]
	for _, item := range items {
		digits := item >> (lowerShift & 63)
		above, _ := bits.Mul64(digits, factor) // a second shift would take turns with the first for one register
		lower[digits&mask]++
		upper[above&mask]++
	}
}

// scatter orders by one digit, given how many items have each.
//
//go:noinline
func scatter(dst, src []uint64, counts []uint32, shift uint) {
	var sum uint32
	for i, n := range counts {
		counts[i], sum = sum, sum+n
	}
	mask := uint64(len(counts) - 1)
	for _, item := range src {
		next := &counts[item>>(shift&63)&mask]
		at := *next
		*next, dst[at] = at+1, item
	}
}

func insertionSort(items []uint64) {
	for i := 1; i < len(items); i++ {
		item, j := items[i], i
		for ; j > 0 && items[j-1] > item; j-- {
			items[j] = items[j-1]
		}
		items[j] = item
	}
}
