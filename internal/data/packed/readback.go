package packed

import (
	"bytes"
	"errors"
	"sync"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// ReadBack visits the pages of a file in order, and returns its run and the xxh3-128 of the
// very bytes that they came from. It fails with fault.Corrupt unless the file is one run, in which a reader
// will find each entry by its key and through its filters. Begin comes first, with a run that
// knows only its prefix and version, and gives the layout of the batches.
func ReadBack(file File, begin func(*Run) (columns.Layout, error), visit func(*columns.Batch) error) (_ *Run, hash [16]byte, err error) {
	sst, err := openHashed(file)
	if err != nil {
		return nil, hash, err
	}
	defer func() { err = errors.Join(err, sst.Close()) }()
	var head Run
	r := &runCheck{begin: begin, visit: visit}
	defer r.borrowUnpacker()()
	seen := &r.seen
	r.filters.next = func() (filter, bound []byte, err error) { return sst.nextFilter(&seen.id) }
	for stored, value, ok := sst.Next(); ok; stored, value, ok = sst.Next() {
		if seen.Entries == 0 {
			copy(seen.id[:], stored)
		}
		if bound, ok := seen.id.keyOf(stored, kindPage); ok {
			pool.SweepAfter(len(value))
			err = r.page(value, bound)
		} else if rest, ok := seen.id.keyOf(stored, kindHead); ok && len(rest) == 0 {
			err = wire.Unmarshal(value, &head)
		} else if _, ok := seen.id.keyOf(stored, kindFilter); !ok {
			err = damaged("record %.64x is not of its run", stored)
		}
		if err != nil {
			return nil, hash, err
		}
	}
	switch {
	case sst.Err() != nil:
		return nil, hash, sst.Err()
	case seen.Entries == 0 || !bytes.HasPrefix(seen.id[:], Area(nil)):
		return nil, hash, damaged("it holds no run")
	}
	if err := r.describedBy(&head); err != nil {
		return nil, hash, err
	}
	hash, err = sst.Hash()
	return seen, hash, err
}

// ReadColumns visits the pages of a file that has been read back before, with the fields of their payloads that only marks.
func ReadColumns(file File, layout columns.Layout, only pages.Fields, visit func(*columns.Batch) error) (err error) {
	sst, err := openHashed(file)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sst.Close()) }()
	var unpacker pages.Unpacker
	for stored, value, ok := sst.Next(); ok && len(stored) > len(runID{}) && stored[len(runID{})] == kindPage; stored, value, ok = sst.Next() {
		pool.SweepAfter(len(value))
		batch, err := unpacker.Unpack(value, layout, only)
		if err == nil {
			err = visit(batch)
		}
		if err != nil {
			return err
		}
	}
	return sst.Err()
}

type runCheck struct {
	begin func(*Run) (columns.Layout, error)
	visit func(*columns.Batch) error

	seen     Run
	layout   columns.Layout
	unpacker *pages.Unpacker
	filters  filterCheck
	// hadLongPage is set if the unpacker has grown too large to keep.
	hadLongPage bool
}

// unpackers keeps their memory, which is many times that of a small run.
var unpackers = sync.Pool{New: func() any { return new(pages.Unpacker) }}

func (r *runCheck) borrowUnpacker() (giveBack func()) {
	r.unpacker = unpackers.Get().(*pages.Unpacker)
	return func() {
		if !r.hadLongPage {
			unpackers.Put(r.unpacker)
		}
		r.unpacker = nil
	}
}

// describedBy compares a head with all the pages.
func (r *runCheck) describedBy(head *Run) error {
	switch seen := &r.seen; {
	case head.Entries != seen.Entries || !bytes.Equal(head.First, seen.First) || !bytes.Equal(head.Last, seen.Last):
		return damaged("its head does not describe its %d entries", seen.Entries)
	case head.Bounds != nil && !head.Bounds.Covers(seen.Bounds):
		return damaged("the bounds in its head leave out some of its entries")
	}
	return nil
}

// page takes the run's next one, which is stored under bound.
func (r *runCheck) page(encoded, bound []byte) (err error) {
	if r.seen.Entries == 0 {
		if r.layout, err = r.begin(&r.seen); err != nil {
			return err
		}
	}
	r.hadLongPage = r.hadLongPage || pages.SizeOf(encoded) >= pages.Oversized
	batch, err := r.unpacker.Unpack(encoded, r.layout, nil)
	if err != nil {
		return err
	} else if err := r.seen.extend(batch, bound); err != nil {
		return err
	}
	r.seen.Bounds = r.seen.Bounds.Widen(batch)
	if err := r.filters.page(r.seen.Prefix(), batch.Key(), batch.Len); err != nil {
		return err
	}
	return r.visit(batch)
}

func (r *Run) extend(batch *columns.Batch, bound []byte) error {
	key := func(i int) []byte { return columns.AppendEntry([]byte{}, batch.Key(), i) }
	if r.Entries == 0 {
		r.First = key(0)
	} else if first := key(0); bytes.Compare(first, r.Last) <= 0 {
		return damaged("key %.64x follows %.64x", first, r.Last)
	}
	if i := batch.Unordered(); i > 0 {
		return damaged("key %.64x follows %.64x", key(i), key(i-1))
	}
	if r.Last, r.Entries = key(batch.Len-1), r.Entries+int64(batch.Len); !bytes.Equal(r.Last, bound) {
		return damaged("the page stored under %.64x ends at %.64x", bound, r.Last)
	}
	return nil
}
