package encode

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

func TestShortcutsHideNoRowThatBreaksACheck(t *testing.T) {
	number := schema.Type{Kind: schema.Int, Bits: 64}
	old, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: number}, {Name: "n", Type: number, Nullable: true},
		{Name: "s", Type: schema.Type{Kind: schema.Text, Length: 9, Collation: "utf8mb4_0900_ai_ci"}, Nullable: true},
	}, []string{"id"})
	require.NoError(t, err)
	numbers := []codec.Value{{Null: true}, {Int: -1}, {}, {Int: 1}, {Int: 7}, {Int: math.MaxInt64}}
	texts := []codec.Value{{Null: true}, {}, {Bytes: []byte("a")}, {Bytes: []byte("Á")}, {Bytes: []byte("0")}, {Bytes: []byte("2")}}
	for _, check := range []string{
		"n > 0", "n", "n / 10", "n * 1e-1", "s", "n * 2 >= 0 AND s <> ''", "n BETWEEN 0 AND 5 OR s = 'a'", "s IN ('a', '2')", "s NOT IN ('a', NULL)",
		"n IS NOT NULL OR s IS NULL", "NOT (n = 1)", "7 / n > 1", "CHAR_LENGTH(s) = 1", "COALESCE(n, 0) <> 0", "s LIKE 'a%'", "s > n",
	} {
		change := schema.Change{Clauses: []schema.Clause{{Op: schema.AddCheck, Text: check}}}
		final, err := change.Apply(old.WithShards(1))
		require.NoError(t, err)
		during, _ := change.Building(old.WithShards(1), final)
		table, constraint := codec.New(during.AsConstrained()), during.Unproven.Constraints[0]
		breach, err := NewBreach(t.Context(), table, constraint)
		require.NoError(t, err)
		for _, n := range numbers {
			for _, s := range texts {
				key, value := table.AppendRow(nil, nil, []codec.Value{{Int: 1}, n, s})
				var rows columns.Cutter
				rows.Add(key[codec.PrefixLen:], value)
				found := breach.Find(rows.Cut(table.Layout(0)), func(*columns.Batch) error { return errors.New("broken") })
				breaks, failure := breach.Has(key, value)
				require.Equal(t, breaks || failure != nil, found != nil, "%s with %v and %q", check, n, s.Bytes)
			}
		}
	}
}

func TestEveryNullInANotNullColumnIsCounted(t *testing.T) {
	for _, kind := range []schema.Type{
		{Kind: schema.Int, Bits: 64}, {Kind: schema.DateTime}, {Kind: schema.Float, Bits: 64}, {Kind: schema.Text, Length: 9},
	} {
		strict, err := schema.New("db", "t", []schema.Column{
			{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}}, {Name: "v", Type: kind},
		}, []string{"id"})
		require.NoError(t, err)
		table := codec.New(strict.Unconstrained().WithShards(1))
		breach, err := NewStrictBreach(t.Context(), table, strict.Constraints()[0])
		require.NoError(t, err)
		// A row that is older than the column reads as NULL here.
		for rows, nulls := range map[string]int{"v": 0, "0v0": 0, "n": 1, "vvn": 1, "0nvn": 2, "oo": 2, "vov": 1, "von": 2} {
			var cutter columns.Cutter
			for i, row := range rows {
				v := map[rune]codec.Value{'v': {Int: 1e6, Bytes: []byte("text")}, 'n': {Null: true}}[row]
				key, value := table.AppendRow(nil, nil, []codec.Value{{Int: int64(i)}, v})
				if row == 'o' {
					value = nil
				}
				cutter.Add(key[codec.PrefixLen:], value)
			}
			batch := cutter.Cut(table.Layout(0))
			broken, err := breach.Count(batch)
			require.NoError(t, err)
			require.Equal(t, []int{nulls, len(rows)}, []int{broken, batch.Len}, "%v: %s", kind.Kind, rows)
		}
	}
}
