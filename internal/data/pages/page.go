package pages

import (
	"bytes"
	"slices"
	"sort"

	"bulkhead/internal/base/fault"
)

// Page reads one page after another, for one goroutine. What it returns is valid until the next Open.
type Page struct {
	entries, size  int
	layout         Layout
	keys, payloads decoder
	// packed holds the payloads, until they are unpacked.
	packed   section
	only     Fields
	unpacked bool
}

// Open decodes a page's keys. It keeps referring to encoded. After an error the page is empty.
func (p *Page) Open(encoded []byte) error {
	p.entries, p.only, p.unpacked = 0, nil, false
	r := reader{rest: encoded}
	if got := r.byte(); got != format {
		return fault.New(fault.Corrupt, "a page has the unknown format %d", got)
	}
	entries := r.count(maxEntries)
	p.size = r.count(maxSectionBytes)
	p.layout = Layout{r.counted(), r.counted()}
	keys := section{r.counted(), r.counted()}
	p.packed = section{r.counted(), r.counted()}
	if r.failed || len(r.rest) > 0 || !p.keys.decode(keys, entries, nil) {
		return fault.New(fault.Corrupt, "the keys of a page cannot be decoded")
	}
	p.entries = entries
	return nil
}

// Len is the number of entries.
func (p *Page) Len() int { return p.entries }

// Size is the length of all keys and payloads, whole.
func (p *Page) Size() int { return p.size }

// Key returns the key of entry i.
func (p *Page) Key(i int) []byte { return p.keys.entry(i) }

// Only lets Payload, until the next Open, give NULLs for the other fields, and end after the last of these.
// The layout is then more than a hint: the page must have been built with the right one, or with none.
func (p *Page) Only(fields Fields) { p.only = fields }

// Payload returns the payload of entry i. The first call decodes the columns of all.
func (p *Page) Payload(i int) ([]byte, error) {
	if !p.unpacked {
		if p.unpacked = p.payloads.decode(p.packed, p.entries, p.only); !p.unpacked {
			return nil, fault.New(fault.Corrupt, "the payloads of a page cannot be decoded")
		}
	}
	return p.payloads.entry(i), nil
}

// Search returns the first entry whose key is not below key, or Len.
func (p *Page) Search(key []byte) int {
	return sort.Search(p.entries, func(i int) bool { return bytes.Compare(p.Key(i), key) >= 0 })
}

// Layout returns a copy of the layout that the page was built with.
func (p *Page) Layout() Layout {
	return Layout{slices.Clone(p.layout.Key), slices.Clone(p.layout.Payload)}
}
