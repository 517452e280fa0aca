package encode

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/segments"
)

type segmentSizes struct{ bytes int }

func (s *segmentSizes) Add(_ int, segment *segments.Segment) error {
	s.bytes += len(segment.Data)
	return nil
}

func TestAFewRowsThatComeFirstChangeNoEntrysSize(t *testing.T) {
	definition, err := schema.New("db", "t", []schema.Column{
		{Name: "id", Type: schema.Type{Kind: schema.Int, Bits: 64}}, {Name: "code", Type: schema.Type{Kind: schema.Text, Length: 30}},
	}, []string{"id"})
	require.NoError(t, err)
	definition, err = schema.Change{Clauses: []schema.Clause{{Op: schema.AddIndex, Columns: []string{"code"}, Unique: true}}}.Apply(definition)
	require.NoError(t, err)
	table := codec.New(definition.WithShards(1))
	sizeOf := func(batches ...int) int {
		p, out, id := NewPartitioner(table, []int{1}), new(segmentSizes), int64(0)
		p.Memory = 1 << 20
		for _, n := range batches {
			var rows columns.Cutter
			for range n {
				id++
				key, value := table.AppendRow(nil, nil, []codec.Value{{Int: id}, {Bytes: fmt.Appendf(nil, "INVOICE-%012d", id*7919)}})
				rows.Add(key[codec.PrefixLen:], value)
			}
			require.NoError(t, p.Add(rows.Cut(table.Layout(0)), 0, out))
		}
		require.NoError(t, p.Flush(out))
		return out.bytes
	}
	whole := sizeOf(400, 400)
	require.Equal(t, whole, sizeOf(3, 397, 400))
	require.Equal(t, whole, sizeOf(2, 3, 60, 335, 400))
	require.Positive(t, sizeOf(3), "a task may have no more")
}
