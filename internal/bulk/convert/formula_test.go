package convert

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/kernel"
	"bulkhead/internal/data/schema"
	"bulkhead/test/randexpr"
)

var formulas = flag.Uint64("formulas", 3000, "how many seeded expressions to compare with the engine")

func TestShortcutsGiveWhatTheEngineGives(t *testing.T) {
	integer, unsigned := schema.Type{Kind: schema.Int, Bits: 32}, schema.Type{Kind: schema.Int, Bits: 64, Unsigned: true}
	double, decimal := schema.Type{Kind: schema.Float, Bits: 64}, schema.Type{Kind: schema.Decimal, Precision: 12, Scale: 3}
	dates := []schema.Type{{Kind: schema.Date}, {Kind: schema.DateTime, Scale: 3}, {Kind: schema.DateTime}, {Kind: schema.Timestamp}}
	collated := schema.Type{Kind: schema.Text, Length: 20, Collation: "utf8mb4_0900_ai_ci", Revised: true}
	types := []schema.Type{integer, unsigned, decimal, double, collated, dates[0], dates[1]}
	targets := []schema.Type{
		integer, unsigned, double, decimal, {Kind: schema.Float, Bits: 32}, {Kind: schema.Decimal, Precision: 5, Scale: 2, Unsigned: true},
		{Kind: schema.Decimal, Precision: 40, Scale: 12}, {Kind: schema.Text, Length: 4, Fixed: true}, {Kind: schema.Text, Length: 40},
	}
	quoted, byKernel := strings.NewReplacer("@n", "`@n`", "@s", "`@s`"), uint64(0)
	for seed := range *formulas {
		random := randexpr.New(seed)
		var columns []schema.Column
		for i, typ := range types {
			columns = append(columns, schema.Column{Name: randexpr.Names[2+i], Type: typ, Nullable: true})
		}
		kind := []string{randexpr.Number, randexpr.Number, randexpr.Text, randexpr.Condition, randexpr.Date}[seed%5]
		to := targets[random.IntN(len(targets))]
		if kind == randexpr.Date {
			to = append(dates, to)[random.IntN(len(dates)+1)]
		}
		table, err := schema.New("db", "t", append(columns, schema.Column{Name: "x", Type: to, Nullable: true}), nil)
		require.NoError(t, err)
		e := Expression{Text: quoted.Replace(random.Expression(kind, 3))}
		transform := &Transform{Set: []Assignment{{"x", e}}}
		if kind == randexpr.Condition {
			transform.Where = &e
		}
		c, err := New(table, nil, Settings{Transform: transform, Inputs: []Input{{"@n", 0, TextInput, nil}, {"@s", 1, TextInput, nil}}})
		if err != nil { // a constant that the column does not take
			continue
		}
		const rows = 40
		values := fillRandomly(t, c.transformer, random, rows)
		for _, f := range append(c.transformer.filter, c.transformer.steps[0].formula) {
			for row := range rows {
				var got codec.Value
				gotErr := f.evaluate(&got, row)
				for _, position := range f.reads {
					f.stored[position] = f.vectors[position].Value(row)
				}
				gotText := outcome(f, got, gotErr)
				want, wantErr := f.byEngine()
				if !assert.Equal(t, outcome(f, want, wantErr), gotText, "seed %d: %s into %s, of %q", seed, e.Text, to, values[row]) {
					break
				}
				byKernel += oneIf(f.kernel != nil && f.kernel.Eval(row) == kernel.Known)
			}
		}
	}
	require.Greater(t, byKernel, 10**formulas, "the kernels must answer a good part of the rows")
}

func outcome(f *formula, v codec.Value, err error) string {
	switch {
	case err != nil:
		return err.Error()
	case f.assigner == nil:
		return fmt.Sprint(!v.Null && v.Int != 0)
	case v.Null:
		return "NULL"
	}
	return fmt.Sprintf("%d %q", v.Int, v.Bytes)
}

func fillRandomly(t *testing.T, tr *transformer, random randexpr.Source, rows int) (values [][]string) {
	for range rows {
		values = append(values, random.Row())
	}
	for i, name := range randexpr.Names {
		position, ok := tr.wide.Column(name)
		if !ok {
			position, _ = tr.wide.Column(InputPrefix + name)
		}
		v := new(codec.Vector)
		v.Reset(rows)
		for row := range rows {
			value := codec.Value{Null: values[row][i] == randexpr.Null}
			if !value.Null {
				require.NoError(t, Parser(tr.wide.Columns[position].Type, tr.zone)(&value, &format.Field{Text: []byte(values[row][i]), Typed: true}))
			}
			v.Set(row, &value)
		}
		tr.vectors[position] = v
	}
	return values
}
