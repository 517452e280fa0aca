package pages

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// fingerprint is all of a short cell, or the hash of a longer one.
// It has the first Slack bytes and, if there are more, the last.
type fingerprint struct{ a, b, c, d uint64 }

const shortLen = 2 * columns.Slack

var shortMasks = func() (masks [shortLen + 1]fingerprint) {
	for n := range masks {
		last := uint64((columns.Slack - n) >> 63)
		masks[n] = fingerprint{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1, last, last}
	}
	return masks
}()

func printOf(raw []byte, c cell) fingerprint {
	if c.Len > shortLen {
		return fingerprint{a: xxh3.Hash(c.In(raw))}
	}
	first, last, mask := columns.Window(raw, c.At), columns.Window(raw, max(c.End(), c.At+columns.Slack)-columns.Slack), &shortMasks[c.Len]
	return fingerprint{
		binary.LittleEndian.Uint64(first[:]) & mask.a, binary.LittleEndian.Uint64(first[8:]) & mask.b,
		binary.LittleEndian.Uint64(last[:]) & mask.c, binary.LittleEndian.Uint64(last[8:]) & mask.d,
	}
}

// allEqual takes the cells' codes, if they have any.
func allEqual(raw []byte, cells []cell, given []int64) bool {
	if given != nil {
		_, _, differing := lanes.Bounds(given)
		return differing == 0
	}
	return columns.CountEqual(raw, cells, cells[0].In(raw)) == len(cells)
}

const (
	slotBits = 11
	mixer    = 0x9E3779B97F4A7C15
	// grace is how many cells may be new before every other one must repeat.
	grace = 24
)

// dictionary finds the distinct cells of a column.
type dictionary struct {
	slots  [1 << slotBits]uint16 // a code, plus one
	prints [maxEntries]fingerprint
	// renamed has a code, plus one, for each that the cells came with. It is clear between uses.
	renamed [columns.MostCodes]uint16
}

// build puts the distinct cells in words, which has room for all, and gives each cell's position there in
// codes. It gives up as soon as too few repeat. Given has other codes for the cells, or is nil.
func (d *dictionary) build(raw []byte, cells []cell, given []int64, words []cell, codes []int64) (_ []cell, ok bool) {
	if words, codes = words[:0:len(cells)], codes[:len(cells)]; given != nil {
		return d.rename(cells, given, words, codes)
	}
	clear(d.slots[:])
	for i := 0; i < len(cells); i++ {
		if i = codeShort(d, raw, cells, &words, codes, i); i == len(cells) {
			break
		}
		c := cells[i]
		p := printOf(raw, c)
		for slot := ((p.a+p.d)*mixer ^ (p.b + p.c)) * mixer >> (64 - slotBits); ; slot = (slot + 1) % (1 << slotBits) {
			code := int(d.slots[slot]) - 1
			if code < 0 {
				if code = len(words); code > grace+i/2 {
					return nil, false
				}
				words, d.prints[code], d.slots[slot] = append(words, c), p, uint16(code+1)
			} else if w := words[code]; d.prints[code] != p || w.Len != c.Len || c.Len > shortLen && !bytes.Equal(w.In(raw), c.In(raw)) {
				continue
			}
			codes[i] = int64(code)
			break
		}
	}
	return words, len(words) <= len(cells)*2/3
}

func (d *dictionary) rename(cells []cell, given []int64, words []cell, codes []int64) (_ []cell, ok bool) {
	least, most, _ := lanes.Bounds(given)
	defer clear(d.renamed[least : most+1])
	for i := d.renameKnown(codes, given); i < len(cells); i += d.renameKnown(codes[i:], given[i:]) {
		if len(words) > grace+i/2 {
			return nil, false
		}
		words = append(words, cells[i])
		d.renamed[given[i]] = uint16(len(words))
	}
	return words, len(words) <= len(cells)*2/3
}

//go:noinline
func (d *dictionary) renameKnown(codes, given []int64) (done int) {
	for i, code := range given[:len(codes)] {
		renamed := d.renamed[uint64(code)%columns.MostCodes]
		if renamed == 0 {
			return i
		}
		codes[i] = int64(renamed) - 1
	}
	return len(codes)
}

// mayRepeat is false if build would give up on the values within the first few.
func (d *dictionary) mayRepeat(values []int64) bool {
	var seen [1 << slotBits / 64]uint64
	distinct := 0
	for i, v := range values[:min(len(values), 3*grace)] {
		slot := uint64(v) * mixer >> (64 - slotBits)
		distinct += int(^seen[slot/64] >> (slot % 64) & 1)
		if seen[slot/64] |= 1 << (slot % 64); distinct > grace+i/2+1 {
			return false
		}
	}
	return true
}
