package format

import (
	"bytes"
	"encoding/binary"

	"bulkhead/internal/data/columns"
)

// longestGap bounds what each name keeps of white space.
const longestGap = 256

// jsonGap is the text from the end of one value to the start of the next: a comma, a name, a colon and any spaces.
type jsonGap struct {
	text []byte
	// words are its first bytes, where masks has ones.
	words, masks [3]uint64
}

const gapWordsSize = 3 * 8

// set takes text that lies in a window, as begins does.
func (g *jsonGap) set(text []byte) {
	if len(text) > longestGap {
		*g = jsonGap{words: [3]uint64{1}} // which nothing begins with
		return
	}
	g.text = append(g.text[:0], text...)
	for i := range g.words {
		g.masks[i] = 1<<(8*max(len(text)-8*i, 0)) - 1
		g.words[i] = binary.LittleEndian.Uint64(text[8*i:gapWordsSize]) & g.masks[i]
	}
}

// begins reports whether text has the gap and something after it.
func (g *jsonGap) begins(text []byte) bool {
	return g.differences(text) == 0 && len(text) > len(g.text) && bytes.HasPrefix(text, g.text)
}

func (g *jsonGap) differences(text []byte) uint64 {
	b := text[:gapWordsSize]
	return (binary.LittleEndian.Uint64(b)&g.masks[0] ^ g.words[0]) | (binary.LittleEndian.Uint64(b[8:])&g.masks[1] ^ g.words[1]) |
		(binary.LittleEndian.Uint64(b[16:])&g.masks[2] ^ g.words[2])
}

// takeUsual is the hot loop. It takes the members that follow key as they did last time, while
// they hold a plain string, a plain number or null, and returns the last and their count. It judges nothing.
func (j *jsonRows) takeUsual(g *grid, key *jsonKey) (last *jsonKey, taken int) {
	rest, row := j.scan.data[j.scan.at:], len(g.lines)&(BatchLen-1)
	for ; key.next != nil; key, taken = key.next, taken+1 {
		gap, slot := len(key.gap.text), key.next.slot
		if key.gap.differences(rest) != 0 || len(rest) <= gap || gap > gapWordsSize && !bytes.HasPrefix(rest, key.gap.text) ||
			slot < 0 || key.next.asWritten || key.next.views != nil || j.filledIn[slot] == j.object {
			break
		}
		value := rest[gap:]
		cell, traits, n := columns.Cell{At: uint32(cap(g.window) - cap(value))}, Traits(0), 0
		switch value[0] {
		case '"':
			n = 1 + plainLen(value[1:])
			if cell.At, cell.Len = cell.At+1, uint32(n-1); n < len(value) && value[n] == '"' {
				n++
			} else {
				n = 0
			}
		case 'n':
			if cell.At = nullAt; string(value[:len("null")]) == "null" {
				n = len("null")
			}
		default:
			if n = digitsLen(value); n > 1 && value[0] == '0' {
				n = 0
			} else if n > 0 && n+1 < len(value) && value[n] == '.' && value[n+1]-'0' <= 9 {
				n += 1 + digitsLen(value[n+1:])
			}
			cell.Len, traits = uint32(n), Typed
		}
		if n == 0 || n >= len(value) || value[n] != ',' && value[n] != '}' {
			break
		}
		g.cells[slot][row], g.traits[slot][row], j.filledIn[slot] = cell, traits, j.object
		g.traited[slot] |= traits
		rest = value[n:]
	}
	j.scan.at = len(j.scan.data) - len(rest)
	return key, taken
}
