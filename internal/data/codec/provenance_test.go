package codec

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/schema"
)

func blobTable(t *testing.T) *schema.Table {
	table, err := schema.New("d", "t", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}}, {Name: "body", Type: schema.Type{Kind: schema.Binary, Large: true}},
	}, []string{"id"})
	require.NoError(t, err)
	table.ID = 4
	return table.WithShards(1)
}

func TestAnOldRowReadsItsTablesOrigin(t *testing.T) {
	old := blobTable(t)
	key, value := New(old).AppendRow(nil, nil, []Value{{Int: 1}, {Null: true}})
	row := make([]Value, 5)
	require.NoError(t, New(old.WithProvenance()).DecodeRow(row, key, value, nil))
	assert.Equal(t, []Value{{Int: 1}, {Null: true}, {Int: 4}, {}, {Null: true}}, row)
}

func TestTheLargestRowStillFitsWithItsProvenance(t *testing.T) {
	old := blobTable(t)
	row := []Value{{Int: 1}, {Bytes: make([]byte, MaxRowSize-PrefixLen-5)}, {Int: 1 << 62}, {Int: 1 << 40}, {Bytes: []byte("first")}}
	for _, table := range []*Table{New(old), New(old.WithProvenance())} {
		key, value := table.AppendRow(nil, nil, row)
		assert.NoError(t, table.CheckSize(key, value))
		assert.ErrorContains(t, table.CheckSize(append(key, 0), value), "past the limit")
	}
}
