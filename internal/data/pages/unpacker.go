package pages

import (
	"bytes"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
)

// Unpacker reads pages as batches, for one goroutine. Its zero value is ready.
type Unpacker struct {
	batch          columns.Batch
	keys, payloads decoder
	cells          pool.Scratch[cell]
	numbers        pool.Scratch[int64]
	strips         []columns.Strip
	only           []bool

	// For a page that was built with another layout.
	page   Page
	cutter columns.Cutter
}

// Unpack returns a page's entries in the given layout, which are valid until the next call.
// The payloads' fields that only leaves out may come as Absent, or as NULLs.
func (u *Unpacker) Unpack(encoded []byte, layout columns.Layout, only Fields) (*columns.Batch, error) {
	return u.UnpackSome(encoded, layout, only, allPositions[:LenOf(encoded)])
}

// UnpackSome is Unpack for the entries at some positions, which ascend. The others need not fit the layout: they may be
// rows from after an ADD COLUMN that the reader does not see.
func (u *Unpacker) UnpackSome(
	encoded []byte, layout columns.Layout, only Fields, kept []uint32,
) (*columns.Batch, error) {
	h, err := parseHeader(encoded)
	if err != nil {
		return nil, err
	}
	if h.entries > 0 && bytes.HasPrefix(layout.Key, h.layout.Key) && bytes.HasPrefix(layout.Payload, h.layout.Payload) {
		u.cells.Reset()
		u.numbers.Reset()
		u.batch.Reset(layout, h.entries)
		if u.section(&u.keys, h.packedKeys, u.batch.Key()[:len(h.layout.Key)], nil) &&
			u.section(&u.payloads, h.packedPayloads, u.batch.Payload()[:len(h.layout.Payload)], only) {
			u.batch.Keep(kept)
			return &u.batch, nil
		}
	}
	return u.recut(encoded, layout, kept)
}

// section reports false if it is damaged, or has more fields than the columns.
func (u *Unpacker) section(d *decoder, s section, into []columns.Column, only Fields) (ok bool) {
	d.begin(u.batch.Len)
	ok = d.eachField(s, only, func(field int) {
		if field >= len(into) {
			d.fail()
		} else if len(d.rest) > 0 {
			u.column(d, &into[field])
		}
	})
	columns.Extend(&d.text, columns.Slack)
	for i := range into {
		c := &into[i]
		if c.Cells == nil || !ok {
			continue
		}
		if c.Text = d.text; columns.Numeric(c.Field) {
			c.ParseNumbers(u.numbers.Take(d.entries))
		}
	}
	return ok
}

// column gives c either its Numbers, or Cells in d's text.
func (u *Unpacker) column(d *decoder, c *columns.Column) {
	if columns.Numeric(c.Field) && d.rest[0] == asNumbers {
		all := d.rest
		d.byte()
		d.ints.Reset()
		if values := d.integers(d.entries); len(d.rest) == 0 && u.setNumbers(c, values) {
			return
		}
		d.rest = all
	}
	d.strips = d.strips[:0]
	if d.field(); d.failed {
		return
	}
	switch c.Cells = u.cells.Take(d.entries); len(d.strips) {
	case 0:
		c.Cells = nil
	case d.entries:
		copy(c.Cells, d.strips)
	default:
		size := columns.LensOf(d.strips).Total
		if len(d.text)+size > 2*maxSectionBytes {
			d.fail()
			return
		}
		at := uint32(len(d.text)) + columns.Slack
		columns.Extend(&d.text, size+2*columns.Slack)
		u.strips = u.strips[:0]
		for cells := range slices.Chunk(d.strips, d.entries) {
			u.strips = append(u.strips, columns.Strip{Text: d.text, Cells: cells})
		}
		columns.Concat(d.text, at, c.Cells, u.strips)
	}
}

// setNumbers reports false for integers that are no whole Instants.
func (u *Unpacker) setNumbers(c *columns.Column, values []int64) bool {
	numbers := u.numbers.Take(len(values))
	if c.Field != columns.Instant {
		copy(numbers, values)
	} else if !columns.JoinWholeInstants(numbers, values) {
		return false
	}
	c.Numbers = numbers
	return true
}

func (u *Unpacker) recut(encoded []byte, layout columns.Layout, kept []uint32) (*columns.Batch, error) {
	if err := u.page.Open(encoded); err != nil {
		return nil, err
	}
	u.page.Keep(kept)
	for i := range u.page.Len() {
		payload, err := u.page.Payload(i)
		if err != nil {
			return nil, err // at the first entry, so the cutter is still empty
		}
		u.cutter.Add(u.page.Key(i), payload)
	}
	batch := u.cutter.Cut(layout)
	if batch.Len == 0 || len(batch.Columns) != len(layout.Key)+len(layout.Payload) {
		return nil, fault.New(fault.Corrupt, "a page's entries don't have the fields of their index")
	}
	return batch, nil
}
