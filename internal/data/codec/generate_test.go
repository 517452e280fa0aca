package codec

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/data/schema"
)

func TestMain(m *testing.M) {
	// Flags on the command line are parsed later, and override these.
	_ = flag.Set("rapid.seed", "1")
	_ = flag.Set("rapid.checks", "3000")
	m.Run()
}

var exactTypes = []schema.Type{
	{Kind: schema.Int, Bits: 64},
	{Kind: schema.Int, Bits: 64, Unsigned: true},
	{Kind: schema.Decimal, Precision: 65, Scale: 2},
	{Kind: schema.Float, Bits: 64},
	{Kind: schema.DateTime, Scale: 6},
	{Kind: schema.Binary, Length: 20},
	{Kind: schema.RowID},
}

var allTypes = append(slices.Clone(exactTypes), collated("utf8mb4_0900_ai_ci"), collated("utf8mb4_bin"))

func collated(name string) schema.Type {
	return schema.Type{Kind: schema.Text, Length: 20, Collation: name}
}

func drawValue(t *rapid.T, typ schema.Type) Value {
	switch typ.Kind {
	case schema.Decimal:
		scaled := new(big.Int).Lsh(big.NewInt(rapid.Int64Range(-3, 3).Draw(t, "high")), rapid.UintRange(0, 214).Draw(t, "shift"))
		return BigDecimal(scaled.Add(scaled, big.NewInt(rapid.Int64().Draw(t, "low"))))
	case schema.Float:
		return FloatValue(rapid.OneOf(rapid.Float64(), rapid.SampledFrom([]float64{0, math.Copysign(0, -1)})).Draw(t, "float"))
	case schema.DateTime:
		return Value{Int: rapid.Int64Range(-1<<38, 1<<38).Draw(t, "seconds")*1e6 + rapid.Int64Range(0, 999999).Draw(t, "micros")}
	case schema.Binary:
		return Value{Bytes: rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 3, 4, 'a', 'b', 0x80, 0xFF}), 0, 20).Draw(t, "bytes")}
	case schema.Text:
		return Value{Bytes: []byte(rapid.StringOfN(rapid.RuneFrom([]rune("aAéß \t\x01\u0301世😀")), 0, 8, -1).Draw(t, "text"))}
	case schema.RowID:
		return RowID(rapid.Uint64().Draw(t, "origin"), rapid.Uint64().Draw(t, "sequence"))
	default:
		return Value{Int: rapid.Int64().Draw(t, "int")}
	}
}

func drawRow(t *rapid.T, table *schema.Table) []Value {
	row := make([]Value, len(table.Columns))
	for i, column := range table.Columns {
		if column.Nullable && rapid.IntRange(0, 4).Draw(t, "null") == 0 {
			row[i].Null = true
		} else {
			row[i] = drawValue(t, column.Type)
		}
	}
	return row
}

// drawTable makes a table with a random primary key, one unique index and one other.
func drawTable(t *rapid.T, types []schema.Type) *schema.Table {
	var columns []schema.Column
	var names []string
	for i, typ := range rapid.SliceOfN(rapid.SampledFrom(types), 1, 6).Draw(t, "types") {
		names = append(names, fmt.Sprint("c", i))
		columns = append(columns, schema.Column{Name: names[i], Type: typ, Nullable: true})
	}
	key := rapid.SliceOfNDistinct(rapid.SampledFrom(names), 1, min(3, len(names)), rapid.ID)
	table, err := schema.New("db", "t", columns, key.Draw(t, "primary key"))
	require.NoError(t, err)
	return alter(t, table,
		schema.Clause{Op: schema.AddIndex, Columns: key.Draw(t, "unique"), Unique: true},
		schema.Clause{Op: schema.AddIndex, Columns: key.Draw(t, "local")})
}

func alter(t require.TestingT, table *schema.Table, clauses ...schema.Clause) *schema.Table {
	final, err := schema.Change{Clauses: clauses}.Apply(table)
	require.NoError(t, err)
	return final
}

// compareValues is SQL's order, written without the codec.
func compareValues(typ schema.Type, a, b Value) int {
	switch {
	case a.Null && b.Null:
		return 0
	case a.Null:
		return -1
	case b.Null:
		return 1
	case typ.Kind == schema.Decimal:
		return a.Scaled().Cmp(b.Scaled())
	case typ.Kind == schema.Float:
		return cmp.Compare(a.Float(), b.Float())
	case typ.Unsigned || typ.Kind == schema.RowID:
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(uint64(a.Int), uint64(b.Int)))
	default:
		return cmp.Or(cmp.Compare(a.Int, b.Int), bytes.Compare(a.Bytes, b.Bytes))
	}
}

func spellRow(row []Value) string { return fmt.Sprint(row) }
