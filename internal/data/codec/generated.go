package codec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Formula sets v to a generated column's value in one row of some vectors. Its bytes are valid until the next call.
type Formula func(v *Value, row int) error

// Compiler returns the Formula of one of t's columns. The vectors are indexed like those, and are set later.
type Compiler func(t *schema.Table, position int, vectors []*Vector) (Formula, error)

var compile Compiler

// RegisterCompiler is for package convert to call as it is loaded. This one cannot import it, since SQL's
// expressions are built on stored values.
func RegisterCompiler(c Compiler) { compile = c }

// GenerateError says that a row has no value for a generated column.
type GenerateError struct {
	Column schema.Column
	// Pending is set if the column's migration may yet fail, so that it must not decide the fate of a write.
	Pending bool
	Cause   error
}

// ErrNull is the Cause if the expression of a NOT NULL column gives NULL.
var ErrNull = errors.New("it is NULL, and the column is NOT NULL")

// ErrRowGrowsTooLong stops the making of a row's values, of which each may be long.
var ErrRowGrowsTooLong = fault.New(fault.BadInput, "the row grows past the limit of %s", humanize.IBytes(MaxRowSize)).WithCode(1118)

func (e *GenerateError) Error() string {
	if e.Column.IsKeyExpression() {
		return fmt.Sprintf("the indexed expression %s fails: %v", e.Column.Name, e.Cause)
	}
	return fmt.Sprintf("the expression of generated column '%s' fails: %v", e.Column.Name, e.Cause)
}

// Generator works out a table's generated columns. It belongs to one goroutine.
type Generator struct {
	table *Table
	// These are by position. Formulas are compiled at their first use, and read the vectors that inputs points at.
	formulas []Formula
	inputs   []*Vector
	own      []Vector
	value    Value
	// lengths has the bytes that have been made for each row of the batch.
	lengths []int
	// Scratch space.
	made, stored []byte
}

// NewGenerator returns nil for a table with no generated columns.
func (c *Table) NewGenerator() *Generator {
	if len(c.generated) == 0 {
		return nil
	}
	n := len(c.fields)
	return &Generator{table: c, formulas: make([]Formula, n), inputs: make([]*Vector, n), own: make([]Vector, n)}
}

// begin comes before the values of a batch of rows.
func (g *Generator) begin(rows int) { clear(columns.Resize(&g.lengths, rows)) }

// evaluate leaves a column's value in g.value, which is NULL after a failure.
func (g *Generator) evaluate(position, row int) *GenerateError {
	t := g.table.Schema
	var err error
	if g.formulas[position] == nil {
		g.formulas[position], err = compile(t, position, g.inputs)
	}
	if err == nil {
		err = g.formulas[position](&g.value, row)
	}
	if err == nil && g.value.Null && !t.Columns[position].Nullable {
		err = ErrNull
	}
	if err != nil {
		g.value = Value{Null: true}
		return &GenerateError{t.Columns[position], t.Pending(position), err}
	}
	if g.lengths[row] += len(g.value.Bytes); g.lengths[row] > MaxRowSize {
		g.value = Value{Null: true}
		return &GenerateError{Column: t.Columns[position], Cause: ErrRowGrowsTooLong}
	}
	return nil
}

// generatedBytes bounds what is made of a batch of several rows. A short column can give a value of many megabytes.
const generatedBytes = 1 << 20

// FillVectors sets the generated columns of those of n rows that are wanted, and tells of each that fails.
// It reports false if their values are too long to hold together, and the rows must be given one at a time.
func (g *Generator) FillVectors(vectors []Vector, n int, wanted func(row int) bool, failed func(row int, _ *GenerateError)) bool {
	for position := range vectors {
		g.inputs[position] = &vectors[position]
		if fixed := g.table.fields[position].fixed; fixed != nil {
			g.inputs[position] = &g.own[position]
			g.own[position].Reset(n)
			g.own[position].Fill(fixed)
		}
	}
	g.begin(n)
	size := 0
	for _, position := range g.table.generated {
		vectors[position].Reset(n)
		for row := range n {
			if !wanted(row) {
				continue
			}
			if failure := g.evaluate(position, row); failure != nil {
				failed(row, failure)
			}
			size += len(g.value.Bytes)
			if size > generatedBytes && n > 1 {
				return false
			}
			vectors[position].Set(row, &g.value)
		}
	}
	return true
}

