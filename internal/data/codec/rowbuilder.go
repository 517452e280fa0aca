package codec

import (
	"math"
	"slices"

	"bulkhead/internal/base/pool"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// RowBuilder is AppendRow for many rows at once: it turns vectors, indexed like
// Schema.Columns, into a batch in the layout of the table's rows.
type RowBuilder struct {
	table   *Table
	layout  columns.Layout
	outputs []output
	batch   columns.Batch
	len     int
	// fixed stands in for the vector of a column that SQL does not show.
	fixed Vector
}

// output is a column of the batch.
type output struct {
	*field
	kind columns.Field
	// origin is set for the first half of a hidden key.
	origin  bool
	numbers []int64
	// cells stays empty beside numbers until a row needs one.
	cells []columns.Cell
	text  []byte
}

var (
	allNumbers pool.Slices[int64]
	allCells   pool.Slices[columns.Cell]
)

// nullCell is where every output's text has a NULL.
var nullCell = columns.Cell{At: columns.Slack, Len: 1}

// NewRowBuilder returns a builder that holds no rows.
func (c *Table) NewRowBuilder() *RowBuilder {
	b := &RowBuilder{table: c, layout: c.Layout(0)}
	add := func(f *field, text columns.Field) {
		kinds := f.appendPageFields(nil, text)
		for i, kind := range kinds {
			b.outputs = append(b.outputs, output{field: f, kind: kind, origin: i+1 < len(kinds)})
		}
	}
	for _, f := range c.indexes[0].fields {
		add(f, columns.Terminated)
	}
	for i := range c.stored {
		add(&c.stored[i], columns.Counted)
	}
	b.Reset()
	return b
}

// Reset forgets the rows, and lets go of the memory that a very long one took.
func (b *RowBuilder) Reset() {
	for i := range b.outputs {
		o := &b.outputs[i]
		if cap(o.text) > oversized {
			o.text = nil
		}
		o.numbers, o.cells = o.numbers[:0], o.cells[:0]
		clear(columns.Resize(&o.text, int(nullCell.End())))
	}
	clear(b.batch.Columns)
	b.len = 0
}

// Close recycles its memory.
func (b *RowBuilder) Close() {
	for _, o := range b.outputs {
		pool.Put(o.text)
		allNumbers.Put(o.numbers)
		allCells.Put(o.cells)
	}
	*b = RowBuilder{}
}

// Len is the number of rows.
func (b *RowBuilder) Len() int { return b.len }

// Size is about how long the rows are.
func (b *RowBuilder) Size() (size int) {
	const usualNumberLen = 4
	for i := range b.outputs {
		o := &b.outputs[i]
		size += len(o.text) - int(nullCell.End()) + usualNumberLen*len(o.numbers)
	}
	return size
}

// Append adds the n rows that the vectors hold. Those of dropped and pending columns are ignored.
// The rows lack their provenance until a Stamper gives it.
func (b *RowBuilder) Append(vectors []Vector, n int) {
	if n == 0 {
		return
	}
	for i := range b.outputs {
		o := &b.outputs[i]
		if o.provenance {
			continue
		} else if columns.Numeric(o.kind) {
			o.numbers = allNumbers.Grow(o.numbers, n)
		} else {
			o.cells = allCells.Grow(o.cells, n)
		}
		v := &vectors[o.position]
		if o.fixed != nil {
			v = &b.fixed
			v.Reset(n)
			v.Fill(o.fixed)
		}
		switch o.kind {
		case columns.Counted:
			o.appendCounted(v, n)
		case columns.Terminated, columns.Collated:
			o.appendKeys(v, n)
		default:
			o.appendNumbers(v, n, i < len(b.layout.Key))
		}
	}
	b.len += n
}

// Batch returns the rows, which are valid until Reset. Nothing may be appended until then.
func (b *RowBuilder) Batch() *columns.Batch {
	b.batch.Reset(b.layout, b.len)
	for i := range b.outputs {
		o, column := &b.outputs[i], &b.batch.Columns[i]
		if len(o.numbers) > 0 {
			column.Numbers = o.numbers
		}
		if len(o.cells) > 0 {
			o.text = slices.Grow(o.text, columns.Slack)
			column.Cells, column.Text = o.cells, o.text[:len(o.text)+columns.Slack]
		}
	}
	return &b.batch
}

// add takes text with one more field appended.
func (o *output) add(text []byte) (cell columns.Cell) {
	cell, o.text = columns.Cell{At: uint32(len(o.text)), Len: uint32(len(text) - len(o.text))}, text
	return cell
}

func (o *output) appendKeys(v *Vector, n int) {
	for i, cells := 0, columns.Extend(&o.cells, n); i < n; i++ {
		cells[i] = o.add(o.appendKey(o.text, &Value{Bytes: v.Bytes(i), Null: v.IsNull(i)}))
	}
}

func (o *output) appendCounted(v *Vector, n int) {
	cells := columns.Extend(&o.cells, n)
	for i := 0; i < n; i++ {
		if len(v.Cells) > 0 {
			o.text = pool.Slices[byte]{}.Grow(o.text, (n-i)*commonRoom)
			done, end := copyShort(o.text[:cap(o.text)], uint32(len(o.text)), cells[i:], v.Text[:cap(v.Text)], v.Cells[i:n])
			if i, o.text = i+done, o.text[:end]; i == n {
				break
			}
		}
		cells[i] = o.add(o.appendValue(o.text, &Value{Bytes: v.Bytes(i)}))
	}
	markNulls(cells, v.Nulls)
}

// nullMask has every bit for a NULL. It spares a jump that the processor could not guess.
func nullMask(null bool) (mask int64) {
	if null {
		mask = 1
	}
	return -mask
}

func markNulls(cells []columns.Cell, nulls []bool) {
	for i, null := range nulls {
		mask, cell := uint32(nullMask(null)), &cells[i]
		cell.At, cell.Len = cell.At&^mask|nullCell.At&mask, cell.Len&^mask|nullCell.Len&mask
	}
}

func (o *output) appendNumbers(v *Vector, n int, inKey bool) {
	numbers, least := columns.Extend(&o.numbers, n), int64(math.MinInt64+1)
	switch {
	case o.origin && len(v.Origins) > 0:
		copy(numbers, v.Origins)
	case o.origin:
		numbers[0] = int64(v.Origin)
		repeatFirst(numbers)
	case o.form == formInstant:
		for i, micros := range v.Ints[:n] {
			seconds, fraction := micros/microsPerSecond, micros%microsPerSecond
			numbers[i] = columns.InstantNumber(seconds+fraction>>63, fraction+fraction>>63&microsPerSecond)
		}
	case o.form == formFloat:
		for i, bits := range v.Ints[:n] {
			if inKey && bits == math.MinInt64 { // -0.0 equals 0.0
				bits = 0
			}
			numbers[i] = orderFloat(bits)
		}
	default:
		copy(numbers, v.Ints)
	}
	if o.form == formUint || o.form == formRowID {
		least = 0
	}
	lowest, _, _ := lanes.Bounds(numbers)
	odd := len(v.Cells) > 0 || o.form != formInstant && lowest < least
	if !odd && len(o.cells) == 0 && !slices.Contains(v.Nulls, true) {
		return
	}
	clear(columns.Extend(&o.cells, len(o.numbers)-len(o.cells)))
	cells := o.cells[len(o.cells)-n:]
	markNulls(cells, v.Nulls)
	for i, null := range v.Nulls {
		numbers[i] &^= nullMask(null)
	}
	if !odd {
		return
	}
	for i, number := range numbers {
		switch {
		case number >= least && (len(v.Cells) == 0 || v.Cells[i].Len == 0) || v.IsNull(i):
		case least == 0:
			numbers[i], cells[i] = 0, o.add(appendUint(o.text, uint64(number)))
		default:
			value := v.Value(i)
			numbers[i], cells[i] = 0, o.add(o.appendValue(o.text, &value))
		}
	}
}

// mostNumberLen is the length of the longest DECIMAL, and more than what a string adds to its bytes.
const mostNumberLen = 32

// MostRowSize is a bound on the length of the rows' values.
func (c *Table) MostRowSize(vectors []Vector) (size int) {
	for i := range c.stored {
		size += c.stored[i].longest(vectors) + mostNumberLen
	}
	return size
}

func (f *field) longest(vectors []Vector) int {
	if f.fixed != nil {
		return len(f.fixed.Bytes)
	}
	return vectors[f.position].Longest
}

// MayBeTooLarge reports whether CheckSize could refuse one of the rows, or an entry of theirs.
func (c *Table) MayBeTooLarge(vectors []Vector) bool {
	var primary, longest int // an entry has at most its own columns and the primary key
	for i := range c.indexes {
		key := 0
		for _, f := range c.indexes[i].fields {
			growth := 2 // of an escaped byte
			if f.form == formCollated {
				growth = 64 // of a character, under any collation
			}
			key += growth*f.longest(vectors) + mostNumberLen
		}
		if i == 0 {
			primary = key
		} else {
			longest = max(longest, key)
		}
	}
	keys := PrefixLen + primary + longest
	return keys > MaxKeySize || keys+c.MostRowSize(vectors) > MaxRowSize
}
