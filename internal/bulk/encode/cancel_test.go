package encode

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// endsAfter is a context that ends once it has been looked at so many times.
type endsAfter struct {
	context.Context
	looks int
}

func (c *endsAfter) Err() error {
	if c.looks--; c.looks < 0 {
		return context.Canceled
	}
	return nil
}

func TestAConditionStopsInsideABatch(t *testing.T) {
	definition, err := schema.New("db", "t", []schema.Column{{Name: "id", Type: int64Type}}, []string{"id"})
	require.NoError(t, err)
	table := codec.New(definition.WithShards(1))
	var rows columns.Cutter
	for id := range int64(100) {
		key, value := table.AppendRow(nil, nil, []codec.Value{{Int: id}})
		rows.Add(key[codec.PrefixLen:], value)
	}
	selection, err := NewSelection(&endsAfter{t.Context(), 5}, table, schema.Condition{Expression: "SHA2(id, 512) <> ''", TimeZone: "UTC"})
	require.NoError(t, err)
	err = selection.Each(rows.Cut(table.Layout(0)), func(*columns.Batch, int) error { return nil })
	require.Equal(t, context.Canceled, err, "a cancel must not pass for a fault of the row")
}
