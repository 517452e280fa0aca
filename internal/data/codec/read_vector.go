package codec

import (
	"slices"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/columns"
)

// ReadVector undoes RowBuilder for one column. The rows must not lack it: see Backfiller. The vector may borrow their text.
func (c *Table) ReadVector(v *Vector, rows *columns.Batch, position int) {
	f := &c.fields[position]
	at, inKey := c.ColumnOf(position)
	if f.lossy() {
		at, inKey = rows.Keys+slices.IndexFunc(c.stored, func(s field) bool { return s.position == position }), false
	}
	column := &rows.Columns[at]
	v.Reset(rows.Len)
	if f.form >= formBytes && !inKey {
		borrowCounted(v, column)
		return
	}
	if column.Numbers != nil {
		readNumbers(v.Ints, column.Numbers, f.form)
	}
	var encoded []byte
	var value Value
	for i, cell := range column.Cells {
		if column.Numbers != nil && cell.IsNumber() {
			continue
		}
		if encoded = cell.In(column.Text); inKey {
			f.readKey(&value, encoded)
		} else {
			f.readValue(&value, encoded)
		}
		v.Set(i, &value)
	}
}

// DeriveRowIDs gives rows hidden keys that depend only on their own keys. Those that have hidden keys keep them.
// The others get 125 bits of a hash, with an origin that no timestamp will reach.
func (c *Table) DeriveRowIDs(v *Vector, rows *columns.Batch) {
	_, hidden := c.Schema.RowIDColumn()
	v.Reset(rows.Len)
	columns.Resize(&v.Origins, rows.Len)
	var key []byte
	var id Value
	for i := range rows.Len {
		key = columns.AppendEntry(key[:0], rows.Key(), i)
		if hidden {
			c.indexes[0].fields[0].readKey(&id, key)
		} else {
			hash := xxh3.Hash128(key)
			id = RowID(hash.Hi>>2|1<<62, hash.Lo>>1)
		}
		v.Origins[i], v.Ints[i] = int64(id.Origin), id.Int
	}
}

func readNumbers(ints, numbers []int64, form form) {
	switch form {
	case formInstant:
		for i, number := range numbers {
			integer, fraction := columns.SplitInstant(number)
			ints[i] = integer>>1*microsPerSecond + fraction
		}
	case formFloat:
		for i, number := range numbers {
			ints[i] = orderFloat(number)
		}
	default:
		copy(ints, numbers)
	}
}

func borrowCounted(v *Vector, column *columns.Column) {
	v.Borrow(column.Text, column.Cells, 0)
	for i := range v.Cells {
		cell := &v.Cells[i]
		tag := column.Text[cell.At]
		if tag == nullTag {
			v.MakeNulls()[i] = true
		}
		cell.Take(uint32(numberLen(tag)))
		v.Longest = max(v.Longest, int(cell.Len))
	}
}

// DescribePrimaryOf is DescribePrimary for one of a batch's rows, whose key it spells as the row has it.
func (c *Table) DescribePrimaryOf(rows *columns.Batch, i int) string {
	if _, hidden := c.Schema.RowIDColumn(); hidden {
		return ""
	}
	var one columns.Batch
	var v Vector
	rows.Slice(&one, i, i+1)
	row := make([]Value, len(c.fields))
	for _, f := range c.indexes[0].fields {
		c.ReadVector(&v, &one, f.position)
		row[f.position] = v.Value(0)
		row[f.position].Bytes = slices.Clone(row[f.position].Bytes)
	}
	return "'" + c.DescribeRow(0, row) + "'"
}
