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
	// An item must be able to address every entry of a range.
	maxPages   = math.MaxUint16
	maxEntries = math.MaxInt32
	// pendingSize is how much Add gathers for AddAll, which is quicker for many entries than for one.
	pendingSize = 2 << 10
	// cancelEvery is how many entries pass between looks at the context.
	cancelEvery = 1 << 12
)

// Sorter takes entries in any order and gives them back sorted, once.
// It is for one goroutine at a time.
type Sorter struct {
	config Config

	pending  []byte
	ranges   []keyRange // the entries in memory
	division *division  // nil while there is one range
	capacity int64      // of the ranges' pages
	inMemory int        // entries in them

	total   int64  // entries taken
	shared  []byte // what every key begins with; nil before the first
	runs    []run
	reading int64 // the buffers of the merge that is under way
	out     checker
	err     error // entries may have been lost, so every later call fails too
}

// NewSorter returns an empty Sorter.
func NewSorter(config Config) *Sorter { return &Sorter{config: config, ranges: make([]keyRange, 1)} }

// Used is the part of the budget that the Sorter holds, or will need to sort what it holds.
func (s *Sorter) Used() int64 { return s.capacity + int64(s.inMemory)*itemCost + s.reading }

// Add copies one entry into the Sorter.
func (s *Sorter) Add(key, value []byte) error {
	if len(key)+len(value) > pendingSize {
		return s.addOne(key, value)
	}
	if s.pending = Append(s.pending, key, value); len(s.pending) < pendingSize {
		return s.err
	}
	return s.flush()
}

func (s *Sorter) flush() error {
	entries := s.pending
	s.pending = s.pending[:0]
	return s.AddAll(entries)
}

// AddAll copies whole entries (see Append) into the Sorter.
func (s *Sorter) AddAll(entries []byte) error {
	var group group
	for len(entries) > 0 && s.err == nil {
		if s.division != nil {
			n := s.division.list(&group, entries)
			rest, filed := s.file(&group, n, entries)
			if entries = rest; filed == groupSize || len(entries) == 0 {
				continue
			}
		}
		key, value, rest := Next(entries)
		if key == nil {
			s.err = fault.New(fault.Corrupt, "a buffer of entries to sort ends inside an entry")
		} else {
			s.err, entries = s.addOne(key, value), rest
		}
	}
	return s.err
}

func (s *Sorter) addOne(key, value []byte) error {
	r, size := s.place(key), Size(key, value)
	if size > cap(r.open)-len(r.open) {
		if r = s.makeRoom(key, size); r == nil {
			return s.err
		}
	}
	r.open = Append(r.open, key, value)
	r.count++
	s.inMemory++
	s.total++
	return nil
}

// makeRoom returns the key's range with n spare bytes in its open page, or nil if it sets s.err.
func (s *Sorter) makeRoom(key []byte, n int) *keyRange {
	budget := s.config.Memory()
	// Pages grow with the data, so that a small sort stays small, and with the entries, so that they are well filled.
	size := max(min(s.capacity, budget/16), minPage)
	if s.division != nil || size > maxPage {
		size = max(min(8*int64(n), budget/16/int64(len(s.ranges))), maxPage)
	}
	size = max(1<<(bits.Len64(uint64(size))-1), int64(n))
	switch {
	case s.err != nil:
	case s.Used()+size > budget || len(s.place(key).pages) == maxPages || s.inMemory > maxEntries:
		s.err = s.spill(context.Background())
	case s.division == nil && s.capacity >= divideAt && budget >= leastDivided:
		s.err = s.divide()
	}
	if s.err != nil {
		return nil
	}
	r := s.place(key)
	if n > cap(r.open)-len(r.open) {
		if r.open != nil {
			r.pages = append(r.pages, r.open)
		}
		r.open = pool.GetOneOfMany(int(size), min(int64(len(s.ranges))*8*size, budget/32))[:0]
		s.capacity += int64(cap(r.open))
	}
	return r
}

// spill empties the memory into one run.
func (s *Sorter) spill(ctx context.Context) error {
	defer s.release()
	if s.inMemory == 0 {
		return nil
	}
	return s.writeRun(ctx, s.sortInMemory)
}

func (s *Sorter) release() {
	for i := range s.ranges {
		s.free(&s.ranges[i])
	}
	s.ranges, s.division = s.ranges[:1], nil
}

type emitFunc = func(key, value []byte) error

// Sorted calls emit for every entry, in the order of keys and then of values.
// Its arguments are valid during the call only. Sorted fails unless the keys
// ascend and as many entries come out as went in.
func (s *Sorter) Sorted(ctx context.Context, emit func(key, value []byte) error) error {
	if err := s.flush(); err != nil {
		return err
	}
	s.err = errors.New("the sorter has been read already")
	s.out = checker{ctx: ctx, emit: emit}
	out := &s.out
	var err error
	if len(s.runs) == 0 {
		err = s.sortInMemory(out.pass)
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

// Repeats reports, during Sorted, whether the entry has the key of the one before it.
func (s *Sorter) Repeats() bool { return s.out.repeats }

// Close frees the memory and removes the runs.
func (s *Sorter) Close() error {
	s.release()
	err := removeRuns(s.runs)
	s.runs, s.reading, s.err = nil, 0, errors.New("the sorter is closed")
	return err
}

// checker counts a stream of entries, and stops it if its keys descend.
type checker struct {
	ctx     context.Context
	emit    emitFunc
	last    []byte // a copy: the stream reuses its buffers
	count   int64
	repeats bool
}

func (c *checker) pass(key, value []byte) error {
	if c.count%cancelEvery == 0 {
		if err := yield.Pause(c.ctx); err != nil {
			return err
		}
	}
	order := bytes.Compare(key, c.last)
	if order < 0 {
		return fault.New(fault.Internal, "a sort gave key %x after %x", key, c.last)
	}
	c.last, c.repeats = append(c.last[:0], key...), order == 0 && c.count > 0
	c.count++
	return c.emit(key, value)
}
