package segments

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

func TestAWriterThatSawFewKeysDoesNotMakeAllSortAsText(t *testing.T) {
	layout := columns.Layout{Key: []columns.Field{columns.Terminated}}
	var want []string
	write := func(n int) Part {
		var cutter columns.Cutter
		for range n {
			key := fmt.Sprintf("%s-%012d\x01", []string{"AB", "CD"}[len(want)%2], len(want)*7_654_321%1_000_000_007)
			cutter.Add([]byte(key), nil)
			want = append(want, key)
		}
		w := NewWriter(layout, 1)
		w.Add(cutter.Cut(layout), make([]uint16, n))
		return w.Seal().Part(0)
	}
	parts := []Part{write(500), write(3), write(500), write(1)}
	keysAreIntegers := func(parts []Part) bool {
		p, err := newPile(layout, parts, true, func() error { return nil })
		require.NoError(t, err)
		return len(p.columns[0].shape) > 0
	}
	require.False(t, keysAreIntegers(parts))
	reshaped, _, err := inOneShape(t.Context(), layout, parts)
	require.NoError(t, err)
	require.True(t, keysAreIntegers(reshaped))

	var got []string
	require.NoError(t, Sort(t.Context(), layout, parts, func() {}, func(b *columns.Batch, _ []int) error {
		for i := range b.Len {
			got = append(got, string(columns.AppendEntry(nil, b.Key(), i)))
		}
		return nil
	}))
	require.Equal(t, slices.Sorted(slices.Values(want)), got)
}
