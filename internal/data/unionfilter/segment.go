package unionfilter

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"bulkhead/internal/data/columns"
)

// Segment has all the blocks for a range of keys, for one who asks for most of those keys. Its zero value is ready.
type Segment struct {
	// Last is the highest key that it covers.
	Last   []byte
	blocks []block
	// waiting has the hashes for each block, which is asked for many at once so that it is opened once and stays in the cache.
	waiting [][]uint32
	opened  opened
}

// Load replaces s by the segment that covers a key. It reports false if the key lies past the filter's last.
func (s *Segment) Load(ctx context.Context, f *Filter, key []byte) (found bool, _ error) {
	i, _ := slices.BinarySearchFunc(f.footer.Segments, key, func(s segment, key []byte) int {
		return bytes.Compare(s.Last, key)
	})
	if i == len(f.footer.Segments) {
		return false, nil
	}
	stored := f.footer.Segments[i]
	numbers := make([]int, 2*stored.Blocks)
	for k := range numbers {
		numbers[k] = stored.First + k
	}
	s.Last = stored.Last
	columns.Resize(&s.blocks, len(numbers))
	for i, hashes := range columns.Resize(&s.waiting, stored.Blocks) {
		s.waiting[i] = slices.Grow(hashes[:0], capacity)
	}
	err := f.readDense(ctx, numbers, func(number int, b *block) error {
		if !b.whole(f.salt, number) {
			return f.damaged()
		}
		s.blocks[number-stored.First] = *b
		return nil
	})
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return true, err
}

// Expect takes the hashes of some of the segment's keys.
func (s *Segment) Expect(hashes []uint64) {
	for _, hash := range hashes {
		waiting := &s.waiting[blockOf(hash, len(s.waiting))]
		*waiting = append(*waiting, uint32(hash))
	}
}

// DeniesAny reports whether Ask would leave out one of the keys that have been expected since Load.
func (s *Segment) DeniesAny() bool {
	for i, hashes := range s.waiting {
		if len(hashes) > 0 && !hasAll(&s.opened, &s.blocks[i], &s.blocks[len(s.waiting)+i], hashes) {
			return true
		}
	}
	return false
}
