package codec

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

func TestRowsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := drawTable(t, allTypes)
		c, row := New(table.WithShards(48)), drawRow(t, table)
		key, value := c.AppendRow(nil, nil, row)
		got := make([]Value, len(row))
		require.NoError(t, c.DecodeRow(got, key, value, nil))
		require.Equal(t, spellRow(row), spellRow(got))

		want := rapid.SliceOfN(rapid.Bool(), len(row), len(row)).Draw(t, "want")
		clear(got)
		require.NoError(t, c.DecodeRow(got, key, value, want))
		for i := range row {
			if !want[i] {
				row[i] = Value{}
			}
		}
		require.Equal(t, spellRow(row), spellRow(got))
	})
}

func TestRowsHaveTheSameBytesHoweverMuchRoomThereIs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := drawTable(t, allTypes)
		c, row := New(table.WithShards(48)), drawRow(t, table)
		var want []byte
		for i := range c.stored {
			want = c.stored[i].appendValue(want, c.stored[i].of(row))
		}
		for i := range row {
			row[i].Bytes = slices.Grow(row[i].Bytes, rapid.IntRange(0, 2*shortString).Draw(t, "spare"))
		}
		_, got := c.AppendRow(nil, make([]byte, 0, rapid.IntRange(0, 300).Draw(t, "room")), row)
		require.Equal(t, string(want), string(got))
	})
}

func TestKeysSortAsTheirValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := drawTable(t, exactTypes)
		a, b := drawRow(t, table), drawRow(t, table)
		var left, right []Value
		want := 0
		for _, position := range table.Indexes[1].Columns {
			if rapid.Bool().Draw(t, "tie") {
				b[position] = a[position]
			}
			left, right = append(left, a[position]), append(right, b[position])
			want = cmp.Or(want, compareValues(table.Columns[position].Type, a[position], b[position]))
		}
		c := New(table.WithShards(48))
		x, y := c.AppendValues(nil, 1, left), c.AppendValues(nil, 1, right)
		require.Equal(t, want, bytes.Compare(x, y))
		require.Equal(t, want == 0, bytes.HasPrefix(x, y), "no key may begin another")
	})
}

func TestDerivedEntriesEqualWrittenOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := drawTable(t, allTypes)
		for position, column := range table.Columns {
			if column.Type.Kind == schema.RowID && !slices.Contains(table.Indexes[0].Columns, position) {
				t.Skip("a hidden key is never NULL")
			}
		}
		c, rows := New(table.WithShards(48)), [][]Value{drawRow(t, table), drawRow(t, table), drawRow(t, table)}
		var cutter columns.Cutter
		var ofRows, shards [3]uint16
		for i, row := range rows {
			key, value := c.AppendRow(nil, nil, row)
			cutter.Add(key[PrefixLen:], value)
			ofRows[i] = uint16(ShardOf(key))
		}
		batch := cutter.Cut(c.Layout(0))
		for n := range 2 * len(rows) {
			index, i, row := 1+n%2, n/2, rows[n/2]
			deriver := c.NewDeriver(index)
			entries := deriver.Derive(batch)
			deriver.Place(shards[:], ofRows[:])
			key := columns.AppendEntry(AppendPrefix(nil, int(shards[i]), table.ID, table.Indexes[index].ID), entries.Key(), i)
			value, rowKey := columns.AppendEntry(nil, entries.Payload(), i), c.AppendRowKey(nil, row)
			wantKey, wantValue := c.AppendEntry(nil, nil, index, row, rowKey)
			require.Equal(t, wantKey, key)
			require.Equal(t, wantValue, value)
			owner, err := c.RowKeyOf(nil, index, key, value)
			require.NoError(t, err)
			require.Equal(t, rowKey, owner)

			decoded := make([]Value, len(row))
			require.NoError(t, c.DecodeEntry(decoded, index, key, value, nil))
			for position := range row {
				if c.Covers(index, position) {
					require.Equal(t, spellRow(row[position:][:1]), spellRow(decoded[position:][:1]))
				}
			}

			values, exclusive := []Value(nil), table.Indexes[index].Unique
			for _, position := range table.Indexes[index].Columns {
				values, exclusive = append(values, row[position]), exclusive && !row[position].Null
			}
			if exclusive {
				require.Equal(t, c.AppendKey(nil, index, values), key)
			} else {
				require.Equal(t, ShardOf(rowKey), ShardOf(key))
			}
		}
	})
}

