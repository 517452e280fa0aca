package pages

import (
	"encoding/binary"
	"sync"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

const (
	format = 1

	// A page is full at either of these, which bound the time that reading one entry takes.
	fullEntries = columns.BatchLen
	fullBytes   = 40 << 10
	// A batch may be this much larger and still make one page. Each of two would have all of its dictionaries.
	batchBytes = 64 << 10
	// A larger one is cut into pages of up to this.
	partBytes = 48 << 10
	// Each of its entries may have so many bytes more. They are a row's provenance, which a page holds about once.
	sharedBytes = 16

	// Oversized is a size that a page has only for a very long entry. Its buffers are not worth keeping.
	Oversized = 1 << 20

	// No page has more. They bound the memory that a damaged one can take.
	maxEntries      = 1024
	maxSectionBytes = 64 << 20
)

// MaxEntries bounds the Len of any page.
const MaxEntries = maxEntries

// Builder makes pages, of a batch or of entries that come one by one. Each depends on nothing but the layout and its own entries.
type Builder struct {
	layout columns.Layout
	added  columns.Cutter
	// borrowed is nil until the first page, and after Release.
	borrowed *encoder
	bounds   *columns.Bounds
}

// encoders keeps their memory, which is many times that of a small run.
var encoders = sync.Pool{New: func() any { return new(encoder) }}

func (b *Builder) encoder() *encoder {
	if b.borrowed == nil {
		b.borrowed = encoders.Get().(*encoder)
	}
	return b.borrowed
}

// Release lets other Builders use its memory. It can still make pages.
func (b *Builder) Release() {
	if e := b.borrowed; e != nil {
		b.borrowed = nil
		encoders.Put(e)
	}
}

// NewBuilder returns an empty Builder. Its layout is only a hint: entries that don't fit it take more room.
func NewBuilder(layout columns.Layout) *Builder { return &Builder{layout: layout} }

// SetLayout changes the layout of the next page that it finishes.
func (b *Builder) SetLayout(layout columns.Layout) { b.layout = layout }

// Add copies an entry, of at most 32 MiB, into a page that is not Full. Only Search needs keys to ascend.
func (b *Builder) Add(key, payload []byte) { b.added.Add(key, payload) }

// Len is the number of entries since the last Finish.
func (b *Builder) Len() int { return b.added.Len() }

// Full reports whether it is time to Finish.
func (b *Builder) Full() bool { return b.Len() >= fullEntries || b.added.Size() >= fullBytes }

// Fills reports whether an entry would fill a page by itself.
func Fills(key, payload []byte) bool { return len(key)+len(payload) >= fullBytes }

// Bounds returns those of all the pages that it has made, or nil if there are none.
func (b *Builder) Bounds() *columns.Bounds { return b.bounds }

// Finish appends the page of the added entries to dst, and empties the Builder.
func (b *Builder) Finish(dst []byte) []byte {
	defer b.added.Forget()
	size := b.added.Size()
	return b.Pack(dst, b.added.Cut(b.layout), size)
}

// Pack appends the page of a batch that has the Builder's layout, and about size bytes. See Split.
func (b *Builder) Pack(dst []byte, batch *columns.Batch, size int) []byte {
	if batch.Len > maxEntries || size > maxSectionBytes {
		panic("pages: too many entries for one page")
	}
	if batch.Len > 0 {
		b.bounds = b.bounds.Widen(batch)
	}
	e := b.encoder()
	dst = binary.AppendUvarint(binary.AppendUvarint(append(dst, format), uint64(batch.Len)), uint64(size))
	dst = appendCounted(appendCounted(dst, b.layout.Key), b.layout.Payload)
	e.pack(batch.Key())
	dst = e.appendSection(dst)
	e.pack(batch.Payload())
	if dst = e.appendSection(dst); len(e.literals) > Oversized {
		e.literals = nil
	}
	return dst
}

// Split calls page with the parts of a batch that each make one, and with about how many bytes each has.
// An entry that would fill a page has its own, or reading and erasing its neighbours would copy it.
func Split(batch *columns.Batch, page func(part *columns.Batch, size int) error) error {
	total := columns.Size(batch.Columns)
	unshared := total - sharedBytes*batch.Len
	if total < fullBytes || unshared < batchBytes && longest(batch) < fullBytes {
		return page(batch, total)
	}
	parts := 1
	if unshared >= batchBytes {
		parts += unshared / partBytes
	}
	room := pool.Slices[uint32]{}.Get(batch.Len)
	defer pool.Slices[uint32]{}.Put(room)
	sizes, target := columns.EntrySizes(room[:0], batch.Columns, batch.Len), total/parts+1
	var part columns.Batch
	from, size := 0, 0
	for i, n := range sizes {
		size += int(n)
		if i+1 < len(sizes) && size < target && max(n, sizes[i+1]) < fullBytes {
			continue
		}
		batch.Slice(&part, from, i+1)
		if err := page(&part, size); err != nil {
			return err
		}
		from, size = i+1, 0
	}
	return nil
}

// longest is no less than the size of any entry.
func longest(batch *columns.Batch) (size int) {
	for i := range batch.Columns {
		size += int(columns.LensOf(batch.Columns[i].Cells).Most) + columns.MaxNumberLen + columns.FractionLen
	}
	return size
}
