package convert

import (
	"math"
	"slices"
	"time"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// scanner is a parser that also reads the plainest spelling of its type, a column at a time.
// It judges nothing: whatever else it meets, or finds out of range, it leaves to parse.
type scanner interface {
	// scan sets the rows of v that it can, and notes the others in left.
	scan(v *codec.Vector, column *format.Column, left *rowList)
}

// scannerOf returns nil where the settings give the plainest spelling another meaning.
func (s spelling) scannerOf(col *column) scanner {
	switch p := col.parser.(type) {
	case *integer:
		p.least, p.pattern = oneIf(col.zeroIsNull), newNumeralPattern(0, int64Digits)
		p.pattern.least, p.pattern.most = p.least, min(p.limits[0], math.MaxInt64)
	case *decimal:
		if s.point == ',' {
			return nil
		}
		p.pattern = newNumeralPattern(p.Scale, min(p.Precision, int64Digits)-p.Scale)
	case *float:
		if s.point == ',' {
			return nil
		}
	case *instant:
		if s.order == "ydm" || p.Kind == schema.Timestamp && s.zone != time.UTC {
			return nil
		}
	case *binaryString:
		if !s.binary.IsRaw() {
			return nil
		}
	}
	found, _ := col.parser.(scanner)
	return found
}

// rowList holds positions in a batch.
type rowList struct {
	rows [format.BatchLen]uint8
	n    int
	// taken is scratch space.
	taken [format.BatchLen]bool
}

// addUnless makes no jump, since the processor could not guess where a column has its NULLs.
func (l *rowList) addUnless(ok bool, n, row int) int {
	l.rows[n&(format.BatchLen-1)] = uint8(row)
	return n + 1 - int(oneIf(ok))
}

// addTextless makes it the rows that are NULL or absent.
func (l *rowList) addTextless(cells []columns.Cell) {
	n := 0
	for i, cell := range cells {
		n = l.addUnless(format.HasText(cell), n, i)
	}
	l.n = n
}

// takeNulls marks the rows that are NULL, and drops them from the list.
func (l *rowList) takeNulls(nulls []bool, cells []columns.Cell) {
	n := 0
	for _, row := range l.rows[:l.n] {
		nulls[row] = format.IsNull(cells[row])
		n = l.addUnless(nulls[row], n, int(row))
	}
	l.n = n
}

// addAll makes it the first n rows.
func (l *rowList) addAll(n int) { l.n = copy(l.rows[:], allRows[:n]) }

var allRows = func() (rows [format.BatchLen]uint8) {
	for i := range rows {
		rows[i] = uint8(i)
	}
	return rows
}()

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// Batch is Row for each of a batch's rows, followed by SET and WHERE. It fills the visible columns' vectors, which are indexed
// like Table.Columns and valid as long as the batch, and sets bad[i] for each row i that cannot be stored or is Filtered.
// If SET makes values that are too long to hold together it reports false, and the rows must be given one at a time.
func (c *Converter) Batch(vectors []codec.Vector, batch *format.Batch, bad []*BadValue) bool {
	if c.batch = batch; c.transformer != nil {
		c.transformer.batch = batch
	}
	return c.fill(vectors, c.loadField, bad)
}

func (c *Converter) fill(vectors []codec.Vector, load loader, bad []*BadValue) bool {
	for _, col := range c.loaded {
		load(col, &vectors[col.position], c.transformer.faultsOf(col, bad))
	}
	return c.transformer == nil || c.transformer.apply(vectors[:len(c.table.Columns)], load, bad)
}

var absent = format.Column{Same: &format.Field{Absent: true}}

func (c *Converter) loadField(col *column, v *codec.Vector, bad []*BadValue) {
	if col.field == NoField {
		c.convert(col, v, &absent, bad)
	} else {
		c.convert(col, v, &c.batch.Columns[col.field], bad)
	}
}

func (c *Converter) convert(col *column, v *codec.Vector, from *format.Column, bad []*BadValue) {
	v.Reset(len(bad))
	if from.Same != nil && (!from.Same.Absent || !col.random) {
		refusal := col.read(&c.value, from.Same)
		if refusal == nil {
			v.Fill(&c.value)
			return
		}
		for i := range bad {
			refuse(bad, i, refusal)
		}
		return
	}
	left := &c.left
	switch {
	case from.Numbers != nil && col.taker != nil:
		takeNumbers(col.taker, v.Ints, from, left)
	case from.Numbers == nil && from.Same == nil && col.scanner != nil:
		c.weigh(col, from)
		col.scanner.scan(v, from, left)
		if col.clues != nil {
			c.sightScanned(col, from)
		}
	default:
		left.addAll(len(bad))
	}
	if col.Nullable && from.Same == nil && left.n > 0 {
		left.takeNulls(v.MakeNulls(), from.Cells)
	}
	for _, row := range left.rows[:left.n] {
		i := int(row)
		from.Field(&c.field, i)
		if col.random {
			c.expressions.drawFor(i)
		}
		if col.clues != nil {
			col.clues.shown = 0
		}
		if refusal := col.read(&c.value, &c.field); refusal != nil {
			refuse(bad, i, refusal)
			continue
		}
		v.Set(i, &c.value)
		if col.clues != nil && col.clues.shown != 0 && !c.field.Typed {
			c.sight(col, col.clues.shown, from, i)
		}
	}
	c.field.Text, c.value.Bytes = nil, nil // they may be in memory that is leased
}

// refuse keeps a row's first fault.
func refuse(bad []*BadValue, i int, refusal *BadValue) {
	if bad[i] == nil {
		bad[i] = refusal
	}
}

// CheckBatch is Check for the rows that are not bad yet.
func (c *Converter) CheckBatch(vectors []codec.Vector, bad []*BadValue) {
	if len(c.table.Checks) == 0 && c.expressions.required == nil || c.partial != nil {
		return
	}
	row := columns.Resize(&c.checked, len(vectors))
	for i := range bad {
		if bad[i] != nil {
			continue
		}
		for _, position := range c.checkedColumns {
			row[position] = vectors[position].Value(i)
		}
		bad[i] = c.Check(row)
	}
	clear(row)
}

func (c *Converter) findCheckedColumns() {
	for _, check := range c.table.Checks {
		c.checkedColumns = append(c.checkedColumns, check.Columns...)
	}
	if required := c.expressions.required; required != nil {
		c.checkedColumns = append(c.checkedColumns, required.Columns()...)
	}
	slices.Sort(c.checkedColumns)
	c.checkedColumns = slices.Compact(c.checkedColumns)
}

// Judges reports whether CheckBatch reads a column.
func (c *Converter) Judges(position int) bool { return slices.Contains(c.checkedColumns, position) }
