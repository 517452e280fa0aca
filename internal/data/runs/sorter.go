// Package runs sorts key-value entries within a memory budget. What does not
// fit is spilled as sorted runs, and more runs than a merge may open are merged
// in extra passes. Duplicates are kept.
package runs

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/bits"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/yield"
)

// Config bounds a sort. The functions are asked again and again, so a change
// takes effect on a sort that is under way.
type Config struct {
	// Dir takes the spilled runs. It is made when the first one is.
	Dir string
	// Memory is the budget in bytes.
	Memory func() int64
	// MaxOpen is the most runs that one merge reads. Less than 2 counts as 2.
	MaxOpen func() int
}

const (
	minChunk = 4 << 10
	maxChunk = 2 << 20
	// An item must be able to address every entry in memory.
	maxChunks  = math.MaxUint16
	maxEntries = math.MaxInt32
	// cancelEvery is how many entries pass between looks at the context.
	cancelEvery = 1 << 12
)

// Sorter takes entries in any order and gives them back sorted, once.
// It is for one goroutine at a time.
type Sorter struct {
	config Config

	chunks   [][]byte // the entries in memory
	capacity int64    // of the chunks
	inMemory int      // entries in the chunks, apart from lent
	largest  int      // of those entries, in bytes
	sample   [][]byte // some of their keys
	lent     []byte   // the last Buffer, which its caller may still be filling

	total   int64  // entries taken
	shared  []byte // what every key begins with
	runs    []run
	reading int64 // the buffers of the merge that is under way
	err     error // entries may have been lost, so every later call fails too
}

// NewSorter returns an empty Sorter.
func NewSorter(config Config) *Sorter { return &Sorter{config: config} }

// Used is the part of the budget that the Sorter holds, or will need to sort what it holds.
func (s *Sorter) Used() int64 { return s.capacity + int64(s.inMemory)*itemCost + s.reading }

// Buffer returns n bytes, which the caller must fill with whole entries (see
// Append) before it calls any other method but Close.
func (s *Sorter) Buffer(n int) ([]byte, error) {
	if err := s.makeRoom(n); err != nil {
		return nil, err
	}
	last := &s.chunks[len(s.chunks)-1]
	start := len(*last)
	*last = (*last)[:start+n]
	s.lent = (*last)[start : start+n : start+n]
	return s.lent, nil
}

// Add copies one entry into the Sorter.
func (s *Sorter) Add(key, value []byte) error {
	size := Size(key, value)
	if err := s.makeRoom(size); err != nil {
		return err
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = Append(*last, key, value)
	s.count((*last)[len(*last)-len(value)-len(key):][:len(key)], size)
	return nil
}

// count takes note of an entry, given its key as it lies in a chunk.
func (s *Sorter) count(key []byte, size int) {
	if s.inMemory%sampleEvery == 0 {
		s.sample = append(s.sample, key)
	}
	s.largest = max(s.largest, size)
	if s.total == 0 {
		s.shared = bytes.Clone(key)
	}
	s.shared = sharedPrefix(s.shared, key)
	s.total++
	s.inMemory++
}

// settle takes stock of the last Buffer, while it is still in the cache.
func (s *Sorter) settle() error {
	for len(s.lent) > 0 {
		key, _, rest := Next(s.lent)
		if key == nil {
			s.lent = nil
			s.err = fault.New(fault.Corrupt, "a buffer of entries to sort ends inside an entry")
			break
		}
		s.count(key, len(s.lent)-len(rest))
		s.lent = rest
	}
	return s.err
}

// makeRoom leaves at least n spare bytes in the last chunk.
func (s *Sorter) makeRoom(n int) error {
	if len(s.lent) > 0 || s.err != nil {
		if err := s.settle(); err != nil {
			return err
		}
	}
	if i := len(s.chunks) - 1; i >= 0 && cap(s.chunks[i])-len(s.chunks[i]) >= n {
		return nil
	}
	// Chunks grow with the data, so that a small sort stays small.
	budget := s.config.Memory()
	size := min(max(min(s.capacity, budget/16), minChunk), maxChunk)
	size = max(1<<(bits.Len64(uint64(size))-1), int64(n))
	if s.Used()+size > budget || len(s.chunks) == maxChunks || s.inMemory > maxEntries {
		if s.err = s.spill(context.Background()); s.err != nil {
			return s.err
		}
	}
	chunk := pool.Get(int(size))[:0]
	s.chunks = append(s.chunks, chunk)
	s.capacity += int64(cap(chunk))
	return nil
}

// spill empties the memory into one run, or into several if it holds far more
// than the budget, as after one large Buffer or when the budget has shrunk.
func (s *Sorter) spill(ctx context.Context) error {
	defer s.release()
	budget := max(s.config.Memory(), minChunk)
	pieces := int(max(s.Used()/budget, 1))
	if pieces == 1 && s.inMemory > 0 {
		return s.writeRun(ctx, func(emit emitFunc) error { return s.sortInMemory(ctx, emit) })
	}
	perRun := (s.inMemory + pieces - 1) / pieces
	var at position
	for left := s.inMemory; left > 0; left -= perRun {
		err := s.writeRun(ctx, func(emit emitFunc) error {
			return sortBatch(s.chunks, &at, min(perRun, left), len(s.shared), emit)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) release() {
	for _, chunk := range s.chunks {
		pool.Put(chunk)
	}
	s.chunks, s.lent, s.capacity, s.inMemory = nil, nil, 0, 0
	s.sample, s.largest = nil, 0
}

type emitFunc = func(key, value []byte) error

// Sorted calls emit for every entry, in the order of keys and then of values.
// Its arguments are valid during the call only. Sorted fails unless the keys
// ascend and as many entries come out as went in.
func (s *Sorter) Sorted(ctx context.Context, emit func(key, value []byte) error) error {
	if err := s.settle(); err != nil {
		return err
	}
	s.err = errors.New("the sorter has been read already")
	out := checker{ctx: ctx, emit: emit}
	var err error
	if len(s.runs) == 0 {
		err = s.sortInMemory(ctx, out.pass)
		s.release()
	} else if err = s.spill(ctx); err == nil {
		if sabotaged, err := s.mergeLate(emit); sabotaged {
			return err
		}
		err = s.mergeAll(ctx, out.pass)
	}
	if err == nil && out.count != s.total {
		err = fault.New(fault.Internal, "%d entries went into a sort and %d came out", s.total, out.count)
	}
	return err
}

// Close frees the memory and removes the runs.
func (s *Sorter) Close() error {
	s.release()
	err := removeRuns(s.runs)
	s.runs, s.reading, s.err = nil, 0, errors.New("the sorter is closed")
	return err
}

// checker counts a stream of entries, and stops it if its keys descend.
type checker struct {
	ctx   context.Context
	emit  emitFunc
	last  []byte // a copy: the stream reuses its buffers
	count int64
}

func (c *checker) pass(key, value []byte) error {
	if c.count%cancelEvery == 0 {
		if err := yield.Pause(c.ctx); err != nil {
			return err
		}
	}
	if bytes.Compare(key, c.last) < 0 {
		return fault.New(fault.Internal, "a sort gave key %x after %x", key, c.last)
	}
	c.last = append(c.last[:0], key...)
	c.count++
	return c.emit(key, value)
}
