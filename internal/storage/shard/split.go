package shard

import (
	"bytes"
	"errors"
	"math/big"
	"slices"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/packed"
)

const (
	// splitByScan is the size of an index below which reading all of its keys is quick, and file sizes are too coarse.
	splitByScan = 2 << 20
	// splitSample bounds the keys that such a scan keeps.
	splitSample = 512
)

// Split cuts an index into ranges of about equal size.
type Split struct {
	// Bounds ascend, and lack their prefix. Each is the start of a range other than the first.
	Bounds [][]byte
	// Keys is a low estimate of how many keys the index has.
	Keys int64
}

// Split cuts the index of a new cursor's one span into at most so many ranges. It reads little of a large index.
func (c *Cursor) Split(ranges int) (split Split, err error) {
	index := c.read.Spans[0]
	runs := slices.Concat(c.iter.Runs().Of(index.Lo)...)
	size, err := c.m.IndexBytes(index.Lo)
	switch {
	case err != nil:
	case size < splitByScan:
		split, err = c.splitByKeys(ranges)
	default:
		split, err = c.splitByBytes(index, runs, ranges)
	}
	split.Bounds = slices.CompactFunc(split.Bounds, bytes.Equal)
	return split, err
}

func (c *Cursor) splitByKeys(ranges int) (split Split, _ error) {
	var sample [][]byte
	for stride := int64(1); c.Next(); split.Keys++ {
		if split.Keys%stride != 0 {
			continue
		}
		sample = append(sample, bytes.Clone(c.Key()[codec.PrefixLen:]))
		if len(sample) == splitSample {
			for i := range splitSample / 2 {
				sample[i] = sample[2*i]
			}
			sample, stride = sample[:splitSample/2], 2*stride
		}
	}
	for i := 1; i < ranges && len(sample) >= ranges; i++ {
		split.Bounds = append(split.Bounds, sample[i*len(sample)/ranges])
	}
	return split, c.Err()
}

// splitByBytes finds each bound by bisection, taking keys as numbers.
func (c *Cursor) splitByBytes(index Span, runs []*packed.Run, ranges int) (split Split, _ error) {
	all := entries(runs)
	runs = slices.DeleteFunc(runs, (*packed.Run).Deletes)
	deleted := all - entries(runs)
	split.Keys = max(entries(runs)-deleted, 0)

	c.iter.Within(index.Lo, index.Hi)
	if !c.iter.Last() {
		return split, c.iter.Error()
	}
	last := bytes.Clone(c.iter.Key())
	total, err := c.bytesBelow(index, runs, last)
	if err != nil {
		return split, err
	}
	// Keys of one index may differ in length, so the numbers have some digits to spare.
	width := len(last) + 32
	number := func(key []byte) *big.Int {
		return new(big.Int).SetBytes(append(slices.Clip(key), make([]byte, width-len(key))...))
	}
	low, tolerance := number(index.Lo), total/uint64(32*ranges)
	for i := 1; i < ranges; i++ {
		target, high, key := total*uint64(i)/uint64(ranges), number(last), make([]byte, width)
		for {
			middle := new(big.Int).Add(low, high)
			below, err := c.bytesBelow(index, runs, middle.Rsh(middle, 1).FillBytes(key))
			if err != nil {
				return split, err
			}
			if middle.Cmp(low) == 0 || max(below, target)-min(below, target) <= tolerance {
				low = middle
				break
			}
			if below < target {
				low = middle
			} else {
				high = middle
			}
		}
		if c.iter.SeekGE(key) {
			split.Bounds = append(split.Bounds, bytes.Clone(c.iter.Key()[codec.PrefixLen:]))
		}
	}
	return split, c.iter.Error()
}

// bytesBelow is about the room that an index's entries before a key take.
func (c *Cursor) bytesBelow(index Span, runs []*packed.Run, key []byte) (uint64, error) {
	total, err := c.m.diskUsage(Span{index.Lo, key})
	for _, run := range runs {
		if bare := key[codec.PrefixLen:]; bytes.Compare(run.First, bare) < 0 {
			size, failure := c.m.db.EstimateDiskUsage(run.PagesFrom(nil), run.PagesFrom(bare))
			total, err = total+size, errors.Join(err, failure)
		}
	}
	return total, err
}
