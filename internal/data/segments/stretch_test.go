package segments

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

// fleetParts are small parts of three writers that take turns. Their keys fill their bits, so that rounding cannot steady their frames.
func fleetParts(segments int) (layout columns.Layout, parts []Part, entries []string) {
	const partitions, least, bits = 20, 1_000_000, 20
	layout = columns.Layout{Key: []columns.Field{columns.Number}, Payload: []columns.Field{columns.Rest}}
	writers := []*Writer{NewWriter(layout, partitions), NewWriter(layout, partitions), NewWriter(layout, partitions)}
	r := rand.New(rand.NewPCG(1, 2))
	for segment := range segments {
		var text columns.Scratch
		text.Reset()
		keys, to := make([]int64, columns.BatchLen), make([]uint16, columns.BatchLen)
		for i := range keys {
			keys[i], to[i] = least+r.Int64N(1<<bits), uint16(r.IntN(partitions))
			note := fmt.Sprintf("%c%s%c", 'g'+r.IntN(20), strings.Repeat("x", 130+i%8), 'g'+r.IntN(20))
			if text.Add(append(text.Text, note...)); to[i] == 0 {
				entries = append(entries, fmt.Sprint(keys[i], note))
			}
		}
		w := writers[segment%len(writers)]
		w.Add(&columns.Batch{Len: len(keys), Keys: 1, Columns: []columns.Column{{Field: columns.Number, Numbers: keys}, text.Column(columns.Rest)}}, to)
		parts = append(parts, w.Seal().Part(0))
	}
	return layout, parts, entries
}

func TestAWritersPartsAreSortedAsAFewStretches(t *testing.T) {
	layout, parts, _ := fleetParts(300)
	p := &pile{layout: layout, survey: newSurvey()}
	_, err := p.surveyParts(parts, true)
	require.NoError(t, err)
	require.Less(t, len(p.stretches), len(parts)/6)
}

func TestSmallPartsOfWritersThatTakeTurnsComeBack(t *testing.T) {
	layout, parts, want := fleetParts(300)
	var got []string
	collect := func(b *columns.Batch, _ []int) error {
		for i, key := range b.Columns[0].Numbers {
			got = append(got, fmt.Sprint(key, string(b.Columns[1].AppendField(nil, i))))
		}
		return nil
	}
	require.NoError(t, Read(t.Context(), layout, parts, collect))
	require.Equal(t, want, got)
	got = nil
	require.NoError(t, Sort(t.Context(), layout, parts, func() {}, collect))
	require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got)))
}
