package unionfilter

import "bulkhead/internal/data/lanes"

// A bucket has a handful of entries, and a loop over them is guessed wrong at its end for nearly every key.
// So the assembly compares a key with mostCompared at once, in up to comparedBits of each.
const mostCompared, comparedBits, widestCompared = 16, 25, 31

// comparison is what the assembly knows of a shape.
type comparison struct {
	// starts has the bit from which each of a bucket's entries is compared, and mask those that count.
	starts                   [mostCompared]uint32
	mask, bucketShift, width uint64
	// groupBits of a print's group are compared too. ends is 1 if a match ends the count, and 0 if the lack of one does.
	groupBits, ends uint64
}

// absence counts prints whose hashes a block lacks, by their last bits. It is nil if the processor or the shape does not allow that.
func (s shape) absence() *comparison {
	if s.width > widestCompared {
		return nil
	}
	return s.comparison(s.groupBits, min(s.restBits, comparedBits), comparison{ends: 1})
}

// presence counts those that it has, with their groups. That takes all of an entry's bits.
func (s shape) presence() *comparison {
	if s.width > comparedBits {
		return nil
	}
	return s.comparison(0, s.width, comparison{groupBits: uint64(s.groupBits)})
}

func (s shape) comparison(from, bits uint, c comparison) *comparison {
	if !lanes.Has512 {
		return nil
	}
	c.mask, c.bucketShift, c.width = 1<<bits-1, uint64(groupBits+s.restBits), uint64(s.width)
	for i := range c.starts {
		c.starts[i] = uint32(uint(i)*s.width + from)
	}
	return &c
}

// countSure counts the first prints of which a comparison is sure.
//
//go:noescape
func countSure(c *comparison, b block, sought []Print) (sure int)
