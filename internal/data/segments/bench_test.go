package segments

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/columns"
)

// BenchmarkSortText sorts a shard's keys that have no shape, with one of few beginnings or with none in common.
func BenchmarkSortText(b *testing.B) {
	const entries = 800 * columns.BatchLen
	layout := columns.Layout{Key: []columns.Field{columns.Terminated}, Payload: []columns.Field{columns.Number}}
	for name, heads := range map[string][]string{"random": {""}, "prefixed": {"https://example.com/orders/", "MAEU77", "1ZX94A"}} {
		r, w := rand.New(rand.NewPCG(1, 1)), NewWriter(layout, 1)
		var parts []Part
		for range entries / columns.BatchLen {
			var cutter columns.Cutter
			for range columns.BatchLen {
				key := []byte(heads[r.IntN(len(heads))])
				for range 12 + r.IntN(8) {
					key = append(key, byte('a'+r.IntN(26)))
				}
				cutter.Add(fmt.Appendf(key, "\x01"), []byte{byte(0x20 + r.IntN(100))})
			}
			w.Add(cutter.Cut(layout), make([]uint16, columns.BatchLen))
			parts = append(parts, w.Seal().Part(0))
		}
		b.Run(name, func(b *testing.B) {
			var joiner columns.Joiner
			for b.Loop() {
				require.NoError(b, Sort(b.Context(), layout, parts, func() {}, func(batch *columns.Batch, _ []int) error {
					joiner.Join([]byte{0}, batch.Key(), nil, batch.Len) // whoever takes the keys reads them
					return nil
				}))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/entries, "ns/entry")
		})
	}
}
