package parquet

import (
	"context"

	"bulkhead/internal/data/columns"
)

// Values is a column of some rows. A NULL is the zero Cell.
type Values struct {
	// Cells lie in Text, which has columns.Slack to spare at both ends. Lists, maps and structs come as JSON.
	Cells []columns.Cell
	Text  []byte
	// Numbers, if not nil, takes the place of Text.
	Numbers *Numbers
	// Typed values are numbers, times, or JSON that is made of typed values. UTF8 ones are text that is known to be valid.
	Typed, UTF8 bool

	numbers Numbers
	// json is the Text of a nested field.
	json []byte
}

// Next returns up to so many rows, and about so many bytes of text, of each selected column. They are valid
// until the next call. It returns at least one row or an error, which belongs to the row after those returned.
func (r *Rows) Next(ctx context.Context, rows, bytes int) (n int, _ []Values, err error) {
	for _, field := range r.fields {
		if c := field.leaves[0]; field.isFlat() {
			if err := c.need(ctx); err != nil {
				return 0, nil, inColumn(field, err)
			}
			rows = min(rows, c.count-c.at)
		}
	}
	for rows > 1 && r.flatSize(rows) > bytes {
		rows /= 2
	}
	if len(r.nested) > 0 {
		rows, err = r.takeNested(ctx, rows, bytes)
	}
	for i, field := range r.fields {
		if field.isFlat() {
			field.leaves[0].takeAll(&r.values[i], rows)
		}
	}
	return rows, r.values, err
}

// flatSize is at least the length of the text that the next rows have in flat columns.
func (r *Rows) flatSize(rows int) (size int) {
	const short = 32
	for _, field := range r.fields {
		c := field.leaves[0]
		switch t := c.source(); {
		case !field.isFlat() || len(t.numbers) > 0:
		case !c.useIndexes:
			size += int(t.offsets[min(c.next+rows, t.len())] - t.offsets[c.next])
		case t.longest <= short:
			size += rows * t.longest
		default:
			for _, index := range c.indexes[c.next:min(c.next+rows, len(c.indexes))] {
				size += int(t.cell(int(index)).Len)
			}
		}
	}
	return size
}

// takeNested goes row by row, since the length of each is known only once it is read.
func (r *Rows) takeNested(ctx context.Context, rows, bytes int) (n int, err error) {
	for _, i := range r.nested {
		v := &r.values[i]
		v.Cells, v.Typed = v.Cells[:0], true
		clear(columns.Resize(&v.json, columns.Slack))
	}
	for n < rows && bytes > 0 && err == nil {
		before := bytes
		for _, i := range r.nested {
			v, cell := &r.values[i], columns.Cell{}
			text, null, failure := r.nextNested(ctx, i, before-bytes)
			if err = failure; err != nil {
				n--
				break
			} else if !null {
				cell, v.json = columns.Cell{At: uint32(len(v.json)), Len: uint32(len(text))}, append(v.json, text...)
			}
			v.Cells, bytes = append(v.Cells, cell), bytes-len(text)
		}
		n++
	}
	for _, i := range r.nested {
		v := &r.values[i]
		columns.Extend(&v.json, columns.Slack)
		v.Cells, v.Text = v.Cells[:n], v.json
	}
	return n, err
}

// source is what the page's values are in.
func (c *column) source() *texts {
	if c.useIndexes {
		return &c.dictionary
	}
	return &c.values
}

// takeAll is take for n values of one page.
func (c *column) takeAll(v *Values, n int) {
	from, cells, present := c.source(), columns.Resize(&v.Cells, n), n
	v.Text, v.Numbers, v.Typed, v.UTF8 = from.data, nil, c.spelling.typed, from.valid
	var levels []int32
	if c.definition > 0 {
		levels = c.definitions[c.at : c.at+n]
		for _, level := range levels {
			if level != c.definition {
				present--
			}
		}
	}
	switch {
	case len(from.numbers) > 0:
		v.Text, v.Numbers, v.numbers.Unit, v.numbers.spell = nil, &v.numbers, c.spelling.unit, c.spelling.integer
		numbers := columns.Resize(&v.numbers.Values, n)
		if !c.useIndexes {
			copy(numbers, from.numbers[c.next:c.next+present])
		}
		for i := range present {
			if cells[i] = (columns.Cell{At: columns.Slack}); c.useIndexes {
				numbers[i] = from.numbers[c.indexes[c.next+i]]
			}
		}
		spread(numbers, present, levels, c.definition)
	case c.useIndexes:
		for i, index := range c.indexes[c.next : c.next+present] {
			cells[i] = from.cell(int(index))
		}
	default:
		for i := range present {
			cells[i] = from.cell(c.next + i)
		}
	}
	spread(cells, present, levels, c.definition)
	c.at, c.next = c.at+n, c.next+present
}

// spread moves the first so many values to the rows that are defined, and zeroes the others.
func spread[T any](values []T, present int, levels []int32, defined int32) {
	var zero T
	for i := len(values) - 1; present <= i; i-- {
		if values[i] = zero; levels[i] == defined {
			present--
			values[i] = values[present]
		}
	}
}
