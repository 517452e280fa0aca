package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

func TestUUIDsDoNotFollowFromAJobsTimeAndTable(t *testing.T) {
	text := schema.Type{Kind: schema.Text, Length: 36}
	table, err := schema.New("db", "t", []schema.Column{
		{Name: "note", Type: text, Nullable: true}, {Name: "token", Type: text, Default: "(UUID())"},
	}, []string{"token"})
	require.NoError(t, err)
	newRecipe := func() Recipe {
		r, err := NewRecipe(Spec{Columns: []string{"note"}}, table, time.Unix(1e9, 0))
		require.NoError(t, err)
		return r
	}
	firstUUID := func(r Recipe) string {
		c, err := r.Converter()
		require.NoError(t, err)
		c.Begin(1, "")
		row := make([]codec.Value, len(table.Columns))
		require.Nil(t, c.Row(row, make([]format.Field, 1)))
		return string(row[1].Bytes)
	}
	recipe := newRecipe()
	require.NotEqual(t, firstUUID(recipe), firstUUID(newRecipe()))

	stored, err := wire.Marshal(recipe)
	require.NoError(t, err)
	var retried Recipe
	require.NoError(t, wire.Unmarshal(stored, &retried))
	require.Equal(t, firstUUID(recipe), firstUUID(retried))
}
