package codec

import (
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// RowReader reads some columns of batches of rows as values. It belongs to one goroutine.
type RowReader struct {
	sources []rowSource
	row     []Value
}

type rowSource struct {
	*field
	column int
	inKey  bool
	text   []byte
}

// NewRowReader returns one for the columns at the given positions.
func (c *Table) NewRowReader(positions []int) *RowReader {
	r := &RowReader{row: make([]Value, len(c.fields))}
	for _, position := range positions {
		s := rowSource{field: &c.fields[position]}
		if at := slices.IndexFunc(c.stored, func(f field) bool { return f.position == position }); at >= 0 {
			s.column = len(c.indexes[0].pageFields()) + at
		} else {
			s.column, s.inKey = c.ColumnOf(position)
		}
		r.sources = append(r.sources, s)
	}
	return r
}

// Read returns row i, indexed like the table's Columns, until the next call. The rows must not lack its columns: see Backfiller.
func (r *RowReader) Read(rows *columns.Batch, i int) []Value {
	for k := range r.sources {
		s := &r.sources[k]
		switch c, v := &rows.Columns[s.column], &r.row[s.position]; {
		case s.form == formInt && c.Numbers != nil && c.Cells == nil:
			*v = Value{Int: c.Numbers[i]}
		case s.inKey:
			s.text = c.AppendField(s.text[:0], i)
			s.readKey(v, s.text)
		default:
			s.text = c.AppendField(s.text[:0], i)
			s.readValue(v, s.text)
		}
	}
	return r.row
}

// Extremes appends the rows that have the least and the greatest value of each of its columns. It reports false unless
// all of those are numbers that are stored in the order of their values, with no NULL.
func (r *RowReader) Extremes(dst []int, rows *columns.Batch) (_ []int, known bool) {
	for _, s := range r.sources {
		c := &rows.Columns[s.column]
		if c.Numbers == nil || c.Cells != nil || rows.Len == 0 || s.lossy() || s.fixed != nil {
			return dst, false
		}
		numbers := c.Numbers[:rows.Len]
		least, most, _ := lanes.Bounds(numbers)
		dst = append(dst, slices.Index(numbers, least), slices.Index(numbers, most))
	}
	return dst, true
}

// Corners makes two rows that have the least and the greatest value of each of its columns within some bounds, and
// nothing else. It reports false unless those are known, and are numbers. Bounds say nothing of NULLs.
func (r *RowReader) Corners(rows *columns.Batch, layout columns.Layout, bounds *columns.Bounds) (known bool) {
	rows.Reset(layout, 2)
	for _, s := range r.sources {
		c, ranks := &rows.Columns[s.column], bounds.Of(layout, s.column)
		if !columns.Numeric(c.Field) || ranks == columns.Everything || ranks == columns.Nothing {
			return false
		}
		c.Numbers = []int64{ranks.Least, ranks.Most}
	}
	return true
}