// Generate sets all generated columns of a row.
func (c *Table) Generate(row []Value) *GenerateError {
	if len(c.generated) == 0 {
		return nil
	}
	g := c.takeGenerator()
	defer c.generators.Put(g)
	for _, position := range c.generated {
		if failure := g.generate(position, row); failure != nil {
			return failure
		}
	}
	return nil
}

// takeGenerator returns one for a single row.
func (c *Table) takeGenerator() *Generator {
	g, _ := c.generators.Get().(*Generator)
	if g == nil {
		g = c.NewGenerator()
	}
	g.begin(1)
	return g
}

func (g *Generator) generate(position int, row []Value) *GenerateError {
	for _, source := range g.table.fields[position].reads {
		g.inputs[source] = &g.own[source]
		g.own[source].Reset(1)
		g.own[source].Set(0, g.table.fields[source].of(row))
	}
	failure := g.evaluate(position, 0)
	row[position] = g.value
	row[position].Bytes = bytes.Clone(g.value.Bytes)
	return failure
}

// decodeOlder is DecodeRow for a row that holds only the first of the stored columns, and lacks a generated one.
// A pending column that fails is NULL: its migration will find the row, unless a writer mends it first.
func (c *Table) decodeOlder(row []Value, key, value []byte, want []bool, held int) error {
	needed, lacked := c.withSources(want), make([]bool, len(c.fields))
	if want == nil {
		needed = slices.Repeat([]bool{true}, len(c.fields))
	}
	absent := c.stored[held:]
	for i := range absent {
		if position := absent[i].position; absent[i].generated {
			lacked[position], needed[position] = needed[position], false
		}
	}
	all := make([]Value, len(c.fields))
	if err := c.DecodeRow(all, key, value, needed); err != nil {
		return err
	}
	g := c.takeGenerator()
	defer c.generators.Put(g)
	for _, position := range c.generated {
		if !lacked[position] {
			continue
		}
		if failure := g.generate(position, all); failure != nil && !failure.Pending {
			return fault.AboutStored(fault.New(fault.BadInput, "in a stored row %w", failure))
		}
	}
	for i := range absent {
		if position := absent[i].position; want == nil || want[position] {
			row[position] = all[position]
		}
	}
	return nil
}

// withSources also marks the columns that the wanted generated ones read.
func (c *Table) withSources(want []bool) []bool {
	if want == nil || len(c.generated) == 0 {
		return want
	}
	want = slices.Clone(want)
	for _, position := range slices.Backward(c.generated) {
		for _, source := range c.fields[position].reads {
			want[source] = want[source] || want[position]
		}
	}
	return want
}

// read makes a batch of rows the input of a column's formula.
func (g *Generator) read(rows *columns.Batch, f *field) {
	for _, source := range f.reads {
		g.inputs[source] = &g.own[source]
		g.table.ReadVector(&g.own[source], rows, source)
	}
}

// Check works out the generated columns of some rows again, and calls wrong for each row that stores another value.
// The rows must not lack any of those columns or of their sources. Failure is nil if the expression has a value.
func (g *Generator) Check(rows *columns.Batch, wrong func(row, position int, failure *GenerateError) error) error {
	g.begin(rows.Len)
	for _, position := range g.table.generated {
		f := &g.table.fields[position]
		g.read(rows, f)
		g.table.ReadVector(&g.own[position], rows, position)
		for row := range rows.Len {
			failure, stored := g.evaluate(position, row), g.own[position].Value(row)
			g.made, g.stored = f.appendValue(g.made[:0], &g.value), f.appendValue(g.stored[:0], &stored)
			if failure == nil && bytes.Equal(g.made, g.stored) {
				continue
			}
			if err := wrong(row, position, failure); err != nil {
				return err
			}
		}
	}
	return nil
}

// Code is MySQL's.
func (e *GenerateError) Code() int {
	if errors.Is(e.Cause, ErrNull) {
		return 1048
	}
	return fault.From(e.Cause).Code
}
