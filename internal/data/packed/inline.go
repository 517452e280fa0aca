package packed

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
)

// Inline is a run that will never be ingested: its records in order, as a batch of Pebble's. To write or open an SST
// costs as much as a few hundred entries do, and most such runs have fewer.
type Inline []byte

// NewInlineWriter is NewWriter for an Inline.
func NewInlineWriter(w io.WriteCloser, t Target) *Writer { return newWriter(&inlineWriter{to: w}, t) }

type inlineWriter struct {
	to      io.WriteCloser
	records pebble.Batch
}

func (w *inlineWriter) Set(key, value []byte) error { return w.records.Set(key, value, nil) }

func (w *inlineWriter) Close() error {
	_, err := w.to.Write(w.records.Repr())
	return errors.Join(err, w.to.Close())
}

// Store adds its records to a batch, and returns its run.
func (f Inline) Store(batch *pebble.Batch) (*Run, error) {
	run, records := &Run{filters: new(filterSlot)}, f.read()
	var head []byte
	for stored, value, ok := records.Next(); ok; stored, value, ok = records.Next() {
		if err := batch.Set(stored, value, nil); err != nil {
			return nil, err
		}
		copy(run.id[:], stored)
		head = value // which is the last
	}
	return run, cmp.Or(records.Err(), wire.Unmarshal(head, run))
}

// ReadKeys fills k with its keys, about size bytes of them at a time, for as long as visit returns true.
func (f Inline) ReadKeys(k *Keys, size int, visit func() (more bool, _ error)) error {
	var run Run
	p, records := newPlace(nil, nil, nil), f.read() // for the memory of its page
	defer p.release()
	nextPage := func() (page []byte, found bool) {
		stored, page, _ := records.Next()
		copy(run.id[:], stored)
		_, found = run.id.keyOf(stored, kindPage)
		return page, found
	}
	for page, found := nextPage(); found; {
		for k.text, k.cells = k.text[:0], k.cells[:0]; found && len(k.text) < size; page, found = nextPage() {
			if err := p.page.OpenKeys(page); err != nil {
				return err
			}
			k.addPage(run.Prefix(), &p.page)
		}
		k.set(k.text, k.cells)
		if more, err := visit(); !more || err != nil {
			return err
		}
	}
	return records.Err()
}

// Each visits its entries in order. Their keys have their prefix, and both are valid only during the visit.
func (f Inline) Each(visit func(key, payload []byte) error) error {
	var run Run
	var key []byte
	p, records := newPlace(nil, nil, nil), f.read() // for the memory of its page
	defer p.release()
	for stored, page, ok := records.Next(); ok; stored, page, ok = records.Next() {
		copy(run.id[:], stored)
		if _, isPage := run.id.keyOf(stored, kindPage); !isPage {
			break
		} else if err := p.page.Open(page); err != nil {
			return err
		}
		for i := range p.page.Len() {
			key = append(append(key[:0], run.Prefix()...), p.page.Key(i)...)
			if payload, err := p.page.Payload(i); err != nil {
				return err
			} else if err := visit(key, payload); err != nil {
				return err
			}
		}
	}
	return records.Err()
}

// SST returns the file that would hold the same run.
func (f Inline) SST() ([]byte, error) {
	var file objstorage.MemObj
	var err error
	sst, records := newSST(&file), f.read()
	for stored, value, ok := records.Next(); ok && err == nil; stored, value, ok = records.Next() {
		err = sst.Set(stored, value)
	}
	err = errors.Join(err, records.Err(), sst.Close())
	return file.Data(), err
}

// inlineReader is the recordReader of an Inline.
type inlineReader struct {
	whole Inline
	// filters runs ahead of left, since they follow the pages that they cover.
	left, filters batchrepr.Reader
	last          []byte
	err           error
}

func (f Inline) read() *inlineReader {
	return &inlineReader{whole: f, left: batchrepr.Read(f), filters: batchrepr.Read(f)}
}

func (r *inlineReader) Next() (key, value []byte, ok bool) {
	key, value, ok = r.take(&r.left)
	if ok && bytes.Compare(key, r.last) <= 0 {
		r.err = damaged("record %.64x is out of order", key)
		return nil, nil, false
	}
	r.last = key
	return key, value, ok
}

func (r *inlineReader) take(from *batchrepr.Reader) (key, value []byte, ok bool) {
	kind, key, value, ok, err := from.Next()
	if err != nil || ok && kind != pebble.InternalKeyKindSet {
		r.err = damaged("it holds something other than records")
		return nil, nil, false
	}
	return key, value, ok
}

func (r *inlineReader) nextFilter(id *runID) (filter, bound []byte, err error) {
	for stored, filter, ok := r.take(&r.filters); ok; stored, filter, ok = r.take(&r.filters) {
		if bound, isFilter := id.keyOf(stored, kindFilter); isFilter {
			return filter, bound, nil
		}
	}
	return nil, nil, r.err
}

func (r *inlineReader) Err() error              { return r.err }
func (r *inlineReader) Hash() ([16]byte, error) { return xxh3.Hash128(r.whole).Bytes(), nil }
func (r *inlineReader) Close() error            { return nil }
