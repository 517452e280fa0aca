package pages

import "encoding/binary"

const (
	format = 1

	// A page is full at either of these, which bound the time that reading one entry takes.
	fullEntries = 512
	fullBytes   = 40 << 10

	// Oversized is a size that a page has only for a very long entry. Its buffers are not worth keeping.
	Oversized = 1 << 20

	// No page has more. They bound the memory that a damaged one can take.
	maxEntries      = 1024
	maxSectionBytes = 64 << 20
)

// Builder makes pages. Each depends on nothing but the layout and its own entries.
type Builder struct {
	layout         Layout
	keys, payloads []cell
	encoder        encoder
}

// NewBuilder returns an empty Builder.
func NewBuilder(layout Layout) *Builder {
	return &Builder{layout: layout, encoder: encoder{raw: make([]byte, shortLen)}}
}

// SetLayout changes the layout of the next page that it finishes.
func (b *Builder) SetLayout(layout Layout) { b.layout = layout }

// Add copies an entry, of at most 32 MiB, into a page that is not Full. Only Search needs keys to ascend.
func (b *Builder) Add(key, payload []byte) {
	at := uint32(len(b.encoder.raw))
	b.keys = append(b.keys, cell{at, uint32(len(key))})
	b.payloads = append(b.payloads, cell{at + uint32(len(key)), uint32(len(payload))})
	b.encoder.raw = append(append(b.encoder.raw, key...), payload...)
}

// Len is the number of entries since the last Finish.
func (b *Builder) Len() int { return len(b.keys) }

// Full reports whether it is time to Finish.
func (b *Builder) Full() bool { return len(b.keys) >= fullEntries || len(b.encoder.raw) >= fullBytes }

// Fills reports whether an entry would fill a page by itself.
func Fills(key, payload []byte) bool { return len(key)+len(payload) >= fullBytes }

// Finish appends the page to dst, and empties the Builder.
func (b *Builder) Finish(dst []byte) []byte {
	e := &b.encoder
	if b.Len() > maxEntries || len(e.raw) > maxSectionBytes {
		panic("pages: entries were added to a full page")
	}
	dst = binary.AppendUvarint(append(dst, format), uint64(b.Len()))
	dst = binary.AppendUvarint(dst, uint64(len(e.raw)-shortLen))
	clear(extend(&e.raw, shortLen))
	dst = appendCounted(appendCounted(dst, b.layout.Key), b.layout.Payload)
	e.pack(b.layout.Key, b.keys)
	dst = e.appendSection(dst)
	if e.pack(b.layout.Payload, b.payloads); len(e.raw) > Oversized {
		e.raw = make([]byte, shortLen)
	}
	if dst = e.appendSection(dst); len(e.literals) > Oversized {
		e.literals = nil
	}
	b.keys, b.payloads, e.raw = b.keys[:0], b.payloads[:0], e.raw[:shortLen]
	return dst
}
