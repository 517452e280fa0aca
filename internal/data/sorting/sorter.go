// Package sorting sorts the entries of one index within a memory budget. What does not fit is spilled
// to sorted files, and more files than a merge may open are merged in extra passes. Duplicates are kept.
package sorting

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/segments"
)

// Config bounds a sort. The functions are asked again and again, so a change
// takes effect on a sort that is under way.
type Config struct {
	// Dir takes the spilled files. It is made when the first one is.
	Dir string
	// Memory is the budget in bytes.
	Memory func() int64
	// MaxOpen is the most files that one merge reads. Less than 2 counts as 2.
	MaxOpen func() int
}

// mostInMemory keeps the places in a sort's text within 32 bits.
const mostInMemory = 2 << 30

// partLists pass from sort to sort if they have room for manyParts. On a fleet each has ten thousand.
var partLists pool.Spares[[]segments.Part]

const manyParts = 1024

// Sorter takes entries in any order and gives them back sorted, once.
// It is for one goroutine at a time.
type Sorter struct {
	config Config
	layout columns.Layout

	parts   []segments.Part
	copies  pool.Arena
	used    int64
	longest int // of the parts, for each of its entries

	total   int64 // entries taken
	spills  []Spill
	reading int64 // the buffers of the merge that is under way
	err     error // entries may have been lost, so every later call fails too
}

// NewSorter returns an empty Sorter.
func NewSorter(layout columns.Layout, config Config) *Sorter {
	return &Sorter{config: config, layout: layout}
}

// Used is the part of the budget that the Sorter holds, or will need to sort what it holds.
func (s *Sorter) Used() int64 { return s.used + s.reading }

// Add takes a part, which must stay as it is until the Sorter is closed.
func (s *Sorter) Add(ctx context.Context, part segments.Part) error { return s.add(ctx, part, false) }

// AddCopy is Add for a part whose Data is about to change.
func (s *Sorter) AddCopy(ctx context.Context, part segments.Part) error {
	return s.add(ctx, part, true)
}

func (s *Sorter) add(ctx context.Context, part segments.Part, borrowed bool) error {
	if len(part.Data) == 0 {
		return s.err
	}
	need := segments.SortMemory(part)
	if borrowed {
		need += int64(len(part.Data))
	}
	if s.err == nil && s.used+need > min(s.config.Memory(), mostInMemory) {
		s.err = s.spill(ctx)
	}
	if s.err != nil {
		return s.err
	}
	if borrowed {
		part.Data = s.copies.Copy(part.Data)
	}
	s.longest = max(s.longest, len(part.Data)/part.Len())
	if s.parts == nil {
		if spare := partLists.Take(); spare != nil {
			s.parts = *spare
		}
	}
	if len(s.parts) == cap(s.parts) { // append alone would copy a fleet's parts five times over
		s.parts = slices.Grow(s.parts, len(s.parts)+1)
	}
	s.parts, s.used, s.total = append(s.parts, part), s.used+need, s.total+int64(part.Len())
	return nil
}

// sortInMemory empties the memory.
func (s *Sorter) sortInMemory(ctx context.Context, emit segments.Emit) error {
	defer func() { s.used = 0 }()
	return segments.Sort(ctx, s.layout, s.parts, s.release, emit)
}

func (s *Sorter) release() {
	if clear(s.parts); cap(s.parts) >= manyParts {
		partLists.Put(new(s.parts[:0]))
	}
	s.parts = nil
	s.copies.Release()
	pool.SweepAfter(s.longest)
	s.longest = 0
}

// spill empties the memory into one file.
func (s *Sorter) spill(ctx context.Context) error {
	if len(s.parts) == 0 {
		return nil
	}
	var keys, payloads columns.Joiner
	return s.writeSpill(func(emit emitFunc) error {
		return s.sortInMemory(ctx, func(b *columns.Batch, _ []int) error {
			if columns.Size(b.Columns) > mergedBytes { // long entries are not copied all at once
				for i := range b.Len {
					if err := emit(columns.AppendEntry([]byte{}, b.Key(), i), columns.AppendEntry(nil, b.Payload(), i)); err != nil {
						return err
					}
				}
				return nil
			}
			k, p := keys.Join(nil, b.Key(), nil, b.Len), payloads.Join(nil, b.Payload(), nil, b.Len)
			for i := range b.Len {
				if err := emit(k.Cells[i].In(k.Text), p.Cells[i].In(p.Text)); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

type emitFunc = func(key, payload []byte) error

// Sorted emits every entry in the order of the keys. It fails unless as many come out as went in.
func (s *Sorter) Sorted(ctx context.Context, emit segments.Emit) (err error) {
	if s.err != nil {
		return s.err
	}
	s.err = errors.New("the sorter has been read already")
	var count int64
	counted := func(b *columns.Batch, repeats []int) error {
		count += int64(b.Len)
		return emit(b, repeats)
	}
	if len(s.spills) == 0 {
		err = s.sortInMemory(ctx, counted)
	} else if err = s.spill(ctx); err == nil {
		out := batcher{ctx: ctx, layout: s.layout, emit: counted}
		if err = s.mergeAll(ctx, out.add); err == nil {
			err = out.flush()
		}
		// Removing gigabytes takes seconds, so it is done here, where it counts as the caller's progress, and not by Close.
		for ; err == nil && len(s.spills) > 0; s.spills = s.spills[1:] {
			err = errors.Join(Remove(s.spills[:1]), yield.Pause(ctx))
		}
	}
	if err == nil && count != s.total {
		err = fault.New(fault.Internal, "%d entries went into a sort and %d came out", s.total, count)
	}
	return err
}

// Close frees the memory and removes the spilled files.
func (s *Sorter) Close() error {
	s.release()
	err := Remove(s.spills)
	s.spills, s.used, s.reading, s.err = nil, 0, 0, errors.New("the sorter is closed")
	return err
}

// mergedBytes bounds a batch that is copied, unless one entry is longer.
const mergedBytes = 128 << 10

// batcher makes batches of a merge's entries, and stops it if their keys descend.
type batcher struct {
	ctx    context.Context
	layout columns.Layout
	emit   segments.Emit

	cutter  columns.Cutter
	last    []byte // a copy: the merge reuses its buffers
	repeats []int
}

func (b *batcher) add(key, payload []byte) error {
	switch order := bytes.Compare(key, b.last); {
	case order < 0:
		return fault.New(fault.Internal, "a sort gave keys out of order")
	case order == 0 && b.last != nil:
		b.repeats = append(b.repeats, b.cutter.Len())
	}
	b.last = append(b.last[:0], key...)
	if b.cutter.Add(key, payload); b.cutter.Len() < columns.BatchLen && b.cutter.Size() < mergedBytes {
		return nil
	}
	return b.flush()
}

func (b *batcher) flush() error {
	if b.cutter.Len() == 0 {
		return nil
	}
	size := b.cutter.Size()
	err := b.emit(b.cutter.Cut(b.layout), b.repeats)
	b.repeats = b.repeats[:0]
	b.cutter.Forget()
	pool.SweepAfter(size)
	return errors.Join(err, yield.Pause(b.ctx))
}
