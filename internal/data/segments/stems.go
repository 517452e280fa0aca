package segments

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/crlib/crbytes"

	"bulkhead/internal/data/columns"
)

// Notes, URLs and messages are too many for a dictionary, but often begin alike. A lane of such literals learns some as stems,
// and writes each literal in one of two ways. A cell's first byte is no part of a stem, since it mostly has the cell's length.
//
//	0 | the literal
//	a stem's number | how many bytes they share | the literal's first byte | the rest of it
const (
	whole       = 0
	abridgedLen = 3
	// A stem is found by its first stemKey bytes.
	stemKey, longestStem = 16, math.MaxUint8
	// stemRoom is small, since every builder gets the stems from every worker.
	stemRoom = 4 << 10
	// stemSlots is more than twice the stems that fit.
	stemSlotBits, stemSlots = 9, 1 << 9
)

type stems struct {
	// words has a byte of length and the text of each, as a codebook does.
	words []byte
	list  [][]byte
	slots [stemSlots]struct {
		key    uint64
		number byte
	}
	// seen has the last key that missed each slot. It takes a second to make a stem.
	seen [stemSlots]uint64
}

func keyOf(cell []byte) uint64 {
	return (binary.LittleEndian.Uint64(cell[1:])*mixer ^ binary.LittleEndian.Uint64(cell[9:])) * mixer
}

// beginAlike reports whether stems would shorten most of the cells that are more than a NULL.
func beginAlike(text []byte, cells []columns.Cell) bool {
	filled, repeats, seen := 0, 0, map[uint64]bool{}
	for _, c := range cells {
		if filled += int(min(c.Len>>1, 1)); c.Len > stemKey {
			key := keyOf(c.In(text))
			if seen[key] {
				repeats++
			}
			seen[key] = true
		}
	}
	return 2*repeats > filled
}

// abridge appends a literal, in at most one byte more than it has.
func (s *stems) abridge(dst, literal []byte) []byte {
	if len(literal) > stemKey {
		if number := s.find(literal); number != whole {
			shared := crbytes.CommonPrefix(s.list[number-1], literal[1:])
			if shared >= abridgedLen {
				return append(append(dst, number, byte(shared), literal[0]), literal[1+shared:]...)
			}
		}
	}
	return append(append(dst, whole), literal...)
}

// find may learn the literal as a new stem.
func (s *stems) find(literal []byte) (number byte) {
	key := keyOf(literal)
	at := key >> (64 - stemSlotBits)
	for ; s.slots[at].number != whole; at = (at + 1) % stemSlots {
		if s.slots[at].key == key {
			return s.slots[at].number
		}
	}
	stem := literal[1:min(len(literal), 1+longestStem)]
	if s.seen[at] != key || len(s.words)+1+len(stem) > stemRoom {
		s.seen[at] = key
		return whole
	}
	s.words = append(append(s.words, byte(len(stem))), stem...)
	s.list = append(s.list, s.words[len(s.words)-len(stem):])
	s.slots[at].key, s.slots[at].number = key, byte(len(s.list))
	return byte(len(s.list))
}

// expand undoes abridge for a cell of text, to which it may append.
func expand(text *[]byte, c columns.Cell, stems [][]byte) columns.Cell {
	written := c.In(*text)
	if written[0] == whole {
		return columns.Cell{At: c.At + 1, Len: c.Len - 1}
	}
	at := len(*text)
	*text = append(append(append(*text, written[2]), stems[written[0]-1][:written[1]]...), written[abridgedLen:]...)
	return columns.Cell{At: uint32(at), Len: uint32(len(*text) - at)}
}
