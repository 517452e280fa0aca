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
