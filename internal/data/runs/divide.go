package runs

import (
	"context"
	"math/bits"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/yield"
)

// Visiting many megabytes of entries in key order misses the TLB at every step.
// It is cheaper to copy them once, as they lie, into key ranges that each fit
// the caches, and to sort those one after another.
const (
	rangeSize = 2 << 20
	maxRanges = 256
	// A range grows by one page at a time.
	pageSize = 32 << 10
	// sampleEvery is how many entries pass between the keys that ranges are chosen from.
	sampleEvery = 64

	// leastDivided is about what a TLB covers.
	leastDivided = 12 << 20
	// A range's pages are its chunks, so these keep them well filled, and fewer than maxChunks.
	mostDivided, largestDivided = 1 << 30, pageSize / 4
)

// keyRange holds the entries whose words lie between two bounds.
type keyRange struct {
	open  []byte // the page that is being filled
	pages [][]byte
	count int
}

// sortInMemory emits in order the entries in the chunks, which it may overwrite.
func (s *Sorter) sortInMemory(ctx context.Context, emit emitFunc) error {
	depth := len(s.shared)
	if !s.worthDividing() {
		return sortBatch(s.chunks, &position{}, s.inMemory, depth, emit)
	}
	ranges, err := s.divide(ctx, s.bounds(depth), depth)
	if err != nil {
		return err
	}
	for _, r := range ranges {
		if err := sortBatch(append(r.pages, r.open), &position{}, r.count, depth, emit); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) worthDividing() bool {
	return s.capacity >= leastDivided && s.capacity <= mostDivided && s.largest <= largestDivided
}

// bounds returns the lowest word of each range. Their number is a power of two.
func (s *Sorter) bounds(depth int) []uint64 {
	words := make([]uint64, len(s.sample))
	for i, key := range s.sample {
		words[i] = wordAt(key, depth)
	}
	slices.Sort(words)
	bounds := make([]uint64, min(1<<bits.Len64(uint64(s.Used()/rangeSize)), maxRanges))
	for i := 1; i < len(bounds); i++ {
		bounds[i] = words[i*len(words)/len(bounds)]
	}
	return bounds
}

// divide moves the entries into ranges. Most pages are cut from the chunks that it has emptied.
func (s *Sorter) divide(ctx context.Context, bounds []uint64, depth int) ([]keyRange, error) {
	ranges := make([]keyRange, len(bounds))
	var free [][]byte
	for _, chunk := range s.chunks {
		if err := yield.Pause(ctx); err != nil {
			return nil, err
		}
		for entries := chunk; len(entries) > 0; {
			key, _, rest := Next(entries)
			entry := entries[:len(entries)-len(rest)]
			r := &ranges[rangeOf(bounds, wordAt(key, depth))]
			if len(entry) > cap(r.open)-len(r.open) {
				if len(free) == 0 {
					free = append(free, pool.Get(pageSize)[:0])
					s.chunks = append(s.chunks, free[0]) // to be released with them
				}
				r.pages, r.open, free = append(r.pages, r.open), free[len(free)-1], free[:len(free)-1]
			}
			r.open, r.count, entries = append(r.open, entry...), r.count+1, rest
		}
		for at := 0; at+pageSize <= cap(chunk); at += pageSize {
			free = append(free, chunk[at:at:at+pageSize])
		}
	}
	return ranges, nil
}

// rangeOf finds the last bound that is not above word, with no branch to mispredict.
func rangeOf(bounds []uint64, word uint64) (i int) {
	for step := len(bounds) / 2; step > 0; step /= 2 {
		_, below := bits.Sub64(word, bounds[i+step], 0)
		i += step & (int(below) - 1)
	}
	return i
}
