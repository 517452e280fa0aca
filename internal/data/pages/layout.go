// Package pages packs a run of sorted entries column by column.
// docs/storage-format.md gives the bytes.
package pages

import (
	"bytes"
	"encoding/binary"
)

// Field says how to find the end of one value. The constants are stored in pages.
type Field = byte

// The fields, as package codec writes them. Each may be a NULL instead.
const (
	Number     Field = 1 // an integer
	Instant    Field = 2 // an integer, and a fraction if it is odd
	Counted    Field = 3 // a length, and as many bytes
	Terminated Field = 4 // bytes up to a terminator
)

// Layout tells how keys and payloads split into fields. It is only a hint:
// entries that don't fit it take more room. The zero Layout splits nothing.
type Layout struct{ Key, Payload []Field }

const (
	terminator  = 0x01
	fractionLen = 3
)

// cell is one entry's bytes in one column, as a place in a buffer.
type cell struct{ at, len uint32 }

func (c cell) end() uint32 { return c.at + c.len }

func (c cell) in(buffer []byte) []byte { return buffer[c.at:c.end():c.end()] }

// take splits off the first n bytes, or as many as there are.
func (c *cell) take(n uint32) cell {
	taken := cell{c.at, min(n, c.len)}
	*c = cell{taken.end(), c.len - taken.len}
	return taken
}

// cut moves the first field of each of rest into cells, and returns how many
// bytes it moved. Of an Instant it moves the integer.
func cut(field Field, raw []byte, cells, rest []cell) (moved uint32) {
	cells = cells[:len(rest)]
	for i := range rest {
		r := &rest[i]
		tag := raw[r.at]
		n := uint32(tags[tag].len)
		switch {
		case field == Counted && tag >= zeroTag && tag <= lastSmallTag:
			n += uint32(tag - zeroTag)
		case field == Counted && tag > lastSmallTag:
			n += uint32(min(binary.BigEndian.Uint64(raw[r.at+1:])>>tags[tag].shift, uint64(r.len)))
		case field == Terminated && tag != nullTag:
			n = uint32(bytes.IndexByte(r.in(raw), terminator) + 1)
		}
		cells[i] = r.take(n)
		moved += cells[i].len
	}
	return moved
}

// cutFractions follows cut for an Instant, whose integers are in cells.
func cutFractions(raw []byte, cells, rest []cell) (moved uint32) {
	rest = rest[:len(cells)]
	for i, c := range cells {
		var n uint32
		// A negative integer's bits are inverted.
		if tag := raw[c.at]; tag != nullTag && (raw[c.end()-1]&1 == 1) != (tag < zeroTag) {
			n = fractionLen
		}
		cells[i] = rest[i].take(n)
		moved += cells[i].len
	}
	return moved
}
