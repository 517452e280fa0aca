// Package columns holds entries field by field, which is the form that a load gives them from its
// reader to its pages. A batch stands for exactly the bytes that package codec makes, and needs no schema.
package columns

import (
	"math"
	"slices"

	"bulkhead/internal/data/lanes"
)

// BatchLen is the most entries that a load puts in a batch: few enough for the first-level cache.
const BatchLen = 512

// Slack is how much is read or written in one step, however little is needed.
// A column's Text has as much to spare before its first cell, and after its last.
const Slack = 16

// oversized is a size that a buffer has only for a very long entry. It is not worth keeping.
const oversized = 1 << 20

// Window returns the Slack bytes at a place in a buffer.
func Window(buffer []byte, at uint32) *[Slack]byte {
	return (*[Slack]byte)(buffer[int(at) : int(at)+Slack : int(at)+Slack])
}

// Cell is the bytes of one entry's field, as a place in a buffer.
type Cell struct{ At, Len uint32 }

// End is the place after the cell.
func (c Cell) End() uint32 { return c.At + c.Len }

// In returns the cell's bytes.
func (c Cell) In(buffer []byte) []byte { return buffer[c.At:c.End():c.End()] }

// Take splits off the first n bytes, or as many as there are.
func (c *Cell) Take(n uint32) Cell {
	taken := Cell{c.At, min(n, c.Len)}
	*c = Cell{taken.End(), c.Len - taken.Len}
	return taken
}

// Trim returns, in dst, the cells without some first and last bytes.
func Trim(dst, cells []Cell, first, last uint32) []Cell {
	return shift(dst, cells, Cell{first, -(first + last)}, false)
}

// Pieces returns, in dst, the n bytes that begin back before each cell's end.
func Pieces(dst, cells []Cell, back, n uint32) []Cell { return shift(dst, cells, Cell{-back, n}, true) }

// shift adds to each cell, or to the empty one at its end.
func shift(dst, cells []Cell, by Cell, atEnd bool) []Cell {
	dst = dst[:len(cells)]
	done := lanes.Wide(len(cells))
	if done > 0 {
		shiftWide(dst, cells[:done], by, atEnd)
	}
	for i := done; i < len(cells); i++ {
		c := cells[i]
		if atEnd {
			c = Cell{At: c.End()}
		}
		dst[i] = Cell{c.At + by.At, c.Len + by.Len}
	}
	return dst
}

// IsNumber reports, in a column of numbers, that the entry's field is its number and not this cell.
func (c Cell) IsNumber() bool { return c.At == 0 }

// Lens describes the lengths of some cells.
type Lens struct {
	Least, Most uint32
	Total       int
}

// LensOf measures cells. Of none, the least is the largest number.
func LensOf(cells []Cell) Lens {
	l, done := Lens{Least: math.MaxUint32}, lanes.Wide(len(cells))
	if done > 0 {
		var total uint32
		if l.Least, l.Most, total = lensWide(cells[:done]); uint64(l.Most)*uint64(done) > math.MaxUint32 {
			done, total = 0, 0 // it may have overflowed
		}
		l.Total = int(total)
	}
	for _, c := range cells[done:] {
		l = Lens{min(l.Least, c.Len), max(l.Most, c.Len), l.Total + int(c.Len)}
	}
	return l
}

// Column is one field of some entries. With neither Numbers nor Cells, all of them lack the field.
type Column struct {
	Field Field
	// Numbers is for a Number, and for an Instant as InstantNumber gives it.
	Numbers []int64
	// Cells has the bytes of text, with its length or terminator. Beside Numbers it is nil,
	// or has what is no int64: a NULL, a longer integer, or nothing. See Cell.IsNumber.
	Cells []Cell
	Text  []byte
	// Parts may tell how the Cells were put together. Whoever changes those must clear it.
	Parts Parts
}

// Parts describes cells that each have a head, and perhaps digits and a tail after it.
// It spares a page finding that out again.
type Parts struct {
	// Lanes has a code for each head, which is below MostCodes: two are equal if the heads are, and only then. It goes on with the
	// values that Alphabet.Read gives for FirstWord of the digits, and then for WordLen at a time. It is nil if nothing is known.
	Lanes [][]int64
	// First is the position of the first cell in each lane.
	First    int
	Alphabet int
	// Tail is the length of what follows the digits.
	Digits, Tail uint32
}

