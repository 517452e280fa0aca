package parallel

import (
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// vector is one slot of a batch, whose values are as pushdown.Encode gives them. The Ints of text mean nothing,
// and nor does anything of a NULL. Whoever made a vector owns it, and may change it once its batch has been consumed.
type vector = codec.Vector

// batchLen is the most rows that a step puts in a batch. A scan's batches are its pages, which may have more.
const batchLen = 1024

// consumer takes a batch of n rows, whose vectors are in the worker's frame. It may change any place in the frame.
type consumer func(n int) error

func isText(t *schema.Type) bool {
	return t.Kind == schema.Text || t.Kind == schema.Binary || t.Kind == schema.JSON
}

// truncate empties a vector that owns its Text.
func truncate(v *vector) {
	v.Ints, v.Nulls, v.Cells, v.Text = v.Ints[:0], v.Nulls[:0], v.Cells[:0], v.Text[:0]
}

// push appends a value to a vector that owns its Text.
func push(v *vector, null bool, number int64, bytes []byte) {
	before := len(v.Ints)
	v.Ints = append(v.Ints, number)
	if null || len(v.Nulls) > 0 {
		v.Nulls = append(padded(v.Nulls, before), null)
	}
	if null {
		bytes = nil
	}
	if len(bytes) > 0 || len(v.Cells) > 0 {
		v.Cells = append(padded(v.Cells, before), columns.Cell{At: uint32(len(v.Text)), Len: uint32(len(bytes))})
		v.Text = append(v.Text, bytes...)
	}
}

func pushValue(v *vector, value codec.Value) { push(v, value.Null, value.Int, value.Bytes) }

func pushFrom(v, from *vector, row int) { push(v, from.IsNull(row), from.Ints[row], from.Bytes(row)) }

// replace gives a row of a vector that owns its Text a value.
func replace(v *vector, at int, value codec.Value) {
	pushValue(v, value)
	v.Ints, v.Nulls, v.Cells = moveLast(v.Ints, at), moveLast(v.Nulls, at), moveLast(v.Cells, at)
}

func moveLast[T any](values []T, to int) []T {
	if len(values) == 0 {
		return values
	}
	values[to] = values[len(values)-1]
	return values[:len(values)-1]
}

// padded lengthens values to n with zeros.
func padded[T any](values []T, n int) []T {
	if len(values) < n {
		clear(columns.Extend(&values, n-len(values)))
	}
	return values
}

// gather makes v the picked rows of another vector, whose Text it borrows.
func gather(v, from *vector, picks []int32) {
	pick(&v.Ints, from.Ints, picks)
	pick(&v.Nulls, from.Nulls, picks)
	pick(&v.Cells, from.Cells, picks)
	v.Text = from.Text
}

func pick[T any](to *[]T, from []T, picks []int32) {
	if len(from) == 0 {
		*to = (*to)[:0]
		return
	}
	picked := columns.Resize(to, len(picks))
	for i, row := range picks {
		picked[i] = from[row]
	}
}

// view returns some rows of a vector, which share its memory.
func view(v *vector, from, to int) vector {
	return vector{Ints: v.Ints[from:to], Nulls: part(v.Nulls, from, to), Cells: part(v.Cells, from, to), Text: v.Text}
}

func part[T any](values []T, from, to int) []T {
	if len(values) == 0 {
		return nil
	}
	return values[from:to]
}

// fillNulls makes v n NULLs.
func fillNulls(v *vector, n int) {
	columns.Resize(&v.Ints, n)
	for i := range columns.Resize(&v.Nulls, n) {
		v.Nulls[i] = true
	}
}

// isPlain reports whether the Ints are all that there is to a vector of numbers.
func isPlain(v *vector) bool { return len(v.Nulls)+len(v.Cells) == 0 }

// bytesOf is the memory that the rows of some vectors take, with what appending leaves spare.
func bytesOf(vectors []vector) (bytes int) {
	for i := range vectors {
		v := &vectors[i]
		bytes += 8*len(v.Ints) + len(v.Nulls) + 8*len(v.Cells) + len(v.Text)
	}
	return bytes + bytes/2
}

// everyRow makes rows the numbers from 0 up to n.
func everyRow(rows *[]int32, n int) []int32 {
	all := columns.Resize(rows, n)
	for i := range all {
		all[i] = int32(i)
	}
	return all
}
