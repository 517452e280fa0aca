package codec

import (
	"bulkhead/internal/data/columns"
)

// Vector is one column of some rows: a Value's fields, each in an array of its own.
type Vector struct {
	// Ints has an element for each row. Nulls and Cells have too, or are empty if no row needs them.
	Ints  []int64
	Nulls []bool
	// Cells has the Bytes, in Text.
	Cells  []columns.Cell
	Text   []byte
	Origin uint64
	// Origins, unless it is empty, has each row's own in place of Origin.
	Origins []int64
	// Longest is at least the length of every cell.
	Longest int

	borrowed bool
	own      []byte
}

// Reset makes it n rows whose Ints hold anything, and whose other fields are zero.
func (v *Vector) Reset(n int) {
	columns.Resize(&v.Ints, n)
	if v.Longest > oversized {
		v.own = nil
	}
	v.Origins = v.Origins[:0]
	v.Nulls, v.Cells, v.Text, v.Longest, v.borrowed = v.Nulls[:0], v.Cells[:0], nil, 0, false
}

// oversized is a size that a buffer has only for a very long row. It is not worth keeping.
const oversized = 1 << 20

// Borrow gives the rows Bytes that lie in text, which is never changed.
func (v *Vector) Borrow(text []byte, cells []columns.Cell, longest int) {
	v.Text, v.Cells, v.Longest, v.borrowed = text, append(v.Cells[:0], cells...), longest, true
}

// MakeNulls gives Nulls an element for each row, and returns it.
func (v *Vector) MakeNulls() []bool {
	if len(v.Nulls) == 0 {
		clear(columns.Resize(&v.Nulls, len(v.Ints)))
	}
	return v.Nulls
}

// IsNull reports whether row i is NULL.
func (v *Vector) IsNull(i int) bool { return len(v.Nulls) > 0 && v.Nulls[i] }

// Set gives row i a value. It copies the Bytes, unless they begin the row's own.
func (v *Vector) Set(i int, value *Value) {
	if value.Null {
		v.MakeNulls()[i] = true
		return
	}
	if v.Ints[i] = value.Int; len(v.Nulls) > 0 {
		v.Nulls[i] = false
	}
	n := len(value.Bytes)
	if len(v.Cells) == 0 {
		if n == 0 {
			return
		}
		clear(columns.Resize(&v.Cells, len(v.Ints)))
		v.Text = v.own[:0]
	}
	cell := &v.Cells[i]
	if n > int(cell.Len) || n > 0 && &v.Text[cell.At] != &value.Bytes[0] {
		v.copyBorrowed()
		cell.At, v.Text = uint32(len(v.Text)), append(v.Text, value.Bytes...)
		v.own, v.Longest = v.Text, max(v.Longest, n)
	}
	cell.Len = uint32(n)
}

func (v *Vector) copyBorrowed() {
	if !v.borrowed {
		return
	}
	own := v.own[:0]
	for i, cell := range v.Cells {
		v.Cells[i].At, own = uint32(len(own)), append(own, cell.In(v.Text)...)
	}
	v.Text, v.borrowed = own, false
}

// Fill gives every row the same value.
func (v *Vector) Fill(value *Value) {
	v.Set(0, value)
	repeatFirst(v.Ints)
	repeatFirst(v.Nulls)
	repeatFirst(v.Cells)
}

func repeatFirst[T any](values []T) {
	for i := range values {
		values[i] = values[0]
	}
}

// Value returns row i.
func (v *Vector) Value(i int) Value {
	if v.IsNull(i) {
		return Value{Null: true}
	}
	if len(v.Origins) > 0 {
		return Value{Int: v.Ints[i], Origin: uint64(v.Origins[i])}
	}
	return Value{Int: v.Ints[i], Bytes: v.Bytes(i), Origin: v.Origin}
}

// Bytes returns those of row i.
func (v *Vector) Bytes(i int) []byte {
	if len(v.Cells) == 0 {
		return nil
	}
	return v.Text[v.Cells[i].At:v.Cells[i].End()]
}

// Remove takes out the rows at the given positions, which ascend.
func (v *Vector) Remove(positions []int) {
	if len(positions) > 0 {
		v.Ints, v.Nulls, v.Cells = removeAt(v.Ints, positions), removeAt(v.Nulls, positions), removeAt(v.Cells, positions)
		v.Origins = removeAt(v.Origins, positions)
	}
}

func removeAt[T any](values []T, positions []int) []T {
	kept := 0
	for i, value := range values {
		if len(positions) > 0 && positions[0] == i {
			positions = positions[1:]
			continue
		}
		values[kept] = value
		kept++
	}
	return values[:kept]
}
