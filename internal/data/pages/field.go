package pages

import (
	"bytes"

	"bulkhead/internal/data/columns"
)

// Field returns the last of the fields that a page's keys, or else its payloads, begin with. It decodes no other,
// unless the page was cut in another way. The column is valid until the next call.
func (u *Unpacker) Field(encoded []byte, inKey bool, fields []columns.Field) (*columns.Column, error) {
	h, err := parseHeader(encoded)
	if err != nil {
		return nil, err
	}
	last := len(fields) - 1
	stored, packed, wanted := h.layout.Payload, h.packedPayloads, columns.Layout{Payload: fields}
	if inKey {
		stored, packed, wanted = h.layout.Key, h.packedKeys, columns.Layout{Key: fields}
	}
	if bytes.HasPrefix(stored, fields) && u.oneField(packed, stored, h.entries, last) {
		return &u.batch.Columns[last], nil
	}
	batch, err := u.recut(encoded, wanted.WithRest(), allPositions[:h.entries])
	if err != nil {
		return nil, err
	} else if inKey {
		return &batch.Key()[last], nil
	}
	return &batch.Payload()[last], nil
}

// oneField decodes a field of a section into that column of its batch, and reports false if it is damaged.
func (u *Unpacker) oneField(packed section, layout []columns.Field, entries, field int) bool {
	clear(columns.Resize(&u.only, field+1))
	u.only[field] = true
	u.cells.Reset()
	u.numbers.Reset()
	u.batch.Reset(columns.Layout{Payload: layout}, entries)
	return u.section(&u.payloads, packed, u.batch.Columns, u.only)
}
