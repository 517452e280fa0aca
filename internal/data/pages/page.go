package pages

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"bulkhead/internal/base/fault"
)

const (
	format     = 1
	maxEntries = 256
	maxBytes   = 32 << 10
)

// Builder makes pages.
type Builder struct {
	layout Layout
	body   []byte
	n      int
}

// NewBuilder returns an empty Builder.
func NewBuilder(layout Layout) *Builder { return &Builder{layout: layout} }

// Add copies an entry into the page. Keys must ascend.
func (b *Builder) Add(key, payload []byte) {
	b.body = appendCounted(appendCounted(b.body, key), payload)
	b.n++
}

// Len is the number of entries since the last Finish.
func (b *Builder) Len() int { return b.n }

// Full reports whether it is time to Finish.
func (b *Builder) Full() bool { return b.n >= maxEntries || len(b.body) >= maxBytes }

// Finish appends the page to dst, and empties the Builder.
func (b *Builder) Finish(dst []byte) []byte {
	dst = appendCounted(appendCounted(append(dst, format), b.layout.Key), b.layout.Payload)
	dst = append(dst, b.body...)
	b.body, b.n = b.body[:0], 0
	return dst
}

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// Page reads one page after another. What it returns is valid until the next Open.
type Page struct{ parts [][]byte }

// Open reads a page's keys. It keeps referring to encoded.
func (p *Page) Open(encoded []byte) error {
	p.parts = p.parts[:0]
	if len(encoded) == 0 || encoded[0] != format {
		return fault.New(fault.Corrupt, "a page has an unknown format")
	}
	for rest := encoded[1:]; len(rest) > 0 || len(p.parts)%2 == 1 || len(p.parts) == 0; {
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return fault.New(fault.Corrupt, "a page is cut short")
		}
		p.parts, rest = append(p.parts, rest[n:][:size:size]), rest[n:][size:]
	}
	return nil
}

// Len is the number of entries.
func (p *Page) Len() int { return max(len(p.parts)/2-1, 0) }

// Key returns the key of entry i.
func (p *Page) Key(i int) []byte { return p.parts[2*i+2] }

// Payload returns the payload of entry i.
func (p *Page) Payload(i int) ([]byte, error) { return p.parts[2*i+3], nil }

// Search returns the first entry whose key is not below key, or Len.
func (p *Page) Search(key []byte) int {
	return sort.Search(p.Len(), func(i int) bool { return bytes.Compare(p.Key(i), key) >= 0 })
}

// Layout returns a copy of the layout that the page was built with.
func (p *Page) Layout() Layout { return Layout{slices.Clone(p.parts[0]), slices.Clone(p.parts[1])} }