// MostCodes bounds the codes of heads.
const MostCodes = 4096

// Absent reports whether no entry has the field.
func (c *Column) Absent() bool { return c.Numbers == nil && c.Cells == nil }

// InAll reports whether every entry has the field.
func (c *Column) InAll() bool {
	if c.Numbers == nil {
		return c.Cells != nil && LensOf(c.Cells).Least > 0
	}
	for _, cell := range c.Cells {
		if cell.Len == 0 && !cell.IsNumber() {
			return false
		}
	}
	return true
}

// IsNull reports whether entry i has a NULL.
func (c *Column) IsNull(i int) bool {
	return c.Cells != nil && c.Cells[i].Len == 1 && c.Text[c.Cells[i].At] == nullTag
}

// AppendField appends the bytes of entry i.
func (c *Column) AppendField(dst []byte, i int) []byte {
	switch {
	case c.Absent():
		return dst
	case c.Numbers == nil || c.Cells != nil && !c.Cells[i].IsNumber():
		return append(dst, c.Cells[i].In(c.Text)...)
	}
	dst = slices.Grow(dst, Slack)
	return dst[:len(dst)+int(c.put((*[Slack]byte)(dst[len(dst):cap(dst)]), i))]
}

// Batch is some entries of one index. Their keys lack the prefix.
type Batch struct {
	Len int
	// Columns has the first Keys for the fields of the key, and then the payload's.
	Columns []Column
	Keys    int
}

// Reset makes it a batch of n entries that lack every field of the layout.
func (b *Batch) Reset(layout Layout, n int) {
	b.Len, b.Keys, b.Columns = n, len(layout.Key), b.Columns[:0]
	for _, fields := range [][]Field{layout.Key, layout.Payload} {
		for _, field := range fields {
			b.Columns = append(b.Columns, Column{Field: field})
		}
	}
}

// Key returns the columns of the keys.
func (b *Batch) Key() []Column { return b.Columns[:b.Keys] }

// Payload returns the columns of the payloads.
func (b *Batch) Payload() []Column { return b.Columns[b.Keys:] }

// AppendEntry appends the fields that entry i has in some columns.
func AppendEntry(dst []byte, columns []Column, i int) []byte {
	for c := range columns {
		dst = columns[c].AppendField(dst, i)
	}
	return dst
}

// Slice makes part the entries from one position up to another. The two share their memory.
func (b *Batch) Slice(part *Batch, from, to int) {
	part.Len, part.Keys, part.Columns = to-from, b.Keys, append(part.Columns[:0], b.Columns...)
	for i := range part.Columns {
		c := &part.Columns[i]
		if c.Parts.First += from; c.Numbers != nil {
			c.Numbers = c.Numbers[from:to]
		}
		if c.Cells != nil {
			c.Cells = c.Cells[from:to]
		}
	}
}

// Remove takes out the entries at the given positions, which ascend. No two columns may share memory.
func (b *Batch) Remove(positions []int) {
	if len(positions) == 0 {
		return
	}
	for i := range b.Columns {
		c := &b.Columns[i]
		c.Numbers, c.Cells, c.Parts = remove(c.Numbers, positions), remove(c.Cells, positions), Parts{}
	}
	b.Len -= len(positions)
}

func remove[T any](values []T, positions []int) []T {
	if values == nil {
		return nil
	}
	n := positions[0]
	for i, position := range positions {
		end := len(values)
		if i+1 < len(positions) {
			end = positions[i+1]
		}
		n += copy(values[n:], values[position+1:end])
	}
	return values[:n]
}

// Size is about how many bytes the entries have in some columns. It takes each number for as long as the first.
func Size(columns []Column) (size int) {
	for i := range columns {
		c := &columns[i]
		if size += LensOf(c.Cells).Total; len(c.Numbers) > 0 {
			size += len(c.Numbers) * int(c.put(new([Slack]byte), 0))
		}
	}
	return size
}

// Extend lengthens s, and returns the n new elements, which hold anything.
func Extend[T any](s *[]T, n int) []T {
	start := len(*s)
	*s = slices.Grow(*s, n)[:start+n]
	return (*s)[start : start+n : start+n]
}

// Resize gives s the length n, and returns it. Its elements hold anything.
func Resize[T any](s *[]T, n int) []T {
	*s = (*s)[:0]
	return Extend(s, n)
}
