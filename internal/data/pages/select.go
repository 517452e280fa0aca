package pages

import (
	"bulkhead/internal/data/columns"
)

// AppendPositions appends the position of each entry of an encoded page.
func AppendPositions(dst []uint32, encoded []byte) ([]uint32, error) {
	h, err := parseHeader(encoded)
	return append(dst, allPositions[:h.entries]...), err
}

var allPositions = func() (all [maxEntries]uint32) {
	for i := range all {
		all[i] = uint32(i)
	}
	return all
}()

// Select filters positions of a page's entries in place, and returns those that may meet all the constraints.
// It decodes only the fields that those name. A field that cannot be decoded rules nothing out, so that whoever
// reads the page meets the damage.
func (u *Unpacker) Select(encoded []byte, constraints []columns.Constraint, positions []uint32) []uint32 {
	h, _ := parseHeader(encoded)
	for _, c := range constraints {
		layout, packed := h.layout.Payload, h.packedPayloads
		if c.InKey {
			layout, packed = h.layout.Key, h.packedKeys
		}
		if c.Field < len(layout) && len(positions) > 0 && u.oneField(packed, layout, h.entries, c.Field) {
			positions = u.batch.Columns[c.Field].Within(c.Interval, positions)
		}
	}
	return positions
}

// LayoutOf returns the layout that an encoded page was built with. It refers to encoded.
func LayoutOf(encoded []byte) (columns.Layout, error) {
	h, err := parseHeader(encoded)
	return h.layout, err
}

// Keep hides all entries but those at the given positions, which ascend and must not change until the next Open.
// It must come before Payload.
func (p *Page) Keep(positions []uint32) {
	if len(positions) < p.entries {
		p.keys.keep(positions)
		p.kept, p.size = positions, p.size*len(positions)/p.entries
		p.entries = len(positions)
	}
}

// keep must come before entry.
func (d *decoder) keep(positions []uint32) {
	n := 0
	for start := 0; start < len(d.strips); start += d.entries {
		for _, i := range positions {
			d.strips[n] = d.strips[start+int(i)]
			n++
		}
	}
	d.strips, d.entries = d.strips[:n], len(positions)
}
