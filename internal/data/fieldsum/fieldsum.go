// Package fieldsum hashes entries a column at a time, for digests that add up in any order.
package fieldsum

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// Sums hashes the entries of a batch a column at a time. An entry's sum has a term for each field that it has,
// which depends on the field's place in the entry and on its bytes, and not on how the batch holds them.
type Sums []uint64

func mix(a, b uint64) uint64 {
	hi, lo := bits.Mul64(a, b)
	return hi ^ lo
}

// Any odd constants with about as many ones as zeros would do.
const k0, k1, k2, k3 = 0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F, 0xD6E8FEB86659FD93, 0xA3B195354A39B70D

// TermOf makes a sum depend on a number that is no field, such as where its entry lies.
func TermOf(n int) uint64 { return mix(uint64(n)^k1, k2) }

// Reset makes n sums of one term.
func (s *Sums) Reset(n int, term uint64) { lanes.Fill(columns.Resize((*[]uint64)(s), n), term) }

// AddAll adds the terms of columns that stand from the given place on.
func (s Sums) AddAll(all []columns.Column, place int) {
	for i := range all {
		s.Add(&all[i], place+i)
	}
}

// Add adds the terms of one column.
func (s Sums) Add(c *columns.Column, place int) {
	a, b := mix(uint64(place+1)*k0, k1), mix(uint64(place+1)*k2, k3)|1
	switch {
	case c.Absent():
	case c.Cells == nil:
		s.addNumbers(c.Numbers, a, b)
	case c.Numbers == nil && len(s) > 1 && lanes.Alike(c.Cells[:len(s)]): // as the first keys of a load are
		var one [1]uint64
		Sums(one[:]).addText(c.Text, c.Cells[:1], a, b)
		lanes.AddToAll(s, one[0])
	case c.Numbers == nil:
		s.addText(c.Text, c.Cells[:len(s)], a, b)
	default:
		for i, cell := range c.Cells[:len(s)] {
			if cell.IsNumber() {
				s[i] += mix(uint64(c.Numbers[i])^a, b)
			} else if cell.Len > 0 {
				s[i] += xxh3.HashSeed(cell.In(c.Text), a)
			}
		}
	}
}

func (s Sums) addNumbers(numbers []int64, a, b uint64) {
	numbers = numbers[:len(s)]
	if many := lanes.Eights(len(s)); many > 0 {
		addNumbers512(s[:many], numbers, a, b)
		s, numbers = s[many:], numbers[many:]
	}
	for i := addFours(s, numbers, a, b); i < len(s); i++ {
		s[i] += mix(uint64(numbers[i])^a, b)
	}
}

// addText takes a cell's length and first Slack bytes, then its last if it has more, and then all if those leave any out.
func (s Sums) addText(text []byte, cells []columns.Cell, a, b uint64) {
	done, lens := 0, columns.LensOf(cells)
	if many := lanes.Eights(len(cells)); many > 0 {
		done = addEnds512(s[:many], text, cells[:many], a, b)
	} else if lens.Least == lens.Most && lens.Least > 0 {
		done = addEndsAlike(s, text, cells, a, b)
	}
	for i := done + addEnds(s[done:], text, cells[done:], a, b); i < len(cells); i++ {
		if n := cells[i].Len; n > 0 {
			w, mask := columns.Window(text, cells[i].At), &firstMasks[min(n, columns.Slack)]
			s[i] += mix(binary.LittleEndian.Uint64(w[:])&mask[0]^a, binary.LittleEndian.Uint64(w[8:])&mask[1]^b+uint64(n)*k0)
		}
		if cells[i].Len > columns.Slack {
			w := columns.Window(text, cells[i].End()-columns.Slack)
			s[i] += mix(binary.LittleEndian.Uint64(w[:])^a^k1, binary.LittleEndian.Uint64(w[8:])^b^k2)
		}
	}
	if lens.Most <= 2*columns.Slack {
		return
	}
	for i, cell := range cells {
		if cell.Len > 2*columns.Slack {
			s[i] += xxh3.HashSeed(cell.In(text), a)
		}
	}
}

// firstMasks has those of a cell's first two words, by its length.
var firstMasks = func() (masks [columns.Slack + 1][2]uint64) {
	for n := range masks {
		masks[n] = [2]uint64{1<<(8*n) - 1, 1<<(8*max(n-8, 0)) - 1}
	}
	return masks
}()

// Total stands for a multiset of entries: their number, and the sum of their 128-bit hashes.
type Total struct{ Count, Hi, Lo uint64 }

// Total mixes each sum once more, or two entries could swap a field unnoticed.
//
//go:noinline
func (s Sums) Total() Total {
	var hi, lo, carry uint64
	many := lanes.Eights(len(s))
	if many > 0 {
		hi, lo = digest512(s[:many])
	}
	for _, sum := range s[many:] {
		first, second := mix(sum^k0, k1), mix(sum^k2, k3)
		lo, carry = bits.Add64(lo, first, 0)
		hi, _ = bits.Add64(hi, second, carry)
	}
	return Total{uint64(len(s)), hi, lo}
}
