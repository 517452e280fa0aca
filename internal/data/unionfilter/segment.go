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

// Denies reports whether Ask would leave out a key of the segment that has this hash.
func (s *Segment) Denies(hash uint64) bool {
	n := len(s.blocks) / 2
	i := blockOf(hash, n)
	return !has(&s.blocks[i], &s.blocks[n+i], hash)
}
