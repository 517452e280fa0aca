package codec

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

func TestAColumnInKeysIsEachCellInAKey(t *testing.T) {
	definition, err := schema.New("test", "t", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Binary, Length: 10}},
		{Name: "v", Type: schema.Type{Kind: schema.Binary, Length: 300}, Nullable: true},
	}, []string{"id"})
	require.NoError(t, err)
	table := New(definition.WithShards(1))
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		var stored, made columns.Scratch
		stored.Reset()
		n, longest := 1+r.IntN(40), []int{3, 70, 193, 300}[r.IntN(4)]
		oneInLow := []int{80, n * longest}[r.IntN(2)]
		for range n {
			value := Value{Null: r.IntN(5) == 0, Bytes: make([]byte, r.IntN(longest))}
			for i := range value.Bytes {
				value.Bytes[i] = byte(firstPlain + r.IntN(256-firstPlain))
				if r.IntN(oneInLow) == 0 {
					value.Bytes[i] = byte(r.IntN(firstPlain))
				}
			}
			stored.Add(table.fields[1].appendValue(stored.Text, &value))
		}
		from := stored.Column(columns.Counted)
		keys := table.InKeys(&made, 1, &from, columns.Terminated, n)
		require.Len(t, keys.Cells, n)
		stored = columns.Scratch{}
		stored.Reset()
		table.AddAsInserted(&stored, 1, &from)
		inserted := stored.Column(columns.Terminated)
		for i := range n {
			require.Equal(t, table.AppendInKey(nil, 1, from.AppendField(nil, i)), keys.AppendField(nil, i))
			require.Equal(t, keys.AppendField(nil, i), inserted.AppendField(nil, i))
		}
	}
}
