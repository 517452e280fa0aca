package segments

import (
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// A column becomes one or more lanes of integers. The first has the codes of its odd cells:
//
//	a number      odd cells, such as NULLs | the number
//	text          odd cells | a head of any length | pieces of fixed length: digits as an integer, or a code
//	plain text    every cell is odd
//
// So tracking numbers, UUIDs and the like travel and sort as a few small integers.
const oddLane, firstLane = 0, 1

// shape is the pieces that end a column's cells, from left to right. Plain text and numbers have none.
type shape []piece

// piece is up to columns.WordLen digits, or any text.
type piece struct {
	Len      uint32
	Digits   bool
	Alphabet uint8
}

// longestShaped bounds the cells that are cut into pieces, and so the memory in which a batch of them is spelled.
const longestShaped = 128

func (s shape) len() (n uint32) {
	for _, p := range s {
		n += p.Len
	}
	return n
}

// lanes says of each of a column's lanes whether it has codes.
func (s shape) lanes(field columns.Field) []bool {
	if columns.Numeric(field) {
		return []bool{true, false}
	} else if len(s) == 0 {
		return []bool{true}
	}
	coded := []bool{true, true}
	for _, p := range s {
		coded = append(coded, !p.Digits)
	}
	return coded
}

// sample returns the cells that are more than a NULL, and how many of those differ.
func sample(text []byte, cells []columns.Cell) (filled []columns.Cell, distinct int) {
	seen := map[string]bool{}
	for _, c := range cells {
		if c.Len > 1 {
			if filled = append(filled, c); c.Len > longestWord || !seen[string(c.In(text))] {
				distinct++
			}
			if c.Len <= longestWord {
				seen[string(c.In(text))] = true
			}
		}
	}
	return filled, distinct
}

// findShape looks for runs of digits that nearly all cells have at one distance from their ends. It takes
// those that happen not to vary as well, so that workers with different samples agree.
func findShape(text []byte, cells []columns.Cell) (s shape) {
	const leastCells, leastDigits = 8, 3
	filled, distinct := sample(text, cells)
	if len(filled) < max(leastCells, len(cells)/3) || distinct < len(filled)/4 {
		return nil
	}
	has := func(alphabet int, back uint32) bool {
		misses := 0
		for _, c := range filled {
			if c.Len > longestShaped || back+1 >= c.Len || columns.AlphabetsOf[text[c.End()-1-back]]>>alphabet&1 == 0 {
				if misses++; misses > len(filled)/16 {
					return false
				}
			}
		}
		return true
	}
	for back, taken := uint32(0), uint32(0); back < longestShaped; back++ {
		for alphabet := range columns.Alphabets {
			digits := uint32(0)
			for has(alphabet, back+digits) {
				digits++
			}
			if digits < leastDigits {
				continue
			}
			if back > taken {
				s = append(s, piece{Len: back - taken})
			}
			for left := digits; left > 0; left -= min(left, columns.WordLen) {
				s = append(s, piece{Len: min(left, columns.WordLen), Digits: true, Alphabet: uint8(alphabet)})
			}
			taken = back + digits
			back = taken - 1
			break
		}
	}
	slices.Reverse(s)
	return s
}

// spell sets the cells of a text column. It writes those that are not odd to
// text, from at on, where it needs spelledSize bytes.
func spell(cells []columns.Cell, c *pileColumn, values []block, text []byte, at uint32) {
	n, s, words := len(cells), c.shape, c.words
	odd := words(oddLane)
	if len(s) == 0 {
		lanes.Gather(cells, odd, values[oddLane][:n])
		if c.lanes[oddLane].literals > 0 {
			touchLiterals(text, cells)
		}
		return
	}
	// Each head ends at the same place in its stride, so that the pieces do too. They are written in order, since each overwrites what follows it.
	lanes.Gather(cells, words(firstLane), values[firstLane][:n])
	room := max(columns.LensOf(cells).Most, columns.Slack)
	stride := room + s.len() + columns.Slack
	columns.PutHeads(text, cells, at+room, stride, s.len())
	at += room
	for k, p := range s {
		if piece := values[firstLane+1+k][:n]; p.Digits {
			columns.Alphabets[p.Alphabet].Write(text[at:], stride, p.Len, piece)
		} else {
			putWords(text, at, stride, words(firstLane+1+k), piece)
		}
		at += p.Len
	}
	if c.lanes[oddLane].span == only(none) {
		return
	}
	for i, code := range values[oddLane][:n] {
		if code != c.lanes[oddLane].none {
			cells[i] = odd[code]
		}
	}
}

// touchLiterals loads the ends of cells that lie all over a pile's text. Their reader would wait for each in turn,
// and prefetch instructions gain nothing here. The sum only keeps the loads from being optimised away.
//
//go:noinline
func touchLiterals(text []byte, cells []columns.Cell) (sum byte) {
	var long [columns.BatchLen + 1]columns.Cell
	n := 0
	for _, c := range cells { // with no branch, since NULLs come at random
		long[n] = c
		n += int(min(c.Len>>1, 1))
	}
	for _, c := range long[:n] {
		sum += text[c.At] + text[c.End()-1]
	}
	return sum
}

// parts describes the cells that spell makes of values, if each is a word, digits and perhaps a tail.
func (c *pileColumn) parts(values []block) (parts columns.Parts) {
	heads := min(len(c.shape), firstLane)
	l := c.lanes[heads]
	if columns.Numeric(c.field) || l.literals > 0 || len(l.dictionary.words) > columns.MostCodes || heads != oddLane && c.lanes[oddLane].span != only(none) {
		return parts
	}
	parts.Lanes = append(parts.Lanes, values[heads][:])
	for k, p := range c.shape {
		if !p.Digits && k > 0 && k == len(c.shape)-1 {
			parts.Tail = p.Len
			break
		}
		if !p.Digits || k > 0 && (p.Len != columns.WordLen || int(p.Alphabet) != parts.Alphabet) {
			return columns.Parts{}
		}
		parts.Lanes, parts.Alphabet, parts.Digits = append(parts.Lanes, values[firstLane+1+k][:]), int(p.Alphabet), parts.Digits+p.Len
	}
	return parts
}

//go:noinline
func putWords(text []byte, at, stride uint32, words []columns.Cell, codes []int64) {
	if _, _, differing := lanes.Bounds(codes); differing == 0 && words[codes[0]].Len == 1 { // a separator or a terminator
		columns.Repeat(text[at:][:len(codes)*int(stride)-int(stride)+1], text[words[codes[0]].At], uint(stride))
		return
	}
	for _, code := range codes {
		word := words[code]
		*columns.Window(text, at) = *columns.Window(text, word.At)
		if word.Len > columns.Slack {
			copy(text[at:], word.In(text))
		}
		at += stride
	}
}

const spelledSize = columns.BatchLen * (longestShaped + 2*columns.Slack)
