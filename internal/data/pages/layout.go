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

// Fields marks some fields of a layout's payloads. Nil stands for all.
type Fields []bool

const (
	terminator  = 0x01
	fractionLen = 3
)

// shortLen is how much is read or written in one step, however little is needed. Buffers have as much to spare.
const shortLen = 16

func short(buffer []byte, at uint32) *[shortLen]byte {
	return (*[shortLen]byte)(buffer[int(at) : int(at)+shortLen : int(at)+shortLen])
}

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
	switch field {
	case Counted:
		for i := range rest {
			tag := raw[rest[i].at]
			n := uint32(countedLens[tag])
			if n == 0 {
				n = uint32(tags[tag].len) + uint32(min(binary.BigEndian.Uint64(short(raw, rest[i].at)[1:])>>tags[tag].shift, uint64(rest[i].len)))
			}
			cells[i] = rest[i].take(n)
			moved += cells[i].len
		}
	case Terminated:
		for i := range rest {
			n := 1
			if raw[rest[i].at] != nullTag {
				n += bytes.IndexByte(rest[i].in(raw), terminator)
			}
			cells[i] = rest[i].take(uint32(n))
			moved += cells[i].len
		}
	default:
		for i := range rest {
			cells[i] = rest[i].take(uint32(tags[raw[rest[i].at]].len))
			moved += cells[i].len
		}
	}
	return moved
}

// countedLens is the length of a Counted field by its first byte, or 0 if more must be read.
var countedLens = func() (lens [256]uint8) {
	for tag := range lastSmallTag + 1 {
		lens[tag] = uint8(1 + max(tag-zeroTag, 0))
	}
	return lens
}()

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