func TestDamagedRecordsGiveErrorsNotPanics(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := drawTable(t, append(exactTypes, collated("utf8mb4_0900_ai_ci")))
		c := New(table.WithShards(48))
		key, value := c.AppendRow(nil, nil, drawRow(t, table))
		for _, b := range []*[]byte{&key, &value} {
			*b = append((*b)[:rapid.IntRange(0, len(*b)).Draw(t, "cut")], rapid.SliceOfN(rapid.Byte(), 0, 12).Draw(t, "junk")...)
		}
		_, ownerErr := c.RowKeyOf(nil, 2, key, value)
		for _, err := range []error{
			ownerErr,
			c.DecodeRow(make([]Value, len(table.Columns)), key, value, nil),
		} {
			require.True(t, err == nil || fault.Is(err, fault.Corrupt), "%v", err)
		}
	})
}

func TestOldRowsSurviveMigrations(t *testing.T) {
	small, big64 := schema.Type{Kind: schema.Int, Bits: 8, Unsigned: true}, schema.Type{Kind: schema.Int, Bits: 64}
	old, err := schema.New("db", "t", []schema.Column{{Name: "id", Type: small}, {Name: "gone", Type: small}, {Name: "n", Type: small}}, []string{"id"})
	require.NoError(t, err)
	key, value := New(old.WithShards(48)).AppendRow(nil, nil, []Value{{Int: 250}, {Int: 1}, {Int: 200}})

	final := alter(t, old,
		schema.Clause{Op: schema.ModifyColumn, Name: "id", Column: &schema.Column{Name: "id", Type: big64}},
		schema.Clause{Op: schema.DropColumn, Name: "gone"},
		schema.Clause{Op: schema.AddColumn, Column: &schema.Column{Name: "added", Type: big64, Backfill: Encode(big64, Value{Int: -7})}},
		schema.Clause{Op: schema.AddIndex, Columns: []string{"added"}})
	row := make([]Value, 4)
	require.NoError(t, New(final.WithShards(48)).DecodeRow(row, key, value, nil))
	require.Equal(t, []int64{250, 200, -7}, []int64{row[0].Int, row[2].Int, row[3].Int})
	require.Equal(t, key, New(final.WithShards(48)).AppendRowKey(nil, row))

	// A writer during the build knows nothing of the new column, yet its entry must be the build's.
	during, _ := schema.Change{}.Building(old, final)
	written, _ := New(during.WithShards(48)).AppendEntry(nil, nil, 1, []Value{{Int: 250}, {Int: 1}, {Int: 200}, {Null: true}}, key)
	built, _ := New(final.WithShards(48)).AppendEntry(nil, nil, 1, row, key)
	require.Equal(t, built, written)
}

func TestDecimalsHaveOneEncoding(t *testing.T) {
	typ := schema.Type{Kind: schema.Decimal, Precision: 65}
	rapid.Check(t, func(t *rapid.T) {
		n := big.NewInt(rapid.Int64().Draw(t, "n"))
		padded := Value{Int: int64(cmp.Or(n.Sign(), -1)), Bytes: n.FillBytes(make([]byte, 28))}
		require.Equal(t, Encode(typ, BigDecimal(n)), Encode(typ, padded))
	})
}

func TestCollations(t *testing.T) {
	for _, c := range []struct {
		collation, a, b string
		want            int
	}{
		{"", "a", "a ", -1},
		{"", "Z", "a", -1},
		{"utf8mb4_bin", "a", "a  ", 0},
		{"utf8mb4_bin", "a", "A", 1},
		{"utf8mb4_bin", "a b", "ab", -1},
		{"utf8mb4_general_ci", "René ", "RENE", 0},
		{"utf8mb4_general_ci", "straße", "strase", 0},
		{"utf8mb4_unicode_ci", "Straße  ", "STRASSE", 0},
		{"utf8mb4_unicode_ci", "a\u00a0b\u3000", "a b", 0},
		{"utf8mb4_0900_ai_ci", "한", "\u1112\u1161\u11ab", 0},
		{"utf8mb4_0900_ai_ci", "a", "a ", -1},
		{"utf8mb4_0900_ai_ci", "Zoé", "zoe", 0},
		{"utf8mb4_0900_ai_ci", "zoe\u0301", "zoé", 0},
		{"utf8mb4_0900_ai_ci", "Straße", "strasse", 0},
		{"utf8mb4_0900_ai_ci", "ﬁn", "FIN", 0},
		{"utf8mb4_0900_ai_ci", "a", "B", -1},
		{"utf8mb4_0900_ai_ci", "z", "я", -1},
		{"utf8mb4_0900_ai_ci", "и", "й", -1},
		{"utf8mb4_0900_ai_ci", "世", "界", -1},
		{"utf8mb4_0900_ai_ci", "😀", "😁", -1},
		{"utf8mb4_0900_ai_ci", "\U0001FAE0", "\U0001FAE1", -1},
	} {
		f := newField(collated(c.collation))
		got := bytes.Compare(f.appendKey(nil, &Value{Bytes: []byte(c.a)}), f.appendKey(nil, &Value{Bytes: []byte(c.b)}))
		require.Equal(t, c.want, got, "%+v", c)
	}
}

