package convert

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	engine "github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
)

// Copier makes a Converter's rows from another table's values, as INSERT ... SELECT does. It belongs to one goroutine.
type Copier struct {
	*Converter
	copied map[*column]*copiedColumn
	spare  codec.Vector
}

type copiedColumn struct {
	*column
	Assigner
	from schema.Type
	// assignable gives the value, as a row of one, the form in which INSERT takes it.
	assignable sql.Expression
	// altered is set by AsAlter.
	altered bool
}

// NewCopier returns one for values of the given types, which stand in for the Converter's fields.
func NewCopier(converter *Converter, from []schema.Type) *Copier {
	c, e := &Copier{Converter: converter, copied: map[*column]*copiedColumn{}}, converter.expressions
	for _, col := range c.all {
		if col.field != NoField {
			assignable := sqlexpr.Assignable(e.session, sqltype.Field(0, schema.Column{Type: from[col.field]}), sqltype.ToEngine(col.Type))
			c.copied[col] = &copiedColumn{
				column: col, Assigner: NewAssigner(col.Type, e.zone), from: from[col.field], assignable: assignable,
			}
		}
	}
	return c
}

// AsAlter has it convert as MySQL's ALTER TABLE does, which differs for a few pairs of types.
func (c *Copier) AsAlter() {
	for _, col := range c.copied {
		col.altered, col.alterNullCode = true, mysql.ERWarnDataTruncated
		if col.Type.Widens(col.from) {
			col.alterNullCode = mysql.ERInvalidUseOfNull
		}
	}
}

// Batch is Converter.Batch, for values that read puts in a vector, given their field's number.
func (c *Copier) Batch(vectors []codec.Vector, read func(field int, v *codec.Vector), bad []*BadValue) bool {
	defer c.spare.Reset(0)
	return c.fill(vectors, func(to *column, v *codec.Vector, bad []*BadValue) {
		switch col := c.copied[to]; {
		case col == nil:
			c.loadField(to, v, bad)
			return
		case col.Type.Widens(col.from):
			read(col.field, v)
		default:
			read(col.field, &c.spare)
			c.assignAll(col, v, &c.spare, bad)
		}
		to.checkNulls(v, bad)
	}, bad)
}

func (c *Copier) assignAll(col *copiedColumn, to, from *codec.Vector, bad []*BadValue) {
	to.Reset(len(bad))
	for i := range bad {
		value := from.Value(i)
		if !value.Null && !col.keeps(&value) {
			var err error
			if value, err = col.convert(c.expressions.session, value); err != nil {
				refuse(bad, i, &BadValue{col.Name, err.Error(), col.copyCode(err)})
				continue
			}
		}
		to.Set(i, &value)
	}
}

// keeps spares the commonest changes of type the engine's detour, for the values that they leave as they are.
func (c *copiedColumn) keeps(v *codec.Value) bool {
	switch to := c.Type; {
	case to.Kind != c.from.Kind:
		return false
	case to.Kind == schema.Int:
		return v.Int >= 0 && uint64(v.Int) <= to.Largest()
	case to.Kind == schema.Text:
		return (!to.Fixed || c.from.Fixed) && int64(len(v.Bytes)) <= to.Length && spells(&to, v.Bytes)
	case to.Kind == schema.Decimal:
		return len(v.Bytes) == 0 && c.rescales(&v.Int)
	}
	return false
}

// rescales gives a DECIMAL the column's scale, unless that would round it or it might not fit.
func (c *copiedColumn) rescales(number *int64) bool {
	more, fewer := max(c.Type.Scale-c.from.Scale, 0), max(c.from.Scale-c.Type.Scale, 0)
	room := min(c.Type.Precision, int64Digits) - more
	if room < 0 || fewer > int64Digits {
		return false
	}
	unit, limit := int64(powersOfTen[fewer]), int64(powersOfTen[room])
	kept := *number / unit
	if kept*unit != *number || kept <= -limit || kept >= limit {
		return false
	}
	*number = kept * int64(powersOfTen[more])
	return true
}

func (c *copiedColumn) convert(ctx *sql.Context, stored codec.Value) (codec.Value, error) {
	value, err := sqltype.Load(c.from, stored, c.zone)
	if err == nil && c.altered {
		err = c.checkAltered(value)
	}
	if err != nil {
		return codec.Value{}, err
	}
	prints := c.altered && (c.Type.Kind == schema.Text || c.Type.Kind == schema.Binary)
	if number, is := value.(float32); prints && c.from.Places > 0 {
		return c.evaluate(ctx, sqlexpr.Assignable(ctx, sqltype.Field(0, schema.Column{Type: c.from}), engine.LongText), sql.Row{value})
	} else if is && prints {
		return c.printFloat(ctx, number)
	}
	converted, err := c.evaluate(ctx, c.assignable, sql.Row{value})
	return converted, sqltype.Judge(ctx, err)
}

// checkAltered refuses the values of which an INSERT would keep only a part, or that it would read otherwise.
func (c *copiedColumn) checkAltered(value any) error {
	mayHaveFraction := c.from.Kind == schema.Decimal || c.from.Kind == schema.Float
	if c.Type.Kind == schema.Year && c.from.Kind.HasDate() {
		return fmt.Errorf("a %s is more than a YEAR can hold", c.from)
	}
	if c.Type.Bit && (c.from.Kind == schema.Text || c.from.Kind == schema.Binary || c.from.Kind == schema.Float) {
		// MySQL's ALTER reads a numeral and rounds, where its INSERT takes the bytes and drops the fraction.
		return fault.NotSupported("changing a %s to a BIT (change it to an integer first)", c.from)
	}
	if c.Type.Kind != schema.Enum || !mayHaveFraction {
		return nil
	}
	if number, err := strconv.ParseFloat(fmt.Sprint(value), 64); err != nil || number != math.Trunc(number) {
		return fmt.Errorf("%v is not one of the labels", value)
	}
	return nil
}

// printFloat stores a FLOAT as a SELECT shows it. An INSERT would give it all the digits of a DOUBLE.
func (c *copiedColumn) printFloat(ctx *sql.Context, number float32) (codec.Value, error) {
	printed, err := sqlexpr.Printable(engine.Float32).SQL(ctx, nil, number)
	if err != nil {
		return codec.Value{}, err
	}
	return c.evaluate(ctx, expression.NewLiteral(printed.ToString(), engine.LongText), nil)
}

// checkNulls also leaves Null the ids that are to be generated.
func (c *column) checkNulls(v *codec.Vector, bad []*BadValue) {
	for i := 0; c.zeroIsNull && i < len(bad); i++ {
		if v.Ints[i] == 0 {
			v.MakeNulls()[i] = true
		}
	}
	if c.Nullable || c.AutoIncrement {
		return
	}
	for i, null := range v.Nulls {
		if null {
			refuse(bad, i, c.read(new(codec.Value), &format.Field{Null: true}))
		}
	}
}
