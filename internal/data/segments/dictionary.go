package segments

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// none is the code of an entry that has no word in a lane. A code below it is a literal, of ^code bytes.
const none = 0

// longestWord lets any head of a shaped cell be a word. A key with literals there would be sorted as text.
const longestWord = longestShaped

// dictionary numbers the distinct words of a lane, from 1.
type dictionary struct {
	// text is shared with other dictionaries, and has columns.Slack at its start.
	text   *[]byte
	words  []columns.Cell // by code
	slots  []slot
	filled int
	// room is how many more bytes of words it takes. NULLs always fit.
	room int
}

// fingerprint is all of a short word, or the hash of a longer one.
type fingerprint struct {
	a, b uint64
	len  uint32
}

type slot struct {
	a, b      uint64
	len, code uint32
}

var shortMasks = func() (masks [columns.Slack + 1][2]uint64) {
	for n := range masks {
		masks[n] = [2]uint64{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

func newDictionary(text *[]byte, room int) *dictionary {
	return &dictionary{text: text, words: make([]columns.Cell, 1), slots: make([]slot, 32), room: room}
}

const mixer, turn, slotShift = 0x9E3779B97F4A7C15, 29, 40

func (p fingerprint) slot() int {
	return int((p.a ^ bits.RotateLeft64(p.b, turn)) * mixer >> slotShift)
}

func shortPrint(text []byte, c columns.Cell) fingerprint {
	b, mask := columns.Window(text, c.At), &shortMasks[c.Len]
	return fingerprint{binary.LittleEndian.Uint64(b[:]) & mask[0], binary.LittleEndian.Uint64(b[8:]) & mask[1], c.Len}
}

// code sets the code of each cell, and returns how many bytes of literals they need.
// Unless marks is nil, only the cells with the given mark have a word.
func (d *dictionary) code(codes []int64, text []byte, cells []columns.Cell, marks []int64, mark int64) (literals int) {
	longest := uint32(longestWord)
	if d.room <= 0 && d.filled < 2 {
		longest = 1
	}
	done := 0
	if marks == nil && longest > 1 {
		// A prefix, a separator or a terminator is mostly the lane's only word.
		if d.filled == 1 && columns.CountEqual(text, cells, d.words[1].In(*d.text)) == len(cells) {
			lanes.Fill(codes[:len(cells)], 1)
			return 0
		}
		done, literals = d.codeEights(codes, text, cells)
	}
	for i := done; i < len(cells); i++ {
		if marks == nil && longest > 1 {
			if i += codeKnown(codes[i:len(cells)], text, cells[i:], d.slots); i == len(cells) {
				break
			}
		}
		switch c := cells[i]; {
		case marks != nil && marks[i] != mark:
			codes[i] = none
		case c.Len > longest:
			codes[i] = ^int64(c.Len)
		default:
			codes[i] = d.codeOf(text, c)
		}
		literals += int(^codes[i] & (codes[i] >> 63))
	}
	return literals
}

// mostShared is the bytes up to which a list of words is likely to be the same in many codebooks.
const mostShared = 1 << 10

// learnInOrder adds the words of some cells, if they are few. Writers that see the same few words in their first
// batches then have the same list, which a sort looks up only once.
func (d *dictionary) learnInOrder(text []byte, cells []columns.Cell) {
	own, codes := make([]byte, columns.Slack), make([]int64, len(cells))
	seen := newDictionary(&own, mostShared)
	if seen.code(codes, text, cells, nil, 0); seen.room <= 0 {
		return
	}
	words := seen.words[1:]
	slices.SortFunc(words, func(a, b columns.Cell) int { return bytes.Compare(a.In(own), b.In(own)) })
	columns.Extend(&own, columns.Slack)
	d.code(codes[:len(words)], own, words, nil, 0)
}

// codeEights is code for whole eights of a batch, if the processor has AVX-512. That looks only in each word's first slot.
func (d *dictionary) codeEights(codes []int64, text []byte, cells []columns.Cell) (done, literals int) {
	if done = lanes.Eights(min(len(cells), columns.BatchLen)); done == 0 || len(text) < columns.Slack {
		return 0, 0
	}
	var missed [columns.BatchLen]uint16
	for _, i := range missed[:codeFirst512(codes[:done], text, cells[:done], d.slots, &missed)] {
		if c := cells[i]; c.Len > longestWord {
			codes[i] = ^int64(c.Len)
		} else {
			codes[i] = d.codeOf(text, c)
		}
		literals += int(^codes[i] & (codes[i] >> 63))
	}
	return done, literals
}

func (d *dictionary) codeOf(text []byte, c columns.Cell) int64 {
	if c.Len <= columns.Slack {
		return d.find(shortPrint(text, c), text, c)
	}
	return d.find(fingerprint{a: xxh3.Hash(c.In(text)), len: c.Len}, text, c)
}

// find adds a word that is new, if there is room.
func (d *dictionary) find(p fingerprint, text []byte, c columns.Cell) int64 {
	for at := p.slot(); d.slots[at&(len(d.slots)-1)].code != none; at++ {
		s := &d.slots[at&(len(d.slots)-1)]
		if (fingerprint{s.a, s.b, s.len}) == p && (p.len <= columns.Slack || bytes.Equal(d.words[s.code].In(*d.text), c.In(text))) {
			return int64(s.code)
		}
	}
	if d.room <= 0 && c.Len > 1 {
		return ^int64(c.Len)
	}
	d.room, d.filled, d.words = d.room-int(c.Len)-1, d.filled+1, append(d.words, appendCell(d.text, c.In(text)))
	// A small dictionary is kept sparse, so that nearly every word has its first slot.
	if old := d.slots; 4*d.filled > len(old) || len(old) < 1024 && d.filled*d.filled > len(old)/2 {
		d.slots = make([]slot, 2*len(old))
		clear(d.slots) // a fresh page that is read first faults twice, and the second fault interrupts every core
		for _, s := range old {
			d.put(s)
		}
	}
	d.put(slot{p.a, p.b, p.len, uint32(len(d.words) - 1)})
	return int64(len(d.words) - 1)
}

func (d *dictionary) put(s slot) {
	at := fingerprint{s.a, s.b, s.len}.slot()
	for s.code != none && d.slots[at&(len(d.slots)-1)].code != none {
		at++
	}
	if s.code != none {
		d.slots[at&(len(d.slots)-1)] = s
	}
}

func appendCell(text *[]byte, b []byte) columns.Cell {
	c := columns.Cell{At: uint32(len(*text)), Len: uint32(len(b))}
	*text = append(*text, b...)
	return c
}