// The bytes are those of 0.4.0.
func TestOldColumnsKeepTheirWeights(t *testing.T) {
	for _, c := range []struct{ collation, text, key string }{
		{"utf8mb4_0900_ai_ci", "\u0f73", "8d002c8f8d002c9001"},
		{"utf8mb4_0900_ai_ci", "\U0001f16c", "727c01"},
		{"utf8mb4_unicode_ci", "\u0e33", "8d00138c8d00137c01"},
		{"utf8mb4_unicode_ci", "\u2150", "482f0001405401"},
	} {
		old, revised, v := newField(collated(c.collation)), newField(collated(c.collation).Revise()), &Value{Bytes: []byte(c.text)}
		require.Equal(t, c.key, hex.EncodeToString(old.appendKey(nil, v)))
		require.NotEqual(t, c.key, hex.EncodeToString(revised.appendKey(nil, v)))
	}
}

func TestDescribe(t *testing.T) {
	table, err := schema.New("db", "t", []schema.Column{
		{Name: "a", Type: schema.Type{Kind: schema.Decimal, Precision: 9, Scale: 2}},
		{Name: "b", Type: collated("utf8mb4_0900_ai_ci")},
		{Name: "c", Type: schema.Type{Kind: schema.Time, Scale: 6}},
	}, []string{"a", "b", "c"})
	require.NoError(t, err)
	c, row := New(table.WithShards(48)), []Value{{Int: -5}, {Bytes: []byte("Zoé 世")}, {Int: -3_600_500_000}}
	require.Equal(t, "-0.05-zoe 世--01:00:00.5", c.Describe(0, c.AppendRowKey(nil, row)))
	require.Equal(t, "-0.05-Zoé 世--01:00:00.5", c.DescribeRow(0, row))
}

func shipment(t testing.TB) (*Table, []Value) {
	integer, decimal := schema.Type{Kind: schema.Int, Bits: 64}, schema.Type{Kind: schema.Decimal, Precision: 12, Scale: 2}
	text := collated("")
	table, err := schema.New("db", "shipments", []schema.Column{
		{Name: "id", Type: integer}, {Name: "tracking", Type: text}, {Name: "invoice", Type: text}, {Name: "customer", Type: integer},
		{Name: "origin", Type: text}, {Name: "destination", Type: text}, {Name: "status", Type: text}, {Name: "weight", Type: decimal},
		{Name: "charge", Type: decimal}, {Name: "shipped", Type: schema.Type{Kind: schema.DateTime}}, {Name: "note", Type: text},
	}, []string{"id"})
	require.NoError(t, err)
	table = alter(t, table,
		schema.Clause{Op: schema.AddIndex, Columns: []string{"tracking"}, Unique: true},
		schema.Clause{Op: schema.AddIndex, Columns: []string{"customer", "shipped"}})
	return New(table.WithShards(48)), []Value{
		{Int: 10_000_000_042}, {Bytes: []byte("1ZA00B0000000000000042")}, {Bytes: []byte("INV-100000000000042")}, {Int: 1_500_042},
		{Bytes: []byte("NOOSL")}, {Bytes: []byte("SGSIN")}, {Bytes: []byte("DELIVERED")}, {Int: 3200},
		{Int: 2400}, {Int: 1_770_000_000e6}, {Null: true},
	}
}

// Stored data depends on these bytes and on the shard hash. A change needs a new format version.
func TestFormatIsStable(t *testing.T) {
	c, row := shipment(t)
	key, value := c.AppendRow(nil, nil, row)
	require.Equal(t, "001b0000000000000001e402540be42a", hex.EncodeToString(key))
	require.Equal(t, "\x361ZA00B0000000000000042\x33INV-100000000000042\xe2\x16\xe3\x8a\x25NOOSL\x25SGSIN\x29DELIVERED"+
		"\xe1\x0c\x80\xe1\x09\x60\xe3\xd3\x00\x1d\x00\x00", string(value))
}

func BenchmarkShipment(b *testing.B) {
	c, row := shipment(b)
	rowKey, rowValue := c.AppendRow(nil, nil, row)
	key, value := make([]byte, 0, 256), make([]byte, 0, 256)
	decoded := make([]Value, len(row))
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"row", func() { c.AppendRow(key, value, row) }},
		{"unique entry", func() { c.AppendEntry(key, value, 1, row, rowKey) }},
		{"decode", func() { _ = c.DecodeRow(decoded, rowKey, rowValue, nil) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				step.run()
			}
		})
	}
}
