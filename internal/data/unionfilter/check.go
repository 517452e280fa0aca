package unionfilter

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"

	"bulkhead/internal/base/pool"
)

// Check asks a filter for most of its keys, which may come in any order. Their hashes wait by segment and block, so
// that a block is read and opened once for many.
type Check struct {
	filter *Filter
	// segments are those that have hashes waiting, by position. spare has the memory of the last that was asked.
	segments map[int]*waitingHashes
	spare    [][]uint32
	waiting  int
}

type waitingHashes struct {
	byBlock [][]uint32
	count   int
}

// NewCheck returns one for one goroutine.
func (f *Filter) NewCheck() *Check { return &Check{filter: f, segments: map[int]*waitingHashes{}} }

// Waiting is how many keys are yet to be asked for.
func (c *Check) Waiting() int { return c.waiting }

// Expect takes the hashes of some keys that ascend: see InGroup.
func (c *Check) Expect(hashes []uint64, key func(int) []byte) {
	c.waiting += len(hashes)
	stored := c.filter.footer.Segments
	for from := 0; from < len(hashes); {
		i, to, blocks := c.filter.segmentOf(key(from)), len(hashes), 1
		if i < len(stored) {
			blocks = stored[i].Blocks
			to = sort.Search(len(hashes), func(k int) bool { return bytes.Compare(key(k), stored[i].Last) > 0 })
		}
		w := c.waitingFor(i, blocks)
		for _, hash := range hashes[from:to] {
			own := &w.byBlock[blockOf(hash, blocks)]
			*own = append(*own, uint32(hash))
		}
		w.count, from = w.count+to-from, to
	}
}

func (c *Check) waitingFor(segment, blocks int) *waitingHashes {
	if c.segments[segment] == nil {
		w := &waitingHashes{byBlock: make([][]uint32, blocks)}
		for i := range min(blocks, len(c.spare)) {
			w.byBlock[i] = c.spare[i][:0]
		}
		c.segments[segment], c.spare = w, nil
	}
	return c.segments[segment]
}

// AskSome asks the segment for which most keys wait, and reports whether Ask would leave one of them out.
func (c *Check) AskSome(ctx context.Context) (denied bool, _ error) {
	fullest := -1
	for i, w := range c.segments {
		if fullest < 0 || w.count > c.segments[fullest].count {
			fullest = i
		}
	}
	w := c.segments[fullest]
	delete(c.segments, fullest)
	c.waiting, c.spare = c.waiting-w.count, w.byBlock
	if fullest == len(c.filter.footer.Segments) { // the keys lie past the filter's last
		return true, nil
	}
	denied, err := c.filter.denies(ctx, c.filter.footer.Segments[fullest], w.byBlock)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return denied, err
}

func (f *Filter) denies(ctx context.Context, s segment, byBlock [][]uint32) (denied bool, _ error) {
	numbers := make([]int, 2*s.Blocks)
	for k := range numbers {
		numbers[k] = s.First + k
	}
	firsts := pool.Slices[byte]{}.Get(s.Blocks * blockSize)[:s.Blocks*blockSize] // which wait for their twins
	defer pool.Slices[byte]{}.Put(firsts)
	var o opened
	err := f.readDense(ctx, numbers, func(number int, b *block) error {
		i := (number - s.First) % s.Blocks
		switch first := (*block)(firsts[i*blockSize:]); {
		case !b.whole(f.salt, number):
			return f.damaged()
		case number < s.First+s.Blocks:
			*first = *b
		case !hasAll(&o, first, b, byBlock[i]):
			denied = true
		}
		return nil
	})
	return denied, err
}

// segmentOf returns the position of the segment that covers a key, or their number.
func (f *Filter) segmentOf(key []byte) int {
	i, _ := slices.BinarySearchFunc(f.footer.Segments, key, func(s segment, key []byte) int {
		return bytes.Compare(s.Last, key)
	})
	return i
}
