package pages

import (
	"bytes"
	"slices"
	"sort"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
)

// Fields marks some fields of a layout's payloads. Nil stands for all.
type Fields []bool

// Page reads one page after another, for one goroutine. What it returns is valid until the next Open.
type Page struct {
	header
	keys, payloads decoder
	only           Fields
	// The first few payloads that are asked for may be picked out, and the last of those was pickedAt. Then all are unpacked.
	picks, pickedAt int
	unpacked        bool
	picked          []byte
	// picking is set while payloads has the literals of the last pick.
	picking bool
	// stored is how many entries it was built with, and kept is nil unless Keep has hidden some.
	stored int
	kept   []uint32
}

// Open decodes a page's keys. It keeps referring to encoded. After an error the page is empty.
func (p *Page) Open(encoded []byte) error {
	p.entries, p.only, p.picks, p.picked, p.unpacked, p.kept = 0, nil, 0, p.picked[:0], false, nil
	p.picking = false
	h, err := parseHeader(encoded)
	if err != nil {
		return err
	}
	if !p.keys.decode(h.packedKeys, h.entries, nil) {
		return fault.New(fault.Corrupt, "the keys of a page cannot be decoded")
	}
	p.header, p.stored = h, h.entries
	return nil
}

// OpenKeys is Open for a reader that will ask for no Payload. It does not keep referring to encoded.
func (p *Page) OpenKeys(encoded []byte) error {
	err := p.Open(encoded)
	p.header, p.keys.reader, p.payloads.reader = header{entries: p.entries, size: p.size, layout: p.Layout()}, reader{}, reader{}
	return err
}

// SizeOf is the Size of an encoded page, or 0 if it is damaged.
func SizeOf(encoded []byte) int {
	h, _ := parseHeader(encoded) // Open reports it
	return h.size
}

// LenOf is the Len of an encoded page, or 0 if it is damaged.
func LenOf(encoded []byte) int {
	h, _ := parseHeader(encoded)
	return h.entries
}

// header is a page, taken apart but not decoded.
type header struct {
	entries, size              int
	layout                     columns.Layout
	packedKeys, packedPayloads section
	versions                   []byte
}

func parseHeader(encoded []byte) (h header, err error) {
	r := reader{rest: encoded}
	var versions []byte
	if len(encoded) > 0 && encoded[0] == versionedFormat {
		r.byte()
		versions = r.counted()
	}
	if got := r.byte(); got != format {
		return h, fault.New(fault.Corrupt, "a page has the unknown format %d", got)
	}
	h = header{
		r.count(maxEntries), r.count(maxSectionBytes), columns.Layout{Key: r.counted(), Payload: r.counted()},
		section{r.counted(), r.counted()}, section{r.counted(), r.counted()}, versions,
	}
	if r.failed || len(r.rest) > 0 {
		return header{}, fault.New(fault.Corrupt, "a page's parts don't add up")
	}
	return h, nil
}

// Len is the number of entries.
func (p *Page) Len() int { return p.entries }

// StoredLen also counts the entries that Keep has hidden.
func (p *Page) StoredLen() int { return p.stored }

// Size is about the length of all keys and payloads, whole.
func (p *Page) Size() int { return p.size }

// Key returns the key of entry i.
func (p *Page) Key(i int) []byte { return p.keys.entry(i) }

// Keys returns columns whose cells, joined, are the keys.
func (p *Page) Keys() []columns.Column {
	strips := make([]columns.Column, 0, len(p.keys.strips)/max(p.entries, 1))
	for cells := range slices.Chunk(p.keys.strips, max(p.entries, 1)) {
		strips = append(strips, columns.Column{Cells: cells, Text: p.keys.text})
	}
	return strips
}

// Only lets Payload, until the next Open, give NULLs for the other fields, and end after the last of these.
// The layout is then more than a hint: the page must have been built with the right one, or with none.
func (p *Page) Only(fields Fields) { p.only, p.picking = fields, false }

var errPayloads = fault.New(fault.Corrupt, "the payloads of a page cannot be decoded")

// Payload returns the payload of entry i. A scan, which begins at 0 or asks for a neighbour, has the columns of all decoded.
func (p *Page) Payload(i int) ([]byte, error) {
	if p.mayPick(i) {
		if !p.picking {
			p.payloads.begin(p.stored)
		}
		p.picks, p.pickedAt = p.picks+1, i
		if p.kept != nil {
			i = int(p.kept[i])
		}
		start := len(p.picked)
		if p.picked, p.picking = p.payloads.pick(p.picked, p.packedPayloads, p.stored, i, p.only); !p.picking {
			return nil, errPayloads
		}
		return p.picked[start:len(p.picked):len(p.picked)], nil
	}
	if err := p.DecodePayloads(); err != nil {
		return nil, err
	}
	return p.payloads.entry(i), nil
}

// mayPick goes on picking while the entries that are asked for lie so far apart that few more will follow.
func (p *Page) mayPick(i int) bool {
	if p.unpacked || p.stored < leastToPick {
		return false
	} else if p.picks == 0 {
		return i > 0 || p.entries == 1
	}
	return i > p.pickedAt+1 && i > p.picks*leastToPick
}

// DecodePayloads decodes those of all entries, after which the page no longer refers to its encoded bytes for them.
func (p *Page) DecodePayloads() error {
	if p.unpacked {
		return nil
	}
	if p.picking, p.unpacked = false, p.payloads.decode(p.packedPayloads, p.stored, p.only); !p.unpacked {
		return errPayloads
	}
	if p.kept != nil {
		p.payloads.keep(p.kept)
	}
	return nil
}

// Search returns the first entry whose key is not below key, or Len.
func (p *Page) Search(key []byte) int {
	return sort.Search(p.entries, func(i int) bool { return bytes.Compare(p.Key(i), key) >= 0 })
}

// Layout returns a copy of the layout that the page was built with.
func (p *Page) Layout() columns.Layout {
	return columns.Layout{Key: slices.Clone(p.layout.Key), Payload: slices.Clone(p.layout.Payload)}
}
