package encode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

func TestACorrectionReliesOnlyOnAnIndexThatIsKnownToHaveItsEntries(t *testing.T) {
	for name, c := range map[string]struct{ sound, writeOnly, relies bool }{
		"made by this release": {sound: true, relies: true},
		"being built":          {sound: true, writeOnly: true},
		"of an earlier one":    {},
	} {
		table, err := schema.New("db", "t", []schema.Column{{Name: "id", Type: int64Type}, {Name: "code", Type: int64Type}}, []string{"id"})
		require.NoError(t, err)
		table.Indexes = append(table.Indexes, schema.Index{ID: 2, Columns: []int{1}, Unique: true, Sound: c.sound, WriteOnly: c.writeOnly})
		unchanged := NewUnchanged(codec.New(table.WithShards(8)), 0, []int{0, 1})
		require.Equal(t, c.relies, len(unchanged.streams) > 0, name)
	}
}
