package verify

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

func TestJoinedColumnsGiveTheEntriesOfINSERT(t *testing.T) {
	types := []schema.Type{
		{Kind: schema.Int, Bits: 64}, {Kind: schema.Int, Bits: 64, Unsigned: true}, {Kind: schema.Float, Bits: 64}, {Kind: schema.DateTime, Scale: 6},
		{Kind: schema.Text, Length: 60}, {Kind: schema.Text, Length: 60, Collation: "utf8mb4_0900_ai_ci"}, {Kind: schema.Binary, Length: 60},
	}
	names := []string{"a", "b", "c", "d", "e"}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func() []string {
			picked := slices.Clone(names)
			random.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
			return picked[:1+random.IntN(2)]
		}
		primary := some()
		if seed%5 == 0 {
			primary = nil
		}
		var defined []schema.Column
		for _, name := range names {
			defined = append(defined, schema.Column{Name: name, Type: types[random.IntN(len(types))], Nullable: !slices.Contains(primary, name)})
		}
		table, err := schema.New("test", "t", defined, primary)
		require.NoError(t, err)
		table, err = schema.Change{Clauses: []schema.Clause{
			{Op: schema.AddIndex, Name: "global", Columns: some(), Unique: true}, {Op: schema.AddIndex, Name: "local", Columns: some()},
		}}.Apply(table)
		require.NoError(t, err)

		c, want := codec.New(table.WithShards(4)), make([]insertedEntries, 3)
		var cutter columns.Cutter
		for cutter.Len() < 40 {
			row := make([]codec.Value, len(table.Columns))
			for i, column := range table.Columns {
				row[i] = randomValue(random, column)
			}
			key, value := c.AppendRow(nil, nil, row)
			if codec.ShardOf(key) != 1 {
				continue
			}
			cutter.Add(key[codec.PrefixLen:], value)
			for index := 1; index < len(want); index++ {
				want[index].add(c.AppendEntry(nil, nil, index, row, key))
			}
		}
		rows, tally := cutter.Cut(c.Layout(0)), newRowTally(c, 1, []int{1, 2})
		require.True(t, tally.spellColumns(rows))
		for index := 1; index < len(want); index++ {
			tally.addByColumn(index, rows)
			require.Equal(t, want[index].digest(tally.layouts[index]), tally.want[index], "seed %d", seed)
		}
	}
}

func randomValue(random *rand.Rand, column schema.Column) codec.Value {
	switch kind := column.Type.Kind; {
	case column.Nullable && random.IntN(4) == 0:
		return codec.Value{Null: true}
	case kind == schema.Float && random.IntN(4) == 0:
		return codec.Value{Int: math.MinInt64} // -0
	case kind == schema.Text || kind == schema.Binary:
		text := make([]byte, random.IntN(40))
		for i := range text {
			text[i] = "\x00\x01\x02aAz "[random.IntN(7)]
		}
		return codec.Value{Bytes: text}
	case kind == schema.RowID:
		return codec.Value{Origin: random.Uint64N(1000), Int: random.Int64N(1e9)}
	}
	return codec.Value{Int: random.Int64N(1e17)>>random.IntN(60) - 100}
}
